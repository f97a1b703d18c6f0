#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/track.hpp"
#include "protocol/tune.hpp"

/// The messages of the `token` protocol.
namespace ridgeline::core {

/// A `standby` is a relay whose lease has expired. The token visits it last, until it has proved
/// necessary or its grace period ends.
enum class Role : std::uint8_t { listener, standby, relay };

inline constexpr std::uint8_t max_coverage = 3;
inline constexpr std::uint8_t max_offer = 7;

/// A radio's own report and its input to relay selection. The slot gives its sender and time.
struct TokenUplink {
  /// If present, this is the report, and the steps are unused.
  std::optional<Track> anchor;
  Step step;
  std::optional<Step> previous_step;
  std::optional<Notice> notice;
  /// The number of relays that the sender hears, up to `max_coverage`.
  std::uint8_t coverage = max_coverage;
  /// How much the sender would add as a relay, on a logarithmic scale. 0 is no offer.
  std::uint8_t offer = 0;
  friend bool operator==(const TokenUplink&, const TokenUplink&) = default;
};

/// The first two are the passes of a walk.
enum class FrameKind : std::uint8_t { gather, spread, request, reply };

/// The token: the right to send, and the state of the depth-first search.
enum class HandoffKind : std::uint8_t { call, result, appointment, rejection };
struct Handoff {
  RadioId target = 0;
  HandoffKind kind = HandoffKind::call;
  std::optional<RadioId> proxy, origin;
  bool must_return = false;
  std::uint8_t depth = 0, quota_level = 0;
  bool has_recruited = false;
  std::uint8_t size = 0, reach = 0, pinned = 0;
  bool is_call() const { return kind == HandoffKind::call || kind == HandoffKind::appointment; }
  friend bool operator==(const Handoff&, const Handoff&) = default;
};

inline constexpr std::uint8_t max_turn_frame_count = 16;

/// Precedes the digest lists in every frame but an uplink.
struct FrameHeader {
  [[nodiscard]] bool is_walk() const { return kind <= FrameKind::spread; }

  FrameKind kind = FrameKind::gather;
  Role role = Role::listener;

  // In a walk:
  /// The radio that started the walk. The lowest number wins where two walks meet.
  std::optional<RadioId> leader;
  /// The position of the frame in the sender's *turn*: its consecutive frames up to a handoff.
  std::uint8_t frame_index = 0;
  /// The turn has now carried every report of the cycle that the sender holds.
  bool is_block_complete = false;
  std::optional<Handoff> handoff;

  // In a request or reply:
  std::uint8_t power_index = 0;
  /// The radio that is to answer a request.
  RadioId peer = 0;
  friend bool operator==(const FrameHeader&, const FrameHeader&) = default;
};

}  // namespace ridgeline::core
