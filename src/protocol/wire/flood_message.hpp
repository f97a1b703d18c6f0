#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/platform/bounded_list.hpp"
#include "protocol/wire/message.hpp"

/// The messages of the slotted flood.
namespace ridgeline::core {

inline constexpr std::uint8_t max_coverage = 3;
inline constexpr std::uint8_t max_offer = 7;
inline constexpr std::uint8_t label_count = 32;

/// Returns a short name for a relay. Two relays with one label cost bytes or time, but no answer.
constexpr std::uint8_t get_label(RadioId relay) { return relay % label_count; }
/// Has a bit for each label.
using LabelSet = std::uint32_t;
constexpr LabelSet get_label_bit(RadioId relay) { return 1U << get_label(relay); }

/// A listener's need for `2^size_class` subjects from `first` on, in the order of
/// `Schedule::find_next_radio`.
struct RangeNeed {
  RadioId first = 0;
  std::uint8_t size_class = 0;
  /// See `NeedEntry::step_mask`. 0 asks for anchors.
  std::uint8_t step_mask = 0;
  friend bool operator==(const RangeNeed&, const RangeNeed&) = default;
};
using RangeNeedList = InlineList<RangeNeed, 8>;

/// All that a radio sends unless it is a relay. The slot gives the sender and the time.
struct FloodUplink {
  /// If present, this is the report, and the steps are unused.
  std::optional<Track> anchor;
  Step step;
  /// The sender's steps that no relay has been heard to carry, newest first.
  InlineList<Step, request_depth> previous_steps;
  /// A neighbor's step of the previous cycle that no relay has been heard to carry.
  std::optional<StepEntry> forwarded_step;
  /// The sender's own notice, or another that the relays may lack.
  std::optional<NoticeEntry> notice;
  RangeNeedList needs;
  /// The relay that is to answer `needs`.
  std::uint8_t relay_label = 0;
  bool is_relay = false;
  /// The number of relays that a listener hears, up to `max_coverage`.
  std::uint8_t coverage = max_coverage;
  /// How much the sender would add as a relay, on a logarithmic scale. 0 is no offer.
  std::uint8_t offer = 0;
  friend bool operator==(const FloodUplink&, const FloodUplink&) = default;
};

/// A link from the relay that claims it to another that it hears.
struct Link {
  RadioId radio = 0;
  bool is_weak = false;
  friend bool operator==(const Link&, const Link&) = default;
};
using RelayLinks = InlineList<Link, 12>;
/// Element `k` is the number of subjects whose report of `k + 1` cycles ago a relay lacks.
using MissingCounts = std::array<std::uint16_t, 2>;

/// Precedes the digest lists in a relay's frame.
struct FloodHeader {
  /// False in the frame with which the sender resigns.
  bool is_relay = true;
  /// A listener that is to become a relay.
  std::optional<RadioId> invitee;
  /// The relays that the sender hears.
  std::optional<RelayLinks> links;
  /// The first count includes the reports that the sender holds and will still send.
  MissingCounts missing_counts{};
  friend bool operator==(const FloodHeader&, const FloodHeader&) = default;
};

}  // namespace ridgeline::core
