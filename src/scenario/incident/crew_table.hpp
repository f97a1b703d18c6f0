#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "scenario/incident/locator.hpp"
#include "scenario/roster.hpp"

namespace ridgeline {

enum class CrewMovement : std::uint8_t { crew, engine, supervisor, lookout, camp };

/// One row of the crew table.
struct Crew {
  std::string name;
  /// Empty only for a crew in camp or a lookout. Spelled as in the division's first row.
  std::string division;
  std::uint32_t head_count = 0;
  Vector2 location_m;
  CrewMovement movement = CrewMovement::crew;
  /// These need `CrewColumns::provisioning`.
  Duty duty = Duty::on_shift;
  RadioKind kind = RadioKind::unspecified;
  /// At most `head_count` names.
  std::vector<std::string> members{};
};

/// `provisioning` adds `Status`, `Kind` and `Members`, which a simulation ignores.
enum class CrewColumns : std::uint8_t { simulation, provisioning };

/// Reads the CSV file that docs/incident.md describes. Returns at least one crew, and fewer than
/// `max_radio_count` people. Appends a message to `warnings` for each row that is not a crew, such
/// as a total. Throws `InputError`.
std::vector<Crew> read_crew_table(const std::filesystem::path& path, const Locator& locator,
                                  Vector2 command_post_m, std::vector<std::string>& warnings,
                                  CrewColumns columns = CrewColumns::simulation);

}  // namespace ridgeline
