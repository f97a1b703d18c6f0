#include "scoring/flag_reach_tracker.hpp"

#include <algorithm>
#include <utility>

#include "scoring/connectivity.hpp"

namespace ridgeline {

void FlagReachTracker::apply_event(std::int64_t time_us, RadioId radio, RadioEvent event) {
  const auto newest = std::ranges::find_if(flags_, [&](const Flag& flag) {
    return flag.radio == radio && flag.state != FlagState::superseded;
  });
  const bool is_raised = newest != flags_.end() && newest->state == FlagState::raised;
  if (event == RadioEvent::emergency_clear && is_raised) {
    newest->state = FlagState::cleared;
    newest->cleared_s = static_cast<double>(time_us) / microseconds_per_second;
  } else if (event == RadioEvent::emergency_raise && !is_raised) {
    std::vector<Delivery> deliveries(setup_.radio_count);
    if (newest != flags_.end()) {
      newest->state = FlagState::superseded;
      for (std::size_t observer = 0; observer < deliveries.size(); ++observer) {
        deliveries[observer].shown_version = newest->deliveries[observer].shown_version;
        deliveries[observer].outdated_version = deliveries[observer].shown_version;
      }
    }
    flags_.push_back({radio, time_us, std::move(deliveries)});
  }
}

void FlagReachTracker::add_view(const ObserverView& view) {
  if (!setup_.has_map_reader(view.observer)) {
    return;
  }
  for (Flag& flag : flags_) {
    Delivery& delivery = flag.deliveries[view.observer];
    const MapEntry entry = view.get_entry(flag.radio);
    delivery.shown_version = entry.has_emergency ? std::optional(entry.flag_version) : std::nullopt;
    if (flag.state == FlagState::raised && flag.radio != view.observer && !delivery.delay_s) {
      const std::int64_t elapsed_us = std::max<std::int64_t>(0, view.time_us - flag.raised_us);
      const bool is_current =
          entry.status != EntryStatus::unknown && std::int64_t{entry.age_ms} * 1000 <= elapsed_us;
      if (is_current || delivery.shown_version != delivery.outdated_version) {
        delivery.outdated_version.reset();
      }
      if (entry.has_emergency && !delivery.outdated_version) {
        delivery.delay_s = divide_rounding_up(elapsed_us, microseconds_per_second);
      } else {
        ++delivery.missing_view_count;
      }
    }
  }
}

FlagReach FlagReachTracker::measure_reach(const Flag& flag, Tally& tally) const {
  FlagReach reach{flag.radio, static_cast<double>(flag.raised_us) / microseconds_per_second,
                  flag.cleared_s};
  LateFlag late{flag.radio, reach.raised_s};
  for (RadioId observer = 0; observer < setup_.radio_count; ++observer) {
    const Delivery& delivery = flag.deliveries[observer];
    const bool is_command_post = observer == setup_.command_post && observer != flag.radio;
    reach.map_count +=
        delivery.delay_s || delivery.missing_view_count > 0 || is_command_post ? 1 : 0;
    if (!delivery.delay_s) {
      continue;
    }
    const std::uint32_t delay_s = *delivery.delay_s;
    ++reach.reached_map_count;
    tally.flag_reach_s.add_value(delay_s);
    if (is_command_post) {
      reach.post_delay_s = delay_s;
    }
    if (std::cmp_greater(delivery.missing_view_count, flag_target_s)) {
      ++reach.slow_map_count;
      reach.worst_slow_delay_s = std::max(reach.worst_slow_delay_s, delay_s);
      reach.is_post_slow |= is_command_post;
    }
    if (delivery.missing_view_count > settling_s) {
      reach.late_map_count = ++late.late_map_count;
      late.worst_delay_s = std::max(late.worst_delay_s, delay_s);
    }
  }
  if (late.late_map_count > 0) {
    tally.late_flags.push_back(late);
  }
  return reach;
}

void FlagReachTracker::fill_tally(Tally& tally) const {
  for (const Flag& flag : flags_) {
    FlagReach& reach = tally.flags.emplace_back(measure_reach(flag, tally));
    tally.flag_reach_s.add_infinite(
        static_cast<std::uint64_t>(reach.map_count - reach.reached_map_count));
    if (reach.is_undelivered()) {
      reach.is_inconclusive =
          flag.state == FlagState::raised && setup_.duration_s - reach.raised_s < settling_s;
      tally.undelivered_flags.push_back({reach.radio, reach.raised_s, reach.reached_map_count,
                                         reach.map_count, reach.is_inconclusive});
    }
  }
}

}  // namespace ridgeline
