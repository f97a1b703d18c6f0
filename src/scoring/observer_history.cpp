#include "scoring/observer_history.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

/// Returns the first whole second at or after `time_us`.
IncidentTimeS get_next_second(std::int64_t time_us) {
  return static_cast<IncidentTimeS>(divide_rounding_up(time_us, microseconds_per_second));
}

void reset_for_boot(ObserverHistory& history, std::int64_t time_us) {
  for (PairHistory& pair : history.pairs) {
    pair.is_live = pair.was_shown_since_boot = pair.was_live_since_boot = false;
  }
  history.lost_neighbor_times_s.clear();
  history.is_vanished_check_pending = time_us > 0;
  history.recovery_timers = {{time_us > 0 ? &Tally::restart_s : &Tally::cold_start_s, no_time_s,
                              get_next_second(time_us) + settling_s}};
}

/// Ends the measurements that a fault of the observer itself would distort.
void interrupt_measurements(ObserverHistory& history, std::int64_t time_us, Tally& tally) {
  history.tally_open_intervals(get_next_second(time_us), tally);
  history.recovery_timers.clear();
  for (PairHistory& pair : history.pairs) {
    pair.is_connected_stale = false;
  }
}

void start_heal_timer(ObserverHistory& history, std::int64_t time_us) {
  const auto start_s = static_cast<IncidentTimeS>(time_us / microseconds_per_second);
  if (history.recovery_timers.empty() || history.recovery_timers.back().start_s != start_s) {
    history.recovery_timers.push_back(
        {&Tally::partition_heal_s, start_s, start_s + 1 + settling_s});
  }
}

}  // namespace

void ObserverHistory::apply_event(std::int64_t time_us, RadioEvent event,
                                  const TrueRadioState& status, Tally& tally) {
  switch (event) {
    case RadioEvent::boot:
      reset_for_boot(*this, time_us);
      break;
    case RadioEvent::storage_lost:
      for (PairHistory& pair : pairs) {
        pair.is_storage_lost = true;
      }
      break;
    case RadioEvent::crash:
    case RadioEvent::pause:
    case RadioEvent::gnss_outage_begin:
      // Until the first sample, no timer runs and no entry is scored.
      if (status.first_sample_s) {
        interrupt_measurements(*this, time_us, tally);
      }
      break;
    case RadioEvent::partition_heal:
      if (status.is_active_since(time_us) && status.first_sample_s) {
        start_heal_timer(*this, time_us);
      }
      break;
    default:
      break;
  }
}

IncidentTimeS ObserverHistory::get_held_time_s(RadioId subject) const {
  if (pairs[subject].is_storage_lost) {
    return no_time_s;
  }
  return pairs[subject].has_regressed ? regressed_times_s.at(subject)
                                      : pairs[subject].newest_shown_s;
}

IncidentTimeS ObserverHistory::get_offered_time_s(const NeighborQuery& query,
                                                  IncidentTimeS now_s) const {
  constexpr IncidentTimeS max_lookback_s = 30;
  const PairHistory& pair = pairs[query.subject];
  const IncidentTimeS live_s = pair.is_live ? now_s - pair.status_change_s : max_lookback_s;
  // Two views of one second do not show whether the entry turned live before the other's release.
  const IncidentTimeS held_s = live_s > 0 ? get_held_time_s(query.subject) : no_time_s;
  return query.includes_time(held_s) || live_s >= max_lookback_s
             ? held_s
             : held_before_live_s[query.subject];
}

