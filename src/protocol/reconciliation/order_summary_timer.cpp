#include "protocol/reconciliation/order_summary_timer.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

constexpr LocalTimeUs min_interval_us = 200 * microseconds_per_second;
/// While receipts spread, neighbors differ at any time, and digests repair that. So summaries wait
/// until the table has not changed for the first time, but at most for the second.
constexpr LocalTimeUs min_quiet_us = 10 * microseconds_per_second;
constexpr LocalTimeUs max_deferral_us = 60 * microseconds_per_second;
/// Those times, and the lateness of reports, grow with a roster above this size.
constexpr std::uint32_t reference_radio_count = 400;
constexpr LocalTimeUs report_lateness_us = 15 * microseconds_per_second;
constexpr int window_round_count = 4;
/// After an event, this many radios of a neighborhood state it in each round.
constexpr float event_sender_count = 4;

}  // namespace

LocalTimeUs OrderSummaryTimer::get_window_us() const {
  return window_round_count * get_round_us(context_);
}

LocalTimeUs OrderSummaryTimer::scale_duration_us(LocalTimeUs duration_us) const {
  return duration_us * std::max(context_.provisioning.radio_count, reference_radio_count) /
         reference_radio_count;
}

void OrderSummaryTimer::record_change(LocalTimeUs now_us) {
  first_change_us_ = now_us >= quiet_us_ ? now_us : first_change_us_;
  recorded_hash_ = table_.get_hash();
  quiet_us_ = now_us + scale_duration_us(min_quiet_us);
  periodic_us_ = now_us + context_.draw_delay_us(min_interval_us);
  record_event(now_us);
}

void OrderSummaryTimer::record_sender(LocalTimeUs now_us, RadioId sender, IncidentTimeS silence_s) {
  if (table_.get_hash() == 0) {
    return;
  }
  const bool is_silent = silence_s * microseconds_per_second + report_lateness_us >=
                         scale_duration_us(report_lateness_us);
  // A radio without a position stays silent, so only its first frame counts.
  if ((is_silent && !was_silent_[sender]) ||
      (is_quiet(now_us) && table_.has_pending_order(sender))) {
    contact_end_us_ = now_us + get_window_us();
  }
  was_silent_[sender] = is_silent;
}

bool OrderSummaryTimer::take_is_due(LocalTimeUs now_us) {
  if (table_.get_hash() == 0) {
    return false;
  }
  const bool is_due =
      now_us >= periodic_us_ || now_us < contact_end_us_ ||
      (is_quiet(now_us) && now_us < quiet_us_ + get_window_us()) ||
      (now_us < event_end_us_ &&
       (is_quiet(now_us) || now_us >= first_change_us_ + scale_duration_us(max_deferral_us)) &&
       context_.draw_share() * static_cast<float>(neighbor_count_) < event_sender_count);
  periodic_us_ = is_due ? now_us + context_.draw_delay_us(min_interval_us) : periodic_us_;
  return is_due;
}

}  // namespace ridgeline::core
