#include "protocol/catch_up.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

/// Last known positions are shown this long after the boot. If that is less than `min_catch_up_us`
/// after the first fix, they are shown `late_catch_up_us` after it.
constexpr LocalTimeUs catch_up_end_us = 116 * microseconds_per_second;
constexpr std::int64_t min_catch_up_us = 45 * microseconds_per_second;
constexpr std::int64_t late_catch_up_us = 90 * microseconds_per_second;
constexpr std::int64_t max_query_delay_us = 35 * microseconds_per_second;

/// A radio is a neighbor for this many rounds after its last uplink. Its answer is required if that
/// uplink had `min_strong_margin_db`.
constexpr int neighbor_timeout_rounds = 3;
constexpr int min_strong_margin_db = 3;
/// A query lasts at least this long, so that a neighbor that has just come into range is heard.
constexpr int min_query_s = 30;
constexpr std::uint8_t offer_query_cycles = 3;

}  // namespace

void CatchUp::restart_timers(LocalTimeUs now_us) {
  start_us_ = now_us;
  std::ranges::fill(queries_, Query{});
  std::ranges::fill(answers_, HeardAnswer{});
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    record_news(subject);
  }
}

bool CatchUp::is_withheld(RadioId subject) const {
  const Track& track = state_.table[subject].track;
  return track.confirmed_time_s != no_time && subject != state_.context.get_own_id() &&
         !state_.view.is_confirmed_since_boot(track) && !state_.view.is_recovered(subject);
}

bool CatchUp::needs_last_known(RadioId subject) const {
  return is_withheld(subject) || (((state_.is_querying && !state_.view.is_recovered(subject)) ||
                                   queries_[subject].refresh_cycles > 0) &&
                                  !state_.view.is_confirmed_since_boot(state_.table[subject].track));
}

ItemMask CatchUp::find_answer(const NeedEntry& need, Cycle cycle) const {
  return state_.table.find_answer(need, state_.get_due_time_s(need.subject, cycle));
}

void CatchUp::record_query() {
  if (!has_queries_ || state_.digest.header.power_index != 0) {
    return;
  }
  for (const NeedEntry& need : state_.digest.needs) {
    if (need.kind == NeedKind::last_known && need.held_time_s != no_time &&
        need.held_time_s <= state_.table[need.subject].track.confirmed_time_s) {
      Age& age = queries_[need.subject].age;
      age = std::max<Age>(age, 1);
    }
  }
}

void CatchUp::record_news(RadioId subject) {
  const IncidentTimeS fix_time_s = state_.table[subject].track.fix_time_s;
  if (is_withheld(subject) && queries_[subject].fix_time_s != fix_time_s) {
    queries_[subject] = {.fix_time_s = fix_time_s};
    has_queries_ = true;
  }
}

/// The radio may have caught up while it was cut off from all holders.
void CatchUp::record_offer(RadioId subject, IncidentTimeS time_s) {
  const Track& track = state_.table[subject].track;
  if (is_complete_ && time_s > track.confirmed_time_s &&
      !state_.view.is_confirmed_since_boot(track)) {
    queries_[subject].refresh_cycles = offer_query_cycles;
    has_queries_ = true;
  }
}

CatchUp::AnswerSummary CatchUp::summarize_answers() const {
  const Cycle oldest_cycle = state_.neighborhood.get_cycle() -
                             neighbor_timeout_rounds * state_.context.schedule.get_shard_count();
  AnswerSummary summary;
  for (RadioId radio = 0; radio < state_.table.get_size(); ++radio) {
    const Neighbor& neighbor = state_.neighborhood.get_neighbor(radio);
    if (neighbor.heard_cycle > oldest_cycle && neighbor.margin_db >= min_strong_margin_db) {
      summary.answer.newer_mask |= answers_[radio].answer.newer_mask;
      summary.oldest_age = std::max(summary.oldest_age, answers_[radio].age);
      summary.has_strong_neighbor = true;
    }
  }
  return summary;
}

void CatchUp::update_queries() {
  const AnswerSummary summary = summarize_answers();
  has_queries_ = false;
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    Query& query = queries_[subject];
    query.refresh_cycles -= query.refresh_cycles > 0 ? 1 : 0;
    has_queries_ |= query.refresh_cycles > 0;
    if (!is_withheld(subject)) {
      continue;
    }
    has_queries_ = true;
    // A neighbor that has not answered for `max_age` cycles does not receive this radio.
    const bool is_answered = query.age > summary.oldest_age || query.age == max_age;
    query.is_verified |= is_answered && !summary.answer.may_have_newer_fix(subject) &&
                         query.age * state_.context.schedule.get_cycle_s() >= min_query_s;
    query.age += query.age > 0 && query.age < max_age ? 1 : 0;
  }
}

void CatchUp::start_cycle(LocalTimeUs now_us) {
  if (has_queries_) {
    update_queries();
  }
  for (HeardAnswer& heard : answers_) {
    heard.age += heard.age < max_age ? 1 : 0;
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

void CatchUp::update_view(LocalTimeUs now_us) {
  const bool is_fix_late = start_us_ + min_catch_up_us > catch_up_end_us;
  if ((is_complete_ && !has_queries_) ||
      now_us < (is_fix_late ? start_us_ + late_catch_up_us : catch_up_end_us)) {
    return;
  }
  // A track that arrives after the catch-up has a sender, even if no uplink has been heard yet.
  const bool is_isolated = !summarize_answers().has_strong_neighbor;
  bool has_withheld_position = false;
  for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
    if (!is_withheld(subject)) {
      continue;
    }
    if (queries_[subject].is_verified || (is_isolated && !is_complete_)) {
      state_.view.show_recovered(subject);
    } else {
      has_withheld_position = true;
    }
  }
  if (!has_withheld_position) {
    is_complete_ = true;
    state_.is_catching_up = state_.is_querying = false;
  }
}

}  // namespace ridgeline::core
