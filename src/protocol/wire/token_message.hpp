#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/bounded_list.hpp"
#include "protocol/track.hpp"
#include "protocol/tune.hpp"

/// The messages of the `token` protocol.
namespace ridgeline::core {

/// Radio numbers in ascending order.
class RadioSet : public InlineList<RadioId, 96> {
 public:
  [[nodiscard]] bool contains(RadioId radio) const {
    return std::binary_search(begin(), end(), radio);
  }
  /// Has no effect if the set is full.
  void insert(RadioId radio) {
    if (!contains(radio) && append(radio)) {
      std::rotate(std::upper_bound(begin(), end() - 1, radio), end() - 1, end());
    }
  }
  void erase(RadioId radio) {
    resize(static_cast<std::size_t>(std::remove(begin(), end(), radio) - begin()));
  }
};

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
struct Handoff {
  RadioId target = 0;
  /// A listener that is to pass the token on to `target`.
  std::optional<RadioId> proxy;
  /// The radios that have held the token in this pass. On air, the sender is implicit.
  RadioSet visited;
  /// The relays that a visited radio hears, and that are neither visited nor `target`.
  RadioSet frontier;
  /// The number of radios that the last complete pass has visited.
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
