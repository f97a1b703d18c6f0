#include "scoring/world.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::int64_t settling_us = settling_s * microseconds_per_second;

ExpectedEntry build_expected_entry(const World& world, RadioId subject,
                                   const std::optional<LoggedReport>& report) {
  if (!report || report->confirmed_time_s > world.time_s || report->fix.time_s > world.time_s) {
    return {};
  }
  const Position estimate = world.setup.predictor(report->fix, world.time_s);
  return {report->fix.time_s,
          report->fix.position,
          estimate,
          world.time_s,
          report->confirmed_time_s,
          get_error_cm(estimate, world.positions[subject])};
}

void update_lasting_neighbors(World& world) {
  constexpr IncidentTimeS min_link_s = 60;
  const IncidentTimeS since_s = world.time_s - min_link_s;
  RadioSet timed(get_word_count(world.setup.radio_count));
  for (RadioId radio = 0; radio < world.get_radio_count(); ++radio) {
    const TrueRadioState& status = world.statuses[radio];
    if (status.is_active_since(since_s * microseconds_per_second) &&
        status.first_sample_s.value_or(world.time_s) <= since_s) {
      set_bit(timed, radio);
    }
  }
  visit_set_bits(timed, [&](std::size_t radio) {
    // Only a restart makes the checks ask for a radio's neighbors.
    if (world.statuses[radio].boot_us == 0) {
      return;
    }
    const RadioSet linked =
        world.connectivity.get_constant_neighbors(static_cast<RadioId>(radio), min_link_s + 1);
    for (std::size_t word = 0; word < linked.size(); ++word) {
      world.lasting_neighbors[radio][word] |= linked[word] & timed[word];
    }
  });
}

}  // namespace

std::uint32_t get_error_cm(Position estimate, TruePosition truth) {
  const double east_cm = estimate.east_cm - truth.east_m * 100;
  const double north_cm = estimate.north_cm - truth.north_m * 100;
  return static_cast<std::uint32_t>(std::ceil(std::sqrt(east_cm * east_cm + north_cm * north_cm)));
}

World::World(ScoringSetup scoring_setup)
    : setup(std::move(scoring_setup)),
      statuses(setup.radio_count),
      logs(setup.radio_count),
      newest_reports(setup.radio_count),
      connectivity(setup.radio_count),
      lasting_neighbors(setup.radio_count, RadioSet(get_word_count(setup.radio_count))),
      expected_entries(setup.radio_count) {}

void World::apply_event(std::int64_t event_time_us, RadioId radio, RadioEvent event) {
  TrueRadioState& status = statuses.at(radio);
  switch (event) {
    case RadioEvent::boot:
      status.is_running = true;
      status.is_paused = false;
      status.boot_us = status.active_since_us = event_time_us;
      status.first_sample_s.reset();
      std::ranges::fill(lasting_neighbors[radio], 0);
      boot_times_us.insert(
          std::upper_bound(boot_times_us.begin(), boot_times_us.end(), event_time_us),
          event_time_us);
      break;
    case RadioEvent::crash:
      status.is_running = false;
      break;
    case RadioEvent::pause:
    case RadioEvent::resume:
      status.is_paused = event == RadioEvent::pause;
      status.active_since_us = event_time_us;
      break;
    case RadioEvent::gnss_outage_begin:
    case RadioEvent::gnss_outage_end:
      status.is_in_outage = event == RadioEvent::gnss_outage_begin;
      status.active_since_us = event_time_us;
      break;
    case RadioEvent::limit_fault_begin:
    case RadioEvent::limit_fault_end:
      status.has_limit_fault = event == RadioEvent::limit_fault_begin;
      status.limit_fault_end_us = event_time_us;
      break;
    case RadioEvent::emergency_raise:
      status.has_raised_emergency = true;
      break;
    case RadioEvent::battery_change_begin:
    case RadioEvent::battery_change_end:
      status.battery_change_s = static_cast<IncidentTimeS>(event_time_us / microseconds_per_second);
      break;
    case RadioEvent::storage_lost:
    case RadioEvent::partition_heal:
    case RadioEvent::emergency_clear:
      break;
  }
}

Budget World::get_battery_budget(RadioId radio) const {
  Budget budget = setup.get_budget(radio);
  budget.initial_charge = statuses[radio].battery_change_s ? 1 : budget.initial_charge;
  return budget;
}

void World::add_sample(RadioId radio, IncidentTimeS sample_time_s, Position position) {
  logs.at(radio).add_sample(sample_time_s, position);
  TrueRadioState& status = statuses[radio];
  status.last_sample_s = sample_time_s;
  if (!status.first_sample_s && sample_time_s * microseconds_per_second >= status.boot_us) {
    status.first_sample_s = sample_time_s;
  }
}

std::optional<std::string> World::add_report(RadioId radio, const LoggedReport& report) {
  auto error = logs.at(radio).add_report(report);
  newest_reports[radio] = logs[radio].find_newest_reports();
  return error;
}

void World::begin_second(GroundTruth truth) {
  time_s = truth.time_s;
  positions.assign(truth.positions.begin(), truth.positions.end());
  is_aboard.assign(truth.is_aboard.begin(), truth.is_aboard.end());
  RadioSet settled(get_word_count(setup.radio_count));
  for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
    if (is_settled(radio)) {
      set_bit(settled, radio);
    }
    const auto& [newest, previous] = newest_reports[radio];
    expected_entries[radio] = {build_expected_entry(*this, radio, newest),
                               build_expected_entry(*this, radio, previous)};
  }
  connectivity.add_second(std::move(truth.links), std::move(settled),
                          std::move(truth.one_way_links), truth.run_parts);
  update_lasting_neighbors(*this);
}

bool World::is_settled(RadioId radio) const {
  return statuses[radio].is_active_since(get_time_us() - settling_us);
}

bool World::is_rebuild_due(RadioId observer) const {
  constexpr std::ptrdiff_t max_simultaneous_boot_count = 100;
  constexpr std::int64_t simultaneity_us = microseconds_per_second;
  const std::int64_t boot_us = statuses[observer].boot_us;
  const std::ptrdiff_t boot_count =
      std::upper_bound(boot_times_us.begin(), boot_times_us.end(), boot_us + simultaneity_us) -
      std::lower_bound(boot_times_us.begin(), boot_times_us.end(), boot_us - simultaneity_us);
  const bool is_mass_restart =
      setup.get_person_count() > small_roster_size && boot_count > max_simultaneous_boot_count;
  return get_time_us() - boot_us >= (is_mass_restart ? 300 : 120) * microseconds_per_second;
}

std::vector<RadioId> World::get_connected_neighbors(RadioId observer) const {
  const std::int64_t since_us = std::max(statuses[observer].boot_us, get_time_us() - settling_us);
  const std::int64_t elapsed_us = std::max<std::int64_t>(0, get_time_us() - since_us);
  const auto second_count = static_cast<std::size_t>(elapsed_us / microseconds_per_second) + 1;
  std::vector<RadioId> neighbors;
  const RadioSet linked = connectivity.get_constant_neighbors(observer, second_count);
  for (RadioId radio = 0; radio < get_radio_count(); ++radio) {
    if (radio != observer &&
        (test_bit(lasting_neighbors[observer], radio) ||
         (test_bit(linked, radio) && statuses[radio].is_active_since(since_us)))) {
      neighbors.push_back(radio);
    }
  }
  return neighbors;
}

}  // namespace ridgeline