void ObserverHistory::update_recovery_timers(const World& world, RadioId observer,
                                             std::span<const std::uint64_t> scored_subjects,
                                             std::span<const std::uint64_t> live_subjects,
                                             Tally& tally) {
  const auto is_due = [&](const RecoveryTimer& timer) { return world.time_s >= timer.due_s; };
  if (std::none_of(recovery_timers.begin(), recovery_timers.end(), is_due) ||
      !world.is_settled(observer)) {
    return;
  }
  const bool is_all_live = std::ranges::equal(
      scored_subjects, live_subjects,
      [](std::uint64_t scored, std::uint64_t live) { return (scored & ~live) == 0; });
  IncidentTimeS all_live_since_s = no_time_s;
  if (is_all_live) {
    visit_set_bits(scored_subjects, [&](std::size_t subject) {
      all_live_since_s = std::max<IncidentTimeS>(all_live_since_s, pairs[subject].status_change_s);
    });
  }
  const IncidentTimeS first_sample_s =
      world.statuses[observer].first_sample_s.value_or(world.time_s);
  for (RecoveryTimer& timer : recovery_timers) {
    timer.is_overdue = is_due(timer);
    if (timer.is_overdue && is_all_live && all_live_since_s != no_time_s) {
      const IncidentTimeS start_s = timer.start_s == no_time_s ? first_sample_s : timer.start_s;
      (tally.*timer.histogram)
          .add_value(static_cast<std::uint32_t>(std::max(0, all_live_since_s - start_s)));
    }
  }
  if (is_all_live) {
    std::erase_if(recovery_timers, is_due);
  }
}

void ObserverHistory::tally_open_intervals(IncidentTimeS time_s, Tally& tally) const {
  for (const PairHistory& pair : pairs) {
    if (pair.is_connected_stale) {
      tally.connected_stale_s.add_value(
          static_cast<std::uint32_t>(std::max<IncidentTimeS>(1, time_s - pair.status_change_s)));
    }
  }
  for (const RecoveryTimer& timer : recovery_timers) {
    if (timer.is_overdue) {
      (tally.*timer.histogram).add_infinite();
    }
  }
}

void record_storage_loss(const World& world, RadioId radio, std::span<ObserverHistory> histories) {
  for (RadioId observer = 0; observer < world.get_radio_count(); ++observer) {
    if (observer == radio || !test_bit(world.lasting_neighbors[observer], radio)) {
      continue;
    }
    std::vector<IncidentTimeS>& times_s = histories[observer].lost_neighbor_times_s;
    times_s.resize(world.get_radio_count(), no_time_s);
    for (RadioId subject = 0; subject < world.get_radio_count(); ++subject) {
      times_s[subject] = std::max(times_s[subject], histories[radio].get_held_time_s(subject));
    }
  }
}

void resolve_neighbor_queries(const World& world, RadioId observer,
                              std::span<ObserverHistory> histories, Tally& tally) {
  std::vector<NeighborQuery>& queries = histories[observer].neighbor_queries;
  if (queries.empty()) {
    return;
  }
  const std::vector<RadioId> neighbors = world.get_connected_neighbors(observer);
  for (const NeighborQuery& query : queries) {
    const auto holder = std::find_if(neighbors.begin(), neighbors.end(), [&](RadioId neighbor) {
      return query.includes_time(histories[neighbor].get_offered_time_s(query, world.time_s));
    });
    const std::vector<IncidentTimeS>& lost_times_s = histories[observer].lost_neighbor_times_s;
    const bool has_lost_holder = query.check == Check::ordering && !lost_times_s.empty() &&
                                 query.includes_time(lost_times_s[query.subject]);
    if (holder == neighbors.end() && !has_lost_holder) {
      tally.recovered_regression_count += query.check == Check::ordering ? 1 : 0;
      continue;
    }
    tally.violations.add_violation(
        {world.get_time_us(), observer, query.subject, query.check, {}}, [&] {
          const std::string shown =
              query.check == Check::vanished
                  ? "status=unknown after a restart"
                  : fmt::format("last_known time_s={} is older than time_s={} shown before",
                                query.shown_time_s, query.min_time_s);
          if (holder == neighbors.end()) {
            return fmt::format(
                "{}, although a connected neighbor held time_s={} until it lost its storage", shown,
                lost_times_s[query.subject]);
          }
          return fmt::format("{}, although connected neighbor={} holds time_s={}", shown, *holder,
                             histories[*holder].get_offered_time_s(query, world.time_s));
        });
  }
  queries.clear();
}

}  // namespace ridgeline
