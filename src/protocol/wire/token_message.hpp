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
struct FrontierEntry {
  RadioId radio = 0;
  /// The index in `Token::path` of the last radio that hears it.
  std::uint8_t path_index = 0;
  /// No radio of the path has a strong link to it.
  bool is_weak = false;
  friend bool operator==(const FrontierEntry&, const FrontierEntry&) = default;
};
struct Handoff {
  RadioId target = 0;
  std::optional<RadioId> proxy;
  bool is_weak = false;
  InlineList<RadioId, 96> path;
  InlineList<FrontierEntry, 32> frontier;
  std::uint8_t member_count = 0;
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
  RadioId leader = 0;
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
