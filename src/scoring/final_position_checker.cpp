#include "scoring/final_position_checker.hpp"

#include <algorithm>
#include <functional>

namespace ridgeline {

void FinalPositionChecker::update_silent_subjects() {
  constexpr IncidentTimeS min_silence_s = live_age_limit_ms / 1000;
  for (RadioId subject = 0; subject < world_.get_radio_count(); ++subject) {
    const auto& report = world_.newest_reports[subject].front();
    if (report && world_.time_s - report->confirmed_time_s >= min_silence_s &&
        std::ranges::count(world_.setup.duplicated_subjects, subject) == 0) {
      positions_by_subject_[subject].resize(world_.get_radio_count());
    } else {
      positions_by_subject_.erase(subject);
    }
  }
}

void FinalPositionChecker::add_view(const ObserverView& view) {
  for (auto& [subject, positions] : positions_by_subject_) {
    const MapEntry entry = view.get_entry(subject);
    const IncidentTimeS fix_time_s =
        entry.status == EntryStatus::unknown ? no_time_s : entry.fix_time_s;
    ShownPosition& shown = positions[view.observer];
    if (shown.first_view_s == no_time_s || shown.fix_time_s != fix_time_s) {
      shown = {fix_time_s, world_.time_s};
    }
    shown.last_view_s = world_.time_s;
  }
}

std::vector<RadioId> FinalPositionChecker::list_steady_observers(
    RadioId subject, const ShownPositions& positions) const {
  std::vector<RadioId> observers;
  for (RadioId observer = 0; observer < world_.get_radio_count(); ++observer) {
    const ShownPosition& shown = positions[observer];
    if (observer != subject && shown.last_view_s == world_.time_s &&
        world_.time_s - shown.first_view_s >= settling_s && world_.is_settled(observer)) {
      observers.push_back(observer);
    }
  }
  const auto get_fix_time_s = [&](RadioId observer) { return positions[observer].fix_time_s; };
  if (std::ranges::adjacent_find(observers, std::not_equal_to<>(), get_fix_time_s) ==
      observers.end()) {
    return {};
  }
  std::ranges::sort(observers, std::greater<>(), get_fix_time_s);
  return observers;
}

void FinalPositionChecker::check_neighbors(Tally& tally) {
  std::vector<RadioSet> neighbors(positions_by_subject_.empty() ? 0 : world_.get_radio_count());
  for (auto& [subject, positions] : positions_by_subject_) {
    const std::vector<RadioId> observers = list_steady_observers(subject, positions);
    RadioSet newer_holders(get_word_count(world_.get_radio_count()));
    auto next_holder = observers.begin();
    for (const RadioId observer : observers) {
      ShownPosition& shown = positions[observer];
      // `Check::vanished` covers a position from before a restart that is `unknown` after it.
      const std::int64_t boot_us = world_.statuses[observer].boot_us;
      if (shown.is_reported ||
          (shown.fix_time_s == no_time_s &&
           positions[observers.front()].fix_time_s * microseconds_per_second < boot_us)) {
        continue;
      }
      for (; positions[*next_holder].fix_time_s > shown.fix_time_s; ++next_holder) {
        set_bit(newer_holders, *next_holder);
      }
      if (neighbors[observer].empty()) {
        neighbors[observer] = world_.connectivity.get_constant_neighbors(observer, settling_s + 1);
      }
      if (find_common_bit(neighbors[observer], newer_holders)) {
        shown.is_reported = true;
        tally.outdated.add_entries({1, {observer, subject}});
      }
    }
  }
}

}  // namespace ridgeline
