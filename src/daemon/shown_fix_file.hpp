#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Keeps the times of `Platform::store_shown_fix_time` in the file `shown-fixes-ID.json`.
/// Each key has its own, because a key change can move the stored times back.
class ShownFixFile {
 public:
  /// Has no file and no times.
  explicit ShownFixFile(const Provisioning& provisioning)
      : incident_start_unix_s_(provisioning.incident_start_unix_s),
        times_s_(provisioning.radio_count),
        next_times_s_(times_s_) {}
  /// Reads the file. One that is unreadable or from another incident has no times.
  ShownFixFile(const std::filesystem::path& directory, const Provisioning& provisioning);

  /// Returns 0 if the file has no time for `subject`.
  [[nodiscard]] IncidentTimeS get_time_s(RadioId subject) const { return times_s_.at(subject); }
  [[nodiscard]] const std::vector<IncidentTimeS>& get_times_s() const { return times_s_; }
  /// Adds the time to the next `write_times`. Returns true if the file has it, or if the last write
  /// has failed.
  bool add_time(RadioId subject, IncidentTimeS time_s);
  /// Atomically replaces the file, if it lacks an added time.
  void write_times();

 private:
  std::filesystem::path path_;
  std::int64_t incident_start_unix_s_;
  /// Both are indexed by subject.
  std::vector<IncidentTimeS> times_s_;
  std::vector<IncidentTimeS> next_times_s_;
  bool has_write_failed_ = false;
};

}  // namespace ridgeline
