#pragma once

#include <cstdint>
#include <optional>

#include "link/host_clock.hpp"

namespace ridgeline {

/// A receiver's first fixes after a cold start can be hundreds of meters off and still look steady.
/// A cold start is a search for satellites before the first fix, or before the first one after a
/// possible restart of the receiver. A receiver may be silent during the search.
class ColdStartBound {
 public:
  explicit ColdStartBound(HostTimeUs start_time_us = 0)
      : start_time_us_(start_time_us), last_output_us_(start_time_us) {}

  /// Call when gpsd adds, removes or identifies a device.
  void record_possible_restart();
  /// Call for each report of the receiver, before `record_missing_fix` or `record_fix`.
  void record_report(HostTimeUs time_us);
  /// Call for each sentence or packet of any device. gpsd makes no report of a search with only
  /// GSV, and no sky view of a GSV without satellites.
  void record_sentence(HostTimeUs time_us);
  /// Call for each sky view of the receiver.
  void record_sky_view(HostTimeUs time_us);
  /// Call for each RMC sentence. A receiver that omits or steps its time may have restarted.
  void record_receiver_time(HostTimeUs time_us, std::optional<double> time_of_day_s);
  void record_missing_fix();
  void record_fix(HostTimeUs time_us);
  /// Call when this process has read nothing from `begin_us` to `end_us`. That is no silence of the
  /// receiver, whose output has been queued.
  void record_pause(HostTimeUs begin_us, HostTimeUs end_us);
  /// Call before `record_fix`. Only the times of the queued fixes show a search during a pause.
  void record_fix_time(HostTimeUs time_us, std::int64_t unix_time_us);
  /// Returns the least error bound for a fix at `time_us`, or 0.
  [[nodiscard]] double get_accuracy_m(HostTimeUs time_us) const;

 private:
  /// The receiver's output from a possible restart until its next fix.
  struct Startup {
    std::int64_t missing_fix_count = 0;
    /// That of the first sentence or sky view since the last report.
    std::optional<HostTimeUs> first_sentence_us;
    bool is_cold = false;
  };

  /// Sets `last_time_us` to `time_us`, and records a long interval as a possible restart.
  void detect_silence(std::optional<HostTimeUs>& last_time_us, HostTimeUs time_us);
  /// Records a silence that is long enough for a whole search as one.
  void record_output(HostTimeUs time_us);
  void extend_search(HostTimeUs time_us);
  [[nodiscard]] bool is_reading_queue(HostTimeUs time_us) const;

  HostTimeUs start_time_us_;
  /// Applies while `is_starting_`.
  Startup startup_;
  bool is_starting_ = true;
  std::optional<HostTimeUs> last_report_us_;
  std::optional<HostTimeUs> last_sentence_us_;
  HostTimeUs last_output_us_;
  /// The last RMC sentence's time of day minus its host time.
  std::optional<double> receiver_offset_s_;
  /// When the receiver first omitted or stepped its time since its last fix.
  std::optional<HostTimeUs> time_loss_us_;
  /// The first fix of the last cold start.
  std::optional<HostTimeUs> first_fix_us_;
  std::optional<std::int64_t> last_fix_unix_us_;
  std::optional<HostTimeUs> pause_end_us_;
  /// The next fix may be the first since a time in a pause.
  bool is_after_pause_ = false;
};

}  // namespace ridgeline
