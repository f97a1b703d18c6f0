#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <vector>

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
static_assert(std::has_unique_object_representations_v<ShownTrack>);

/// The time at which a radio shows its map.
struct ViewTime {
  /// The upper end of the clock's error interval.
  std::int64_t latest_ms = 0;
  /// The nearest whole second.
  IncidentTimeS now_s = 0;
};

/// Memoizes map entries for a host that runs many nodes, most of which show the same tracks at the
/// same time. All nodes that use one cache need the same `TrackModel` and roster size. It is not
/// thread-safe.
class ViewCache {
 public:
  explicit ViewCache(std::size_t radio_count) : slots_(radio_count << way_bit_count) {}

  /// Returns true if `time` is determined by the low 32 bits of its `latest_ms`.
  [[nodiscard]] static bool is_cacheable(ViewTime time) {
    return time.latest_ms == static_cast<std::uint32_t>(time.latest_ms) &&
           time.latest_ms / 1000 == time.now_s;
  }

  /// Sets `entry` as `fill_entry(entry)` does, which must depend only on `shown` and `time`, must
  /// write `MapEntry{}` for `ShownTrack{}`, and no `flag_version`. Requires `is_cacheable(time)`.
  template <typename FillEntry>
  void copy_entry(std::size_t subject, const ShownTrack& shown, ViewTime time, MapEntry& entry,
                  FillEntry fill_entry) {
    const auto latest_ms = static_cast<std::uint32_t>(time.latest_ms);
    Slot& slot = slots_[get_slot_index(subject, shown, time)];
    if (slot.latest_ms != latest_ms || std::memcmp(&slot.shown, &shown, sizeof(shown)) != 0)
        [[unlikely]] {
      fill_entry(entry);
      slot.latest_ms = latest_ms;
      slot.shown = shown;
      std::memcpy(slot.entry_bytes.data(), &entry, slot.entry_bytes.size());
      return;
    }
    std::memcpy(static_cast<void*>(&entry), slot.entry_bytes.data(), slot.entry_bytes.size());
    entry.flag_version = 0;
  }

  /// Hides the cache miss of a later `copy_entry`.
  void prefetch_entry(std::size_t subject, const ShownTrack& shown, ViewTime time) const {
    __builtin_prefetch(&slots_[get_slot_index(subject, shown, time)]);
  }

 private:
  static constexpr unsigned way_bit_count = 3;

  struct alignas(64) Slot {
    std::uint32_t latest_ms = 0;
    ShownTrack shown;
    /// `MapEntry{}` has only zero bytes.
    std::array<std::byte, offsetof(MapEntry, flag_version)> entry_bytes{};
  };
  static_assert(sizeof(Slot) == 64);
  static_assert(sizeof(MapEntry) == offsetof(MapEntry, flag_version) + sizeof(std::uint64_t));

  static std::size_t get_slot_index(std::size_t subject, const ShownTrack& shown, ViewTime time) {
    // The second is not in the hash, so that a track keeps its slot, which stays in the CPU cache.
    const std::uint32_t sum = static_cast<std::uint32_t>(shown.confirmed_time_s) +
                              static_cast<std::uint32_t>(time.latest_ms) % 1000;
    return (subject << way_bit_count) + (sum * 0x9e37'79b1U >> (32 - way_bit_count));
  }

  std::vector<Slot> slots_;
};

}  // namespace ridgeline::core
