#pragma once

#include <map>
#include <span>

#include "history/records.hpp"
#include "history/sample.hpp"

namespace ridgeline::history {

/// One view of a radio.
struct Observation {
  std::int64_t uptime_ms = 0;
  std::int64_t time_unix_ms = 0;
  bool has_gnss_time = false;
  std::span<const MapEntry> entries;
  /// By subject, the confirmed position if that is not the entry's estimate.
  std::map<std::size_t, Position> confirmed_positions{};
  Context context;
  /// Those that `entries` do not show.
  std::vector<Event> events{};
};

/// Converts the views of one boot to batches. A view counts for the next whole second, so that a
/// replay shows nothing before the radio knew it. At that second, `age_sample` gives each entry at
/// least the view's age and radius.
class BatchBuilder {
 public:
  static constexpr std::int32_t max_period_duration_s = 600;
  /// A longer time between two views is a gap.
  static constexpr std::int64_t max_view_interval_ms = 5000;

  BatchBuilder(std::uint64_t boot_id, const Identity& identity, const MotionLimits& motion);

  Batch build_batch(const Observation& observation, bool has_positions = true);
  /// Makes the next batch independent of all earlier ones.
  void restart_recording();

 private:
  struct Flag {
    bool is_raised = false;
    std::uint64_t version = 0;
  };

  /// Begins a period if necessary, and returns the events that explain why.
  std::vector<Event> update_period(const Observation& observation, bool has_positions);
  void add_samples(const Observation& observation, Batch& batch);
  void add_flag_events(std::span<const MapEntry> entries, std::vector<Event>& events);
  [[nodiscard]] std::string describe_flag_time(const MapEntry& entry) const;

  std::uint64_t boot_id_;
  std::int64_t incident_start_unix_s_;
  MotionLimits motion_;
  ReachModel reach_;
  std::shared_ptr<const RecordedPeriod> period_;
  std::int64_t sequence_ = 0;
  /// Of the last view.
  std::int64_t uptime_ms_ = 0;
  std::int64_t time_unix_ms_ = 0;
  std::int32_t offset_s_ = 0;
  /// By subject, the last sample of the period.
  std::vector<Sample> samples_;
  /// By subject. Empty before the first view.
  std::vector<Flag> flags_;
};

}  // namespace ridgeline::history
