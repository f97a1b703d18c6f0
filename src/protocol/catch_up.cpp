#include "protocol/catch_up.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// Last known positions are shown from this long after the boot. If that is less than
/// `min_catch_up_us` after the first fix, they are shown from `late_catch_up_us` after it.
constexpr LocalTimeUs catch_up_end_us = 116 * microseconds_per_second;
constexpr std::int64_t min_catch_up_us = 45 * microseconds_per_second;
constexpr std::int64_t late_catch_up_us = 90 * microseconds_per_second;
constexpr std::int64_t max_query_delay_us = 35 * microseconds_per_second;
/// A radio that lacks subjects catches up until it has learned nothing about them for this many
/// rounds, and at most for `max_catch_up_us`.
constexpr int quiet_rounds = 2;
constexpr std::int64_t max_catch_up_us = 600 * microseconds_per_second;
constexpr std::uint8_t offer_query_cycles = 3;

}  // namespace

void CatchUp::restart_timers(LocalTimeUs now_us) {
  if (state_.is_catching_up) {
    start_us_ = now_us;
  }
}

bool CatchUp::needs_last_known(RadioId subject) const {
  return (is_complete_ && state_.versions.is_withheld(subject)) ||
         (((state_.is_querying && !state_.view.is_recovered(subject)) ||
           countdowns_[subject].query_cycles > 0) &&
          !state_.view.is_confirmed_since_boot(state_.table[subject].track));
}

/// The first holder to come into range may not have the newest track.
void CatchUp::record_news(RadioId subject) {
  if (is_complete_ && countdowns_[subject].delay_cycles == 0 &&
      state_.versions.is_withheld(subject)) {
    countdowns_[subject].delay_cycles =
        static_cast<std::uint8_t>(answer_window_rounds * state_.context.schedule.get_shard_count());
    has_countdowns_ = state_.versions.is_collecting = true;
  }
}

/// The radio may have caught up while it was cut off from all holders.
void CatchUp::record_offer(RadioId subject, IncidentTimeS time_s) {
  const Track& track = state_.table[subject].track;
  if (is_complete_ && time_s > track.confirmed_time_s &&
      !state_.view.is_confirmed_since_boot(track)) {
    countdowns_[subject].query_cycles = offer_query_cycles;
    has_countdowns_ = true;
  }
}

void CatchUp::update_countdowns() {
  has_countdowns_ = false;
  for (Countdowns& countdowns : countdowns_) {
    countdowns.query_cycles -= countdowns.query_cycles > 0 ? 1 : 0;
    countdowns.delay_cycles -= countdowns.delay_cycles > 0 ? 1 : 0;
    has_countdowns_ |= countdowns.query_cycles > 0 || countdowns.delay_cycles > 0;
  }
}

void CatchUp::start_cycle(LocalTimeUs now_us) {
  if (has_countdowns_) {
    update_countdowns();
  }
  if (is_complete_) {
    return;
  }
  if (state_.is_catching_up && now_us != start_us_) {
    state_.is_catching_up = false;
    for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
      state_.is_catching_up |= !state_.view.is_confirmed_since_boot(state_.table[subject].track);
    }
  }
  const Schedule& schedule = state_.context.schedule;
  const std::int64_t query_delay_us =
      std::min(max_query_delay_us,
               (schedule.get_round_s() + schedule.get_cycle_s()) * microseconds_per_second);
  state_.is_querying = now_us - start_us_ >= query_delay_us;
}

bool CatchUp::is_expecting_tracks(LocalTimeUs now_us) {
  const Schedule& schedule = state_.context.schedule;
  const IncidentTimeS now_s = schedule.get_report_time_s(state_.neighborhood.get_cycle());
  int missing_count = 0;
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    if (const Subject& held = state_.table[subject]; held.track.confirmed_time_s == no_time) {
      ++missing_count;
      progress_time_s_ = std::max(progress_time_s_, held.log_time_s);
    }
  }
  progress_time_s_ =
      std::exchange(missing_count_, missing_count) > missing_count ? now_s : progress_time_s_;
  return missing_count > 0 && progress_time_s_ != no_time &&
         now_s - progress_time_s_ <= quiet_rounds * schedule.get_round_s() &&
         now_us - start_us_ <= max_catch_up_us;
}

bool CatchUp::release_tracks() {
  VersionExchange& versions = state_.versions;
  const Cycle cycle = state_.neighborhood.get_cycle();
  versions.evidence.update_neighbors(cycle);
  bool is_all_released = true;
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    if (!versions.is_withheld(subject)) {
      continue;
    }
    if (countdowns_[subject].delay_cycles == 0 && state_.view.is_synced(subject) &&
        versions.evidence.is_newest({subject, state_.table[subject].track.confirmed_time_s})) {
      state_.view.show_recovered(subject);
    } else {
      is_all_released = false;
    }
  }
  return is_all_released;
}

void CatchUp::update_view(LocalTimeUs now_us) {
  if (!state_.versions.is_collecting) {
    return;
  }
  const bool is_expecting = !is_complete_ && is_expecting_tracks(now_us);
  const bool is_fix_late = start_us_ + min_catch_up_us > catch_up_end_us;
  if (now_us >= (is_fix_late ? start_us_ + late_catch_up_us : catch_up_end_us) &&
      release_tracks() && !is_expecting) {
    is_complete_ = true;
    state_.is_catching_up = state_.is_querying = state_.versions.is_collecting = false;
  }
}

}  // namespace ridgeline::core
