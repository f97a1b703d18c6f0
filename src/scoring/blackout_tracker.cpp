#include "scoring/blackout_tracker.hpp"

#include <algorithm>
#include <iterator>

namespace ridgeline {

BlackoutTracker::BlackoutTracker(const World& world)
    : world_(world), maps_(world.get_radio_count()), contacts_(world.setup.get_person_count()) {}

void BlackoutTracker::add_view(const ObserverView& view, const RadioSet& live_subjects) {
  MapState& state = maps_[view.observer];
  state = MapState::nobody_live;
  for (std::size_t subject = 0; subject < contacts_.size(); ++subject) {
    if (subject != view.observer && test_bit(live_subjects, subject)) {
      state = MapState::someone_live;
      break;
    }
  }
  if (view.observer != world_.setup.command_post) {
    return;
  }
  for (std::size_t subject = 0; subject < contacts_.size(); ++subject) {
    const MapEntry& entry = view.entries[subject];
    Contact& contact = contacts_[subject];
    contact.is_live = entry.status == EntryStatus::live;
    if (entry.status != EntryStatus::unknown) {
      // An age includes the clock's error bound, so the nearest second is the time of the sample.
      const std::int64_t time_s = (view.time_us / 1000 - entry.age_ms + 500) / 1000;
      contact.time_s = std::max(contact.time_s, static_cast<IncidentTimeS>(time_s));
    }
  }
}

void BlackoutTracker::end_second() {
  if (world_.time_s >= settling_s) {
    update_all_maps();
    if (world_.setup.command_post) {
      update_command_post(*world_.setup.command_post);
    }
  }
  std::ranges::fill(maps_, MapState::no_view);
}

void BlackoutTracker::update_all_maps() {
  std::size_t map_count = 0;
  bool is_any_running = false;
  bool is_any_live = false;
  bool is_view_missing = false;
  for (RadioId radio = 0; radio < world_.get_radio_count(); ++radio) {
    if (world_.setup.has_map_reader(radio)) {
      const bool is_executing = world_.statuses[radio].is_executing();
      ++map_count;
      is_any_running |= is_executing;
      is_any_live |= maps_[radio] == MapState::someone_live;
      is_view_missing |= is_executing && maps_[radio] == MapState::no_view;
    }
  }
  update_blackout(BlackoutKind::all_stopped, !is_any_running, world_.time_s);
  // A cluster can miss the view of a running radio, which says nothing about its map.
  if (map_count > 1 && (is_any_live || !is_view_missing)) {
    update_blackout(BlackoutKind::all_maps, !is_any_live, world_.time_s);
  }
}

void BlackoutTracker::update_command_post(RadioId post) {
  const bool has_view = maps_[post] != MapState::no_view;
  if (!has_view && world_.statuses[post].is_executing()) {
    return;
  }
  std::size_t person_count = 0;
  std::size_t missing_count = 0;
  IncidentTimeS last_contact_s = 0;
  for (std::size_t subject = 0; subject < contacts_.size(); ++subject) {
    if (subject != post) {
      ++person_count;
      if (!has_view || !contacts_[subject].is_live) {
        ++missing_count;
        last_contact_s = std::max(last_contact_s, contacts_[subject].time_s);
      }
    }
  }
  update_blackout(BlackoutKind::post_everyone, missing_count > 0 && missing_count == person_count,
                  last_contact_s);
  update_blackout(BlackoutKind::post_majority, 2 * missing_count > person_count, last_contact_s);
}

void BlackoutTracker::update_blackout(BlackoutKind kind, bool is_active, IncidentTimeS start_s) {
  std::vector<Blackout>& blackouts = blackouts_.at(static_cast<std::size_t>(kind));
  if (!blackouts.empty() && blackouts.back().is_open) {
    blackouts.back().end_s = world_.time_s;
    blackouts.back().is_open = is_active;
  } else if (is_active) {
    const IncidentTimeS earliest_s = blackouts.empty() ? 0 : blackouts.back().end_s;
    blackouts.push_back(
        {kind, std::clamp(start_s, earliest_s, world_.time_s), world_.time_s, true});
  }
}

std::vector<Blackout> BlackoutTracker::list_blackouts() const {
  constexpr auto min_duration_s = static_cast<IncidentTimeS>(live_age_limit_ms / 1000);
  std::vector<Blackout> listed;
  for (const std::vector<Blackout>& blackouts : blackouts_) {
    std::ranges::copy_if(blackouts, std::back_inserter(listed), [](const Blackout& blackout) {
      return blackout.is_open || blackout.get_duration_s() >= min_duration_s;
    });
  }
  return listed;
}

}  // namespace ridgeline
