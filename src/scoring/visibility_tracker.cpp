#include "scoring/visibility_tracker.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline {
namespace {

constexpr double max_gap_share = 0.1;
/// A person who is cut off for longer has been silent for more than `settling_s`.
constexpr IncidentTimeS max_separation_s = settling_s - live_age_limit_ms / 1000;

std::size_t count_radios(const RadioSet& radios) {
  std::size_t count = 0;
  for (const std::uint64_t word : radios) {
    count += static_cast<std::size_t>(std::popcount(word));
  }
  return count;
}

}  // namespace

VisibilityTracker::VisibilityTracker(const World& world)
    : world_(world), maps_(world.get_radio_count()), people_(world.setup.get_person_count()) {}

void VisibilityTracker::add_view(const ObserverView& view, const RadioSet& live_subjects) {
  if (!world_.setup.has_map_reader(view.observer) || world_.time_s < settling_s) {
    return;
  }
  Map& map = maps_[view.observer];
  const std::size_t person_count = people_.size();
  map.has_view = true;
  map.has_live_entry =
      std::ranges::any_of(live_subjects, [](std::uint64_t word) { return word != 0; });
  map.missing_people.resize(get_word_count(person_count));
  for (std::size_t first = 0; first < person_count; first += bits_per_word) {
    const std::size_t count = std::min(bits_per_word, person_count - first);
    map.missing_people[first / bits_per_word] =
        ~live_subjects[first / bits_per_word] & ~std::uint64_t{0} >> (bits_per_word - count);
  }
  if (view.observer < person_count) {
    clear_bit(map.missing_people, view.observer);
  }
  map.total.add_view(map.missing_people);
}

void VisibilityTracker::ViewCounts::add_view(const RadioSet& missing_people) {
  ++view_count;
  missing_counts.add_set(missing_people);
}

bool VisibilityTracker::is_stopped(std::size_t radio) const {
  // A cluster can miss the view of a running radio, which says nothing about its map.
  return !maps_[radio].has_view && !world_.statuses[radio].is_executing();
}

const VisibilityTracker::Map* VisibilityTracker::find_post_map() const {
  const std::optional<RadioId> post = world_.setup.command_post;
  return post && maps_[*post].has_view ? &maps_[*post] : nullptr;
}

bool VisibilityTracker::is_missing_at_post(std::size_t radio) const {
  const Map* map = find_post_map();
  return map != nullptr && map->has_live_entry && radio < people_.size() &&
         test_bit(map->missing_people, radio);
}

VisibilityTracker::SecondCounts VisibilityTracker::count_views() const {
  SecondCounts counts;
  for (RadioId observer = 0; observer < world_.get_radio_count(); ++observer) {
    if (maps_[observer].has_view) {
      counts.all.add_view(maps_[observer].missing_people);
      if (!is_missing_at_post(observer)) {
        counts.voters.add_view(maps_[observer].missing_people);
      }
    } else if (world_.setup.has_map_reader(observer) && is_stopped(observer)) {
      ++counts.stopped_count;
    }
  }
  if (const Map* map = find_post_map()) {
    const std::size_t other_count =
        people_.size() - (world_.setup.command_post < people_.size() ? 1 : 0);
    counts.has_post_blackout = 2 * count_radios(map->missing_people) > other_count;
  }
  return counts;
}

