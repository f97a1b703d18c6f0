#include "fault_plan.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/platform/hash.hpp"

namespace ridgeline::time_table {
namespace {

constexpr int emergency_count = 10;
/// The fraction spreads the raises over the second, and the whole part over the round.
constexpr double emergency_interval_s = 7.1;
constexpr std::size_t radios_per_restart = 20;
/// Long enough for every entry of an absent radio to be stale.
constexpr double outage_s = 90;

}  // namespace

std::vector<PlannedEpisode> plan_faults(Scenario& scenario) {
  const std::vector<RadioId> radios = list_radios(scenario);
  const double first_fix_s = std::ceil(scenario.gnss_error.first_fix_s);
  std::vector<PlannedEpisode> plan{{cold_start, first_fix_s, radios, radios}};
  scenario.faults.clear();
  const auto add_fault = [&](FaultKind kind, double at_s, std::vector<RadioId> selection) {
    Fault& fault = scenario.faults.emplace_back();
    fault.at_s = at_s;
    fault.duration_s = outage_s;
    fault.kind = kind;
    std::ranges::sort(selection);
    fault.radios = std::move(selection);
  };

  std::vector<RadioId> shuffled = radios;
  std::ranges::sort(shuffled, {},
                    [&](RadioId radio) { return core::mix_bits(scenario.seed << 16U | radio); });
  double time_s = first_fix_s + episode_timeout_s;
  for (std::size_t index = 0; index < std::min<std::size_t>(emergency_count, radios.size());
       ++index) {
    const double raise_s = time_s + 0.05 + static_cast<double>(index) * emergency_interval_s;
    add_fault(FaultKind::emergency, raise_s, {shuffled[index]});
    plan.push_back({emergency, raise_s, radios, {shuffled[index]}});
  }

  time_s += episode_timeout_s;
  const auto restarted_end = shuffled.rbegin() + 1 + (radios.size() - 1) / radios_per_restart;
  const std::vector<RadioId> restarted(shuffled.rbegin(), restarted_end);
  add_fault(FaultKind::crash, time_s, restarted);
  time_s += outage_s + first_fix_s;
  plan.push_back({restart, time_s, restarted, radios});
  plan.push_back({rejoin, time_s, {restarted_end, shuffled.rend()}, restarted});

  time_s += episode_timeout_s;
  std::ranges::sort(shuffled, {}, [&](RadioId radio) {
    return scenario.get_track_state(radio, time_s).position_m.east;
  });
  shuffled.resize(radios.size() / 2);
  add_fault(FaultKind::partition, time_s, shuffled);
  time_s += outage_s;
  plan.push_back({merge, time_s, radios, radios});
  scenario.duration_s = static_cast<IncidentTimeS>(time_s) + episode_timeout_s;
  return plan;
}

}  // namespace ridgeline::time_table
