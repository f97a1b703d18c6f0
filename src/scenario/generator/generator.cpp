#include "scenario/generator/generator.hpp"

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include <array>

#include "scenario/generator/unit_motion.hpp"

namespace ridgeline {
namespace {

struct UnitLabels {
  std::string_view unit;
  std::string_view leader_role;
};
/// Indexed by `UnitKind`.
constexpr std::array<UnitLabels, 4> unit_labels = {{{"Crew", "Crew boss"},
                                                    {"Engine", "Engine boss"},
                                                    {"Supervisor", "Line supervisor"},
                                                    {"Lookout", "Lookout"}}};

RosterEntry make_roster_entry(const Unit& unit, std::size_t member_index) {
  const UnitLabels& labels = unit_labels.at(static_cast<std::size_t>(unit.kind));
  return {unit.member_count == 1 ? unit.name : fmt::format("{} #{}", unit.name, member_index + 1),
          unit.name, std::string(member_index == 0 ? labels.leader_role : "Firefighter"),
          unit.division};
}

}  // namespace

void generate_movement(const GeneratorSettings& settings, Scenario& scenario) {
  RandomGenerator layout_random(scenario.seed, RandomStream::movement);
  std::vector<Unit> units = plan_units(settings, layout_random);
  std::array<std::size_t, unit_labels.size()> unit_counts{};
  for (Unit& unit : units) {
    const auto kind_index = static_cast<std::size_t>(unit.kind);
    unit.name = fmt::format("{} {}", unit_labels.at(kind_index).unit, ++unit_counts.at(kind_index));
  }
  generate_unit_movement(units, settings, layout_random, scenario);
}

std::vector<RadioId> generate_unit_movement(const std::vector<Unit>& units,
                                            const GeneratorSettings& settings,
                                            RandomGenerator& layout_random, Scenario& scenario) {
  const RandomGenerator root_random(scenario.seed, RandomStream::movement);
  std::vector<Tracks> unit_tracks(units.size());
  tbb::parallel_for(std::size_t{0}, units.size(), [&](std::size_t index) {
    unit_tracks[index] = generate_unit_tracks(units[index], settings, scenario.motion,
                                              scenario.duration_s, root_random.derive(index));
  });

  // Radio numbers are random, so that a protocol cannot infer crews or neighbors from them.
  std::vector<std::uint32_t> free_radio_ids = draw_permutation(layout_random, settings.radio_count);
  Tracks tracks(settings.radio_count);
  scenario.roster.assign(settings.radio_count, {});
  std::vector<RadioId> leader_radio_ids;
  for (std::size_t unit_index = 0; unit_index < units.size(); ++unit_index) {
    const Unit& unit = units[unit_index];
    leader_radio_ids.push_back(static_cast<RadioId>(free_radio_ids.back()));
    for (std::size_t member_index = 0; member_index < unit.member_count; ++member_index) {
      tracks[free_radio_ids.back()] = std::move(unit_tracks[unit_index][member_index]);
      scenario.roster[free_radio_ids.back()] = make_roster_entry(unit, member_index);
      free_radio_ids.pop_back();
    }
  }
  scenario.tracks = std::make_shared<Tracks>(std::move(tracks));
  return leader_radio_ids;
}

}  // namespace ridgeline
