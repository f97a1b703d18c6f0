#include "simulator/shard.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

/// Radios whose access time is this near run their deferred events first, because all threads will
/// soon wait for them.
constexpr TrueTimeUs priority_horizon_us = 100'000;
/// Prefetching costs 7% of the time with 100 radios, and saves 3% with 400.
constexpr std::size_t min_prefetch_radio_count = 200;

}  // namespace

Shard::Shard(RadioEnvironment environment)
    : environment_(std::move(environment)),
      inboxes_(get_radio_ids().size()),
      tasks_(get_radio_ids().size()),
      is_prefetching_(environment_.scenario.get_radio_count() >= min_prefetch_radio_count) {
  environment_.next_events_us.assign(get_radio_ids().size(), end_of_time_us);
  environment_.access_times_us = environment_.next_events_us;
  radios_.reserve(get_radio_ids().size());
  for (std::size_t index = 0; index < get_radio_ids().size(); ++index) {
    radios_.emplace_back(environment_, index);
  }
}

void Shard::update_lookahead() {
  Lookahead lookahead;
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    const TrueTimeUs access_us = environment_.access_times_us[index];
    const bool has_access = access_us < window_end_us_;
    lookahead.next_event_us = std::min(lookahead.next_event_us,
                                       has_access ? environment_.next_events_us[index] : access_us);
    lookahead.reacts_to_frames |= has_access;
  }
  lookahead_ = lookahead;
}

void Shard::run_window(TrueTimeUs end_us, bool includes_deferred) {
  complete_frames(end_us);
  // Within a window no radio can affect another, so only each radio's own events need ordering.
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    if (includes_deferred) {
      run_radio_task(index);
    }
    if (includes_deferred || environment_.access_times_us[index] < end_us) {
      run_radio(index, end_us);
    }
  }
  window_end_us_ = end_us;
  update_lookahead();
  if (delivery_count_ == 0) {
    environment_.channel.discard_frames(std::min(end_us, find_idle_from_us()));
  }
}

TrueTimeUs Shard::find_idle_from_us() const {
  TrueTimeUs time_us = end_of_time_us;
  if (environment_.transmit_lead_us > 0) {
    for (const SimulatedRadio& radio : radios_) {
      time_us = std::min(time_us, radio.get_idle_from_us());
    }
  }
  return time_us;
}

bool Shard::run_deferred_events(TrueTimeUs end_us) {
  const std::span<const TrueTimeUs> access_times_us = environment_.access_times_us;
  if (std::exchange(deferred_end_us_, end_us) != end_us) {
    complete_frames(end_us);
    for (std::size_t index = 0; index < radios_.size(); ++index) {
      if (access_times_us[index] >= end_us &&
          access_times_us[index] < end_us + priority_horizon_us) {
        run_radio(index, end_us);
      }
    }
    return true;
  }
  // Round robin lets the most events accumulate per visit, and so per load of a radio's state.
  for (std::size_t count = 0; count < radios_.size(); ++count) {
    const std::size_t index = deferred_index_;
    deferred_index_ = index + 1 < radios_.size() ? index + 1 : 0;
    if ((access_times_us[index] >= end_us && run_radio(index, end_us)) || run_radio_task(index)) {
      return true;
    }
  }
  return false;
}

void Shard::defer_radio_task(const RadioTask& task) { std::ranges::fill(tasks_, &task); }

void Shard::flush_reports() {
  for (const QueuedReport& report : environment_.queued_reports) {
    environment_.scorer.record_report(report.radio, report.fix, report.confirmed_time_s);
  }
  environment_.queued_reports.clear();
}

void Shard::complete_frames(TrueTimeUs end_us) {
  while (environment_.channel.get_next_end_us() < end_us) {
    const CompletedFrame completed = environment_.channel.complete_next_frame();
    for (const Arrival& arrival : completed.arrivals) {
      inboxes_[arrival.receiver_index].push_back({completed.frame, arrival});
    }
    delivery_count_ += completed.arrivals.size();
  }
}

bool Shard::run_radio(std::size_t index, TrueTimeUs end_us) {
  std::vector<Delivery>& inbox = inboxes_[index];
  if (inbox.empty() && environment_.next_events_us[index] >= end_us) {
    return false;
  }
  SimulatedRadio& radio = radios_[index];
  if (is_prefetching_) {
    // Radios mostly run in order.
    if (index + 1 < radios_.size()) {
      core::prefetch_values(std::span<const SimulatedRadio>(&radios_[index + 1], 1));
      core::prefetch_values(std::span<const Delivery>(inboxes_[index + 1]));
    }
    senders_.clear();
    for (const Delivery& delivery : inbox) {
      senders_.push_back(delivery.frame->sender);
    }
    radio.prefetch_state(senders_);
  }
  run_radio_task(index);
  for (const Delivery& delivery : inbox) {
    radio.run_events_before(delivery.frame->end_us);
    radio.receive_frame(*delivery.frame, delivery.arrival);
  }
  delivery_count_ -= inbox.size();
  inbox.clear();
  radio.run_events_before(end_us);
  return true;
}

bool Shard::run_radio_task(std::size_t index) {
  const RadioTask* task = std::exchange(tasks_[index], nullptr);
  if (task != nullptr) {
    (*task)(get_radio_ids()[index]);
  }
  return task != nullptr;
}

}  // namespace ridgeline
