#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/platform/settings.hpp"
#include "protocol/tracking/track.hpp"
#include "protocol/wire/codeword.hpp"
#include "protocol/wire/report_ranking.hpp"

namespace ridgeline::core {

/// Maps reports to codewords and back. A codeword is a step, whose meaning depends on its base, or
/// a *keyframe*: an anchor without drift. Both omit `sparseness` and `time_error_level`, which
/// decode as 0. Any 64-bit value is a safe input. See docs/wire-format.md.
class ReportCode {
 public:
  explicit ReportCode(const Settings& settings);

  [[nodiscard]] const LayerWidths& get_layer_widths() const { return widths_; }
  /// Returns a width that no step exceeds, nor a keyframe with default attributes within 28 km of
  /// the origin.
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
  /// Consecutive prefixes with the same extension width, which hold consecutive ranks.
  struct WidthClass {
    std::uint32_t first_prefix = 0;
    std::uint32_t prefix_count = 0;
    int extension_width = 0;
    /// Rank 0 is codeword 0, which has no prefix.
    Rank first_rank = 1;

    [[nodiscard]] Rank get_end_rank() const {
      return first_rank + (Rank{prefix_count} << extension_width);
    }
  };

  void add_class(std::uint32_t prefix_count, int extension_width);
  [[nodiscard]] Codeword encode_rank(Rank rank) const;
  /// Returns -1 if `codeword` has bits beyond its widths.
  [[nodiscard]] Rank decode_rank(Codeword codeword) const;
  [[nodiscard]] Ranking get_step_ranking(const Track& base) const;

  LayerWidths widths_;
  std::vector<WidthClass> classes_;
  /// Steps have the ranks below this, and keyframes the others.
  Rank first_keyframe_rank_ = 0;
  std::vector<Segment> keyframe_ranking_;
  std::vector<Segment> foot_ranking_;
  std::vector<Segment> aboard_ranking_;
  std::vector<Segment> widened_aboard_ranking_;
};

}  // namespace ridgeline::core