void VisibilityTracker::tally_person(std::size_t subject, const SecondCounts& counts) {
  const std::uint32_t own_view_count = maps_[subject].has_view ? 1 : 0;
  const std::uint32_t other_view_count = counts.all.view_count - own_view_count;
  const std::uint32_t other_stopped_count = counts.stopped_count - (is_stopped(subject) ? 1 : 0);
  PersonTally& person = people_[subject];
  for (LiveCount* count : {&person.on_all_maps, &minutes_.back()}) {
    count->add_entries(other_view_count + other_stopped_count,
                       other_view_count - counts.all.missing_counts.get_count(subject));
  }
  const auto is_missing_from_most = [&](const ViewCounts& views) {
    return 2 * views.missing_counts.get_count(subject) + own_view_count > views.view_count;
  };
  const bool is_cut_off = is_missing_at_post(subject) || is_missing_from_most(counts.voters);
  tally_second(person.cut_off, is_cut_off || (counts.all.view_count == 0 && is_stopped(subject)));
  // A command post that lacks most people may itself be the one that is cut off.
  tally_second(person.separated, counts.has_post_blackout
                                     ? is_missing_from_most(counts.all) &&
                                           (subject == world_.setup.command_post ||
                                            test_bit(find_post_map()->missing_people, subject))
                                     : is_cut_off);
  ++person.second_count;
}

void VisibilityTracker::end_second() {
  if (world_.time_s < settling_s) {
    return;
  }
  const SecondCounts counts = count_views();
  minutes_.resize(world_.setup.get_minute_index(world_.time_s) + 1);
  for (std::size_t subject = 0; subject < people_.size(); ++subject) {
    tally_person(subject, counts);
  }
  for (Map& map : maps_) {
    map.has_view = false;
  }
}

void VisibilityTracker::tally_second(CutOffTally& tally, bool is_cut_off) const {
  tally.current_s = is_cut_off ? tally.current_s + 1 : 0;
  // The run ends at the instant of its last views, which add no time to an interval.
  const IncidentTimeS last_view_count = world_.time_s >= world_.setup.duration_s ? 1 : 0;
  tally.longest_s = std::max(tally.longest_s, tally.current_s - last_view_count);
  tally.second_count += is_cut_off ? 1 : 0;
}

bool VisibilityTracker::is_disconnected(RadioId person) const {
  const RadioSet peers = world_.connectivity.get_scored_subjects(person);
  const std::optional<RadioId> post = world_.setup.command_post;
  return (post && person != *post && !test_bit(peers, *post)) ||
         2 * (count_radios(peers) + 1) <= world_.get_radio_count();
}

void VisibilityTracker::fill_tally(Tally& tally) const {
  tally.everyone_minutes = minutes_;
  tally.people = people_;
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    PersonTally& person = tally.people[radio];
    const auto exceeds_limits = [&](const CutOffTally& seconds, IncidentTimeS max_duration_s) {
      return seconds.longest_s > max_duration_s ||
             seconds.second_count > max_gap_share * person.second_count;
    };
    person.cut_off.is_listed = exceeds_limits(person.cut_off, settling_s);
    person.separated.is_listed =
        exceeds_limits(person.separated, max_separation_s) ||
        (person.separated.current_s > 0 && is_disconnected(static_cast<RadioId>(radio)));
  }
  list_partly_missing(tally.people, &PersonTally::cut_off, std::nullopt);
  list_partly_missing(tally.people, &PersonTally::separated, world_.setup.command_post);
}

void VisibilityTracker::list_partly_missing(std::vector<PersonTally>& people,
                                            CutOffTally PersonTally::*definition,
                                            std::optional<RadioId> ignored_map) const {
  // The maps of the listed people lack everyone else, so they do not count against the others.
  std::vector<LiveCount> on_other_maps(people.size());
  for (std::size_t observer = 0; observer < maps_.size(); ++observer) {
    if (observer == ignored_map ||
        (observer < people.size() && (people[observer].*definition).is_listed)) {
      continue;
    }
    const ViewCounts& total = maps_[observer].total;
    for (std::size_t subject = 0; subject < people.size(); ++subject) {
      if (subject != observer) {
        on_other_maps[subject].add_entries(
            total.view_count, total.view_count - total.missing_counts.get_count(subject));
      }
    }
  }
  for (std::size_t subject = 0; subject < people.size(); ++subject) {
    const auto [entry_count, live_count] = on_other_maps[subject];
    (people[subject].*definition).is_listed |= static_cast<double>(entry_count - live_count) >
                                               max_gap_share * static_cast<double>(entry_count);
  }
}

}  // namespace ridgeline
