#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/message.hpp"

namespace ridgeline::core {

/// States that the sender lacks `missing_count` of the reports of `cycle_age` cycles ago.
struct BlockNeed {
  std::uint8_t cycle_age = 1;
  std::uint16_t missing_count = 0;
  friend bool operator==(const BlockNeed&, const BlockNeed&) = default;
};

/// A radio's frame in its own slot, which gives the sender and the time.
struct FloodUplink {
  /// If present, this is the report, and the steps are unused.
  std::optional<Track> anchor;
  Step step;
  /// The sender's steps that no relay frame has been heard to carry, newest first.
  InlineList<Step, request_depth> previous_steps;
  /// The sender's own notice, until another radio has repeated it.
  std::optional<Notice> notice;
  InlineList<BlockNeed, 6> block_needs;
  InlineList<NeedEntry, 4> needs;
  friend bool operator==(const FloodUplink&, const FloodUplink&) = default;
};

inline constexpr int radius_level_count = 48;

/// The radios that a frame's sender hears, and so expects to reach.
struct Coverage {
  /// Selects a distance within which it hears every site.
  std::uint8_t radius_level = 0;
  /// One member of each further site.
  InlineList<RadioId, 12> distant_radios;
  friend bool operator==(const Coverage&, const Coverage&) = default;
};

/// Precedes the digest in a relay frame.
struct FloodHeader {
  /// Absent in a *local* frame, which has only enough power for the sender's own site.
  std::optional<Coverage> coverage;
  /// The sender of an earlier frame with the same block.
  std::optional<RadioId> source;
  /// The radio that is to answer the needs.
  std::optional<RadioId> peer;
  /// The sender has ended the gather stage.
  bool is_spreading = false;
  /// The sender lacks each report of this cycle that the digest lacks.
  bool has_whole_block = false;
  friend bool operator==(const FloodHeader&, const FloodHeader&) = default;
};

}  // namespace ridgeline::core
