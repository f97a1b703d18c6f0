#include "daemon/cold_start_bound.hpp"

#include <cmath>
#include <utility>

#include "daemon/nmea_sentence.hpp"

namespace ridgeline {
namespace {

/// gpsd makes fewer reports than this while it identifies a receiver that has a fix.
constexpr std::int64_t min_missing_fix_count = 5;
/// A receiver that has a fix does not send sentences without a report for this long.
constexpr std::int64_t min_search_duration_us = 4'000'000;
/// gpsd does not notice a power loss on a serial line. Some receivers have a cycle of 2 s.
constexpr std::int64_t min_restart_silence_us = 2'500'000;
/// A cold start must acquire satellites, and then receive 18 s of ephemeris.
constexpr std::int64_t min_cold_start_duration_us = 20'000'000;
/// The recorded cold start was 517 m off for 29 s.
constexpr double accuracy_m = 550;
constexpr std::int64_t duration_us = 60'000'000;

}  // namespace

void ColdStartBound::record_possible_restart() {
  if (!std::exchange(is_starting_, true)) {
    startup_ = {};
  }
}

void ColdStartBound::record_report(HostTimeUs time_us) {
  detect_silence(last_report_us_, time_us);
  record_output(time_us);
  startup_.first_sentence_us.reset();
}

void ColdStartBound::record_sentence(HostTimeUs time_us) {
  detect_silence(last_sentence_us_, time_us);
  extend_search(time_us);
}

void ColdStartBound::record_sky_view(HostTimeUs time_us) { extend_search(time_us); }

void ColdStartBound::record_receiver_time(HostTimeUs time_us, std::optional<double> time_of_day_s) {
  const std::optional<double> previous_s = std::exchange(receiver_offset_s_, std::nullopt);
  if (time_of_day_s) {
    receiver_offset_s_ = *time_of_day_s - static_cast<double>(time_us) / 1e6;
  }
  // Queued sentences are read long after their times.
  if (previous_s && !is_reading_queue(time_us) &&
      (!receiver_offset_s_ ||
       std::abs(subtract_times_of_day_s(*previous_s, *receiver_offset_s_)) * 1e6 >=
           min_restart_silence_us)) {
    time_loss_us_ = time_loss_us_.value_or(time_us);
  }
}

void ColdStartBound::record_output(HostTimeUs time_us) {
  if (time_us - std::exchange(last_output_us_, time_us) >= min_cold_start_duration_us) {
    record_possible_restart();
    startup_.is_cold = true;
  }
}

void ColdStartBound::extend_search(HostTimeUs time_us) {
  record_output(time_us);
  const HostTimeUs first_us = startup_.first_sentence_us.value_or(time_us);
  startup_.first_sentence_us = first_us;
  startup_.is_cold = startup_.is_cold || time_us - first_us >= min_search_duration_us;
}

void ColdStartBound::record_missing_fix() {
  startup_.is_cold = startup_.is_cold || ++startup_.missing_fix_count >= min_missing_fix_count;
}

void ColdStartBound::record_fix(HostTimeUs time_us) {
  // Some receivers omit the time in every outage.
  const bool follows_time_loss =
      time_us - std::exchange(time_loss_us_, std::nullopt).value_or(time_us) >=
      min_cold_start_duration_us;
  if ((std::exchange(is_starting_, false) && startup_.is_cold) || follows_time_loss) {
    first_fix_us_ = time_us;
  }
}

void ColdStartBound::record_pause(HostTimeUs begin_us, HostTimeUs end_us) {
  const std::int64_t pause_us = end_us - begin_us;
  last_output_us_ += pause_us;
  for (std::optional<HostTimeUs>* time_us : {&last_report_us_, &last_sentence_us_}) {
    *time_us = *time_us ? std::optional(**time_us + pause_us) : std::nullopt;
  }
  pause_end_us_ = end_us;
  is_after_pause_ = true;
}

void ColdStartBound::record_fix_time(HostTimeUs time_us, std::int64_t unix_time_us) {
  const std::optional<std::int64_t> previous_us = std::exchange(last_fix_unix_us_, unix_time_us);
  const std::int64_t gap_us = previous_us ? unix_time_us - *previous_us : time_us - start_time_us_;
  if (is_after_pause_ && gap_us >= min_cold_start_duration_us) {
    record_possible_restart();
    startup_.is_cold = true;
  }
  is_after_pause_ = is_reading_queue(time_us);
}

bool ColdStartBound::is_reading_queue(HostTimeUs time_us) const {
  return pause_end_us_ && time_us - *pause_end_us_ < min_restart_silence_us;
}

double ColdStartBound::get_accuracy_m(HostTimeUs time_us) const {
  return first_fix_us_ && time_us - *first_fix_us_ < duration_us ? accuracy_m : 0;
}

void ColdStartBound::detect_silence(std::optional<HostTimeUs>& last_time_us, HostTimeUs time_us) {
  if (time_us - last_time_us.value_or(time_us) >= min_restart_silence_us) {
    record_possible_restart();
  }
  last_time_us = time_us;
}

}  // namespace ridgeline
