#include "scoring/command_post_tracker.hpp"

#include <algorithm>

#include "scoring/gap_diagnosis.hpp"
#include "scoring/islands.hpp"
#include "scoring/link_search.hpp"

namespace ridgeline {

Diagnosis CommandPostTracker::OpenGap::get_main_diagnosis() const {
  const auto index = static_cast<std::size_t>(std::ranges::max_element(seconds) - seconds.begin());
  return {static_cast<GapCause>(index), cause_radios.at(index)};
}

CommandPostTracker::CommandPostTracker(const World& world)
    : world_(world),
      command_post_(world.setup.command_post.value()),
      people_(world.setup.get_person_count()) {
  tally_.people.resize(people_.size());
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    tally_.people[radio].person_count = radio == command_post_ ? 0 : 1;
    tally_.people[radio].longest_silence.radio = static_cast<RadioId>(radio);
  }
}

void CommandPostTracker::begin_second(std::span<const double> battery_shares,
                                      const std::optional<LinksInRange>& links_in_range) {
  const auto diagnoses = diagnose_radios(world_, battery_shares, links_in_range);
  bool has_diagnosis = false;
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    people_[radio].is_live = false;
    if (diagnoses[radio]) {
      people_[radio].last_diagnosis = diagnoses[radio];
      people_[radio].last_diagnosis_s = world_.time_s;
      has_diagnosis = true;
    }
  }
  has_view_ = false;
  if (has_diagnosis && world_.time_s >= settling_s &&
      world_.statuses[command_post_].is_executing()) {
    update_islands();
  }
}

void CommandPostTracker::add_view(const ObserverView& view) {
  has_view_ = true;
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    const MapEntry& entry = view.entries[radio];
    Person& person = people_[radio];
    person.is_live = entry.status == EntryStatus::live;
    if (entry.status != EntryStatus::unknown) {
      person.last_heard_ms = std::max(person.last_heard_ms, view.time_us / 1000 - entry.age_ms);
    }
  }
}

void CommandPostTracker::end_second() {
  // A cluster can miss the view of a running radio, which says nothing about its map.
  const bool is_view_missing = !has_view_ && world_.statuses[command_post_].is_executing();
  if (world_.time_s < settling_s || is_view_missing) {
    return;
  }
  tally_.minutes.resize(world_.setup.get_minute_index(world_.time_s) + 1);
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    if (radio != command_post_) {
      tally_person(static_cast<RadioId>(radio));
    }
  }
}

CommandPostTally CommandPostTracker::get_tally() const {
  CommandPostTally tally = tally_;
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    if (const std::optional<OpenGap>& gap = people_[radio].gap) {
      const auto end_s =
          std::min(world_.time_s + 1, static_cast<IncidentTimeS>(world_.setup.duration_s));
      tally.gaps.push_back({static_cast<RadioId>(radio), gap->start_s,
                            std::max(1, end_s - gap->start_s), gap->get_main_diagnosis(), true});
    }
  }
  return tally;
}

Diagnosis CommandPostTracker::diagnose_gap(RadioId radio) const {
  const Person& person = people_[radio];
  // As for scored pairs, the protocol has `settling_s` to recover from a cause.
  if (person.last_diagnosis && world_.time_s - person.last_diagnosis_s <= settling_s) {
    return *person.last_diagnosis;
  }
  for (const RadioId end : {radio, command_post_}) {
    if (world_.statuses[end].is_in_outage || !world_.statuses[end].first_sample_s) {
      return {GapCause::no_gnss, end};
    }
  }
  return {GapCause::congestion};
}

void CommandPostTracker::tally_person(RadioId radio) {
  Person& person = people_[radio];
  GroupVisibility& visibility = tally_.people[radio];
  ++visibility.second_count;
  ++tally_.minutes.back().second_count;
  if (!person.is_live) {
    if (!person.gap) {
      person.gap = OpenGap{.start_s = world_.time_s};
      ++visibility.gap_count;
    }
    const Diagnosis diagnosis = diagnose_gap(radio);
    const auto cause_index = static_cast<std::size_t>(diagnosis.cause);
    ++visibility.gap_seconds.at(cause_index);
    ++tally_.minutes.back().gap_seconds.at(cause_index);
    ++person.gap->seconds.at(cause_index);
    person.gap->cause_radios.at(cause_index) = diagnosis.radio;
  } else if (person.gap) {
    tally_.gaps.push_back({radio, person.gap->start_s, world_.time_s - person.gap->start_s,
                           person.gap->get_main_diagnosis()});
    person.gap.reset();
  }
  // An age includes the clock's error bound, so the nearest second is the time of the sample.
  const auto silence_s =
      world_.time_s - static_cast<IncidentTimeS>((person.last_heard_ms + 500) / 1000);
  if (silence_s > visibility.longest_silence.duration_s) {
    visibility.longest_silence = {radio, silence_s, world_.time_s};
    if (person.gap) {
      visibility.longest_silence.cause = person.gap->get_main_diagnosis().cause;
    }
  }
}

void CommandPostTracker::update_islands() {
  RadioSet running(get_word_count(world_.get_radio_count()));
  for (RadioId radio = 0; radio < world_.get_radio_count(); ++radio) {
    if (world_.statuses[radio].is_executing()) {
      set_bit(running, radio);
    }
  }
  const BitMatrix& links = world_.connectivity.get_links();
  LinkSearch search(links, running, world_.get_radio_count());
  search.search_from(command_post_);
  std::uint32_t person_count = 0;
  for (std::size_t radio = 0; radio < people_.size(); ++radio) {
    person_count += test_bit(running, radio) && !test_bit(search.get_reached(), radio) ? 1 : 0;
  }
  if (person_count > tally_.islands.person_count) {
    tally_.islands = {
        world_.time_s, person_count,
        list_islands(links, running, world_.positions, command_post_, people_.size())};
  }
}

}  // namespace ridgeline
