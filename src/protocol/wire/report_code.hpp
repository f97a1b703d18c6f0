#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/platform/settings.hpp"
#include "protocol/tracking/track.hpp"
#include "protocol/wire/codeword.hpp"
#include "protocol/wire/report_ranking.hpp"

namespace ridgeline::core {

/// Maps reports to codewords and back. A codeword is a step, whose meaning depends on its base, or
/// a *keyframe*: an anchor without drift. Both omit `time_error_level`, which
/// decode as 0. Any 64-bit value is a safe input. See docs/wire-format.md.
class ReportCode {
 public:
  explicit ReportCode(const Settings& settings);

  [[nodiscard]] const LayerWidths& get_layer_widths() const { return widths_; }
  /// Returns a width that no step exceeds, nor a keyframe with default attributes within 19 km of
  /// the origin. Up to 28 km, the bits of such a keyframe beyond this width are 0.
  [[nodiscard]] int get_typical_max_bits() const;
  /// Returns the width of the longest codeword.
  [[nodiscard]] int get_max_bits() const;

  [[nodiscard]] bool is_keyframe(Codeword codeword) const;
  /// Encodes the cell, motion class and attributes of `track`.
  [[nodiscard]] Codeword encode_keyframe(const Track& track) const;
  /// Returns `nullopt` for a step or an unassigned codeword.
  [[nodiscard]] std::optional<Track> decode_keyframe(Codeword codeword, IncidentTimeS time_s) const;

  /// Returns `nullopt` if `step` is too rare to have a codeword.
  [[nodiscard]] std::optional<Codeword> encode_step(const Step& step, const Track& base) const;
  /// Returns `nullopt` for a keyframe or an unassigned codeword.
  [[nodiscard]] std::optional<Step> decode_step(Codeword codeword, const Track& base) const;

 private:
  /// How the steps on one base are ranked.
  struct StepModel {
    const Ranking& ranking;
    /// The index of the cell whose value is 1.
    std::int64_t first_cell_index = 0;
  };

  void add_prefixes(std::uint32_t& next_prefix, std::uint32_t prefix_count, int extension_width);
  [[nodiscard]] Codeword encode_rank(Rank rank) const;
  /// Returns -1 if `codeword` has bits beyond its widths.
  [[nodiscard]] Rank decode_rank(Codeword codeword) const;
  [[nodiscard]] StepModel get_step_model(const Track& base) const;
  /// Returns the first ring beyond the prediction bound of `slack_level`.
  [[nodiscard]] std::int64_t get_first_ring(std::uint8_t slack_level) const;

  static constexpr std::uint32_t prefix_value_count = 32;

  std::uint32_t error_bound_cm_;
  LayerWidths widths_;
  /// Prefix `p` holds the ranks from `first_ranks_[p]` up to `first_ranks_[p + 1]`. Rank 0 is
  /// codeword 0, which has no prefix.
  std::array<Rank, prefix_value_count + 1> first_ranks_{1};
  /// Steps have the ranks below this, and keyframes the others.
  Rank first_keyframe_rank_ = 0;
};

}  // namespace ridgeline::core
