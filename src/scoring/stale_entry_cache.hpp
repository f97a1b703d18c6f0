#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "scoring/world.hpp"

namespace ridgeline {

/// One thread's memory of authentic stale entries. Such an entry is frozen at a logged report, so
/// it stays authentic, and many observers show it for many seconds.
class StaleEntryCache {
 public:
  explicit StaleEntryCache(std::size_t radio_count) : keys_(radio_count << way_bit_count) {}

  /// Returns what `SubjectLog::find_evidence` does.
  Evidence find_evidence(const World& world, RadioId subject, const MapEntry& entry,
                         IncidentTimeS now_s) {
    const auto search_log = [&] {
      return world.logs[subject].find_evidence(entry, now_s, world.setup.predictor);
    };
    if (entry.status != EntryStatus::stale || entry.estimate_time_s < 0 ||
        entry.estimate_time_s > now_s) {
      return search_log();
    }
    const Key key{entry.fix_time_s, entry.fix_position, entry.estimate, entry.estimate_time_s};
    Key& cached = keys_[get_index(subject, entry)];
    if (cached == key) {
      return {Provenance::authentic, entry.estimate_time_s};
    }
    const Evidence evidence = search_log();
    cached = evidence.provenance == Provenance::authentic ? key : cached;
    return evidence;
  }

 private:
  static constexpr unsigned way_bit_count = 3;

  struct Key {
    IncidentTimeS fix_time_s = 0;
    Position fix_position;
    Position estimate;
    IncidentTimeS estimate_time_s = no_time_s;
    friend bool operator==(const Key&, const Key&) = default;
  };

  static std::size_t get_index(std::size_t subject, const MapEntry& entry) {
    const std::uint32_t hash = static_cast<std::uint32_t>(entry.estimate_time_s) * 0x9e37'79b1U;
    return (subject << way_bit_count) + (hash >> (32 - way_bit_count));
  }

  std::vector<Key> keys_;
};

}  // namespace ridgeline
