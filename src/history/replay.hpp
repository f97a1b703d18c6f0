#pragma once

#include "history/file_reader.hpp"

namespace ridgeline::history {

struct ReplayEntry {
  Holder holder;
  /// Has the status, the emergency flag, the estimate, the radius, the age and the motion.
  MapEntry entry{};
  /// The position is from before the number passed to `holder`.
  bool predates_holder = false;
  bool is_emergency_acknowledged = false;
};

/// Returns the period that has `time_unix_s`, or null in a gap. Of several, it prefers
/// `preferred_id`, then GNSS time, then the last, whose clock has been corrected.
const StoredPeriod* find_period(const FileReader& reader, std::int64_t time_unix_s,
                                std::int64_t preferred_id = 0);

/// Returns the map at `time_unix_s` in `period`, by radio. Emergencies come from the events, so
/// they outlast the positions.
std::vector<ReplayEntry> replay_entries(FileReader& reader, const StoredPeriod& period,
                                        std::int64_t time_unix_s);

}  // namespace ridgeline::history
