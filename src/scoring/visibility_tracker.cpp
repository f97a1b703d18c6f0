#include "scoring/visibility_tracker.hpp"

#include <algorithm>

namespace ridgeline {

VisibilityTracker::VisibilityTracker(const World& world)
    : world_(world),
      maps_(world.get_radio_count()),
      people_(world.setup.get_person_count()),
      cut_off_durations_s_(people_.size()) {}

void VisibilityTracker::add_view(const ObserverView& view) {
  if (!world_.setup.has_map_reader(view.observer) || world_.time_s < settling_s) {
    return;
  }
  Map& map = maps_[view.observer];
  const std::size_t person_count = people_.size();
  map.has_view = true;
  map.has_live_entry =
      std::ranges::find(view.entries, EntryStatus::live, &MapEntry::status) != view.entries.end();
  map.missing_people.assign(get_word_count(person_count), 0);
  for (std::size_t subject = 0; subject < person_count; ++subject) {
    if (view.entries[subject].status != EntryStatus::live && subject != view.observer) {
      set_bit(map.missing_people, subject);
    }
  }
  map.total.missing_counts.resize(person_count);
  map.total.add_view(map.missing_people);
}

void VisibilityTracker::ViewCounts::add_view(const RadioSet& missing_people) {
  ++view_count;
  visit_set_bits(missing_people, [&](std::size_t subject) { ++missing_counts[subject]; });
}

void VisibilityTracker::end_second() {
  if (world_.time_s < settling_s) {
    return;
  }
  // A cluster can miss the view of a running radio, which says nothing about its map.
  const auto is_stopped = [&](std::size_t radio) {
    return !maps_[radio].has_view && !world_.statuses[radio].is_executing();
  };
  const std::optional<RadioId> post = world_.setup.command_post;
  const auto is_missing_at_post = [&](std::size_t radio) {
    return post && maps_[*post].has_view && maps_[*post].has_live_entry && radio < people_.size() &&
           test_bit(maps_[*post].missing_people, radio);
  };
  ViewCounts all{0, std::vector<std::uint32_t>(people_.size())};
  // The maps of those whom the command post lacks have no vote, or a large island would outvote it.
  ViewCounts voters = all;
  std::uint32_t stopped_count = 0;
  for (RadioId observer = 0; observer < world_.get_radio_count(); ++observer) {
    if (maps_[observer].has_view) {
      all.add_view(maps_[observer].missing_people);
      if (!is_missing_at_post(observer)) {
        voters.add_view(maps_[observer].missing_people);
      }
    } else if (world_.setup.has_map_reader(observer) && is_stopped(observer)) {
      ++stopped_count;
    }
  }
  for (std::size_t subject = 0; subject < people_.size(); ++subject) {
    const std::uint32_t own_view_count = maps_[subject].has_view ? 1 : 0;
    const std::uint32_t other_view_count = all.view_count - own_view_count;
    const std::uint32_t other_stopped_count = stopped_count - (is_stopped(subject) ? 1 : 0);
    PersonTally& person = people_[subject];
    person.on_all_maps.add_entries(other_view_count + other_stopped_count,
                                   other_view_count - all.missing_counts[subject]);
    const bool is_cut_off =
        is_missing_at_post(subject) ||
        2 * voters.missing_counts[subject] + own_view_count > voters.view_count ||
        (all.view_count == 0 && is_stopped(subject));
    cut_off_durations_s_[subject] = is_cut_off ? cut_off_durations_s_[subject] + 1 : 0;
    // The run ends at the instant of its last views, which add no time to an interval.
    const IncidentTimeS last_view_count = world_.time_s >= world_.setup.duration_s ? 1 : 0;
    person.longest_cut_off_s =
        std::max(person.longest_cut_off_s, cut_off_durations_s_[subject] - last_view_count);
    person.cut_off_second_count += is_cut_off ? 1 : 0;
    ++person.second_count;
  }
  for (Map& map : maps_) {
    map.has_view = false;
  }
}

std::vector<PersonTally> VisibilityTracker::get_tally() const {
  constexpr double max_gap_share = 0.1;
  std::vector<PersonTally> people = people_;
  for (PersonTally& person : people) {
    person.is_cut_off = person.longest_cut_off_s > settling_s ||
                        person.cut_off_second_count > max_gap_share * person.second_count;
  }
  // The maps of those people lack everyone else, so they do not count against the others.
  std::vector<LiveCount> on_other_maps(people.size());
  for (std::size_t observer = 0; observer < maps_.size(); ++observer) {
    if (observer < people.size() && people[observer].is_cut_off) {
      continue;
    }
    const ViewCounts& total = maps_[observer].total;
    for (std::size_t subject = 0; subject < total.missing_counts.size(); ++subject) {
      if (subject != observer) {
        on_other_maps[subject].add_entries(total.view_count,
                                           total.view_count - total.missing_counts[subject]);
      }
    }
  }
  for (std::size_t subject = 0; subject < people.size(); ++subject) {
    const auto [entry_count, live_count] = on_other_maps[subject];
    people[subject].is_cut_off |= static_cast<double>(entry_count - live_count) >
                                  max_gap_share * static_cast<double>(entry_count);
  }
  return people;
}

}  // namespace ridgeline
