#pragma once

#include <bit>
#include <cstdint>

#include "protocol/node.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/tracking/track.hpp"

namespace ridgeline::core {

/// Everything about a subject that its map entry depends on, except its notice.
struct ShownTrack {
  IncidentTimeS fix_time_s = no_time;
  IncidentTimeS confirmed_time_s = no_time;
  Cell cell{};
  Cell drift{};
  MotionClass motion : 4 = foot_motion;
  std::uint8_t time_error_level : 4 = 0;
  std::uint8_t slack_level : 4 = 0;
  std::uint8_t gnss_level : 4 = 0;
  bool is_fix = false;
  bool is_recovered : 1 = false;
  std::uint8_t sample_lag_s : 7 = 0;
};

/// The time at which a radio shows its map.
struct ViewTime {
  /// The upper end of the clock's error interval.
  std::int64_t latest_ms = 0;
  /// The nearest whole second.
  IncidentTimeS now_s = 0;
};

/// A `ViewKey` is the XOR of the next three hashes. The track's round selects one of this many
/// ways, and the time selects the group of those.
inline constexpr unsigned track_way_count = 16;

/// Returns 0 for a track that is not shown.
inline ViewKey hash_shown_track(const ShownTrack& shown, IncidentTimeS round_s) {
  if (!shown.is_fix && (shown.confirmed_time_s == no_time || !shown.is_recovered)) {
    return 0;
  }
  // Wider loads than those of the fields would stall on store forwarding.
  const auto join_words = [](auto low, auto high) {
    return std::bit_cast<std::uint32_t>(low) | std::uint64_t{std::bit_cast<std::uint32_t>(high)}
                                                   << 32U;
  };
  const std::uint32_t levels = shown.motion | shown.time_error_level << 4U |
                               shown.slack_level << 8U | shown.gnss_level << 12U |
                               shown.sample_lag_s << 16U | (shown.is_fix ? 1U : 0U) << 24U;
  const std::uint64_t hash = mix_bits(mix_bits(join_words(shown.fix_time_s, shown.cell)) ^
                                      join_words(levels, shown.drift)) ^
                             mix_bits(~static_cast<std::uint64_t>(shown.confirmed_time_s));
  const auto round = static_cast<std::uint32_t>(shown.confirmed_time_s / round_s);
  return make_view_key(hash, 1 + round % (track_way_count - 1));
}

inline ViewKey hash_view_time(ViewTime time) {
  const auto latest_ms = static_cast<std::uint64_t>(time.latest_ms);
  return make_view_key(mix_bits(mix_bits(latest_ms) ^ static_cast<std::uint32_t>(time.now_s)),
                       latest_ms * track_way_count);
}

/// Returns 0 for a subject without a notice.
inline ViewKey hash_flag_version(std::uint64_t flag_version) {
  return flag_version == 0 ? 0 : make_view_key(mix_bits(flag_version), 0);
}

/// Returns the whole key of an entry that no other observer need share.
inline ViewKey hash_observer(RadioId observer) {
  return make_view_key(mix_bits(~std::uint64_t{observer}), 0);
}

}  // namespace ridgeline::core
