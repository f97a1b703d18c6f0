#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/message.hpp"
#include "protocol/tune.hpp"

namespace ridgeline::core {

inline constexpr std::uint8_t max_coverage = 3;
inline constexpr std::uint8_t max_offer = 7;
inline constexpr std::uint8_t relay_label_count = 32;

struct RangeNeed {
  RadioId first = 0;
  std::uint8_t size_class = 0;
  std::uint8_t step_mask = 0;
  friend bool operator==(const RangeNeed&, const RangeNeed&) = default;
};

struct TokenUplink {
  std::optional<Track> anchor;
  Step step;
  InlineList<Step, 3> previous_steps;
  std::optional<Notice> notice;
  bool is_relay = false;
  std::uint8_t coverage = max_coverage;
  std::uint8_t offer = 0;
  std::uint8_t relay_label = 0;
  InlineList<RangeNeed, 3> needs;
  std::optional<StepEntry> forwarded;
  friend bool operator==(const TokenUplink&, const TokenUplink&) = default;
};

using PeerLinks = InlineList<Link, 12>;
struct FrameHeader {
  bool is_relay = true;
  std::optional<RadioId> invitee;
  std::optional<PeerLinks> links;
  InlineList<RadioId, 12> far;
  /// By cycle age from 1.
  InlineList<std::uint16_t, 3> missing_counts;
  friend bool operator==(const FrameHeader&, const FrameHeader&) = default;
};

}  // namespace ridgeline::core
