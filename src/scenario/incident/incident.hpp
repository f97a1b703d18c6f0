#pragma once

#include <vector>

#include "scenario/incident/crew_table.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// The content of the files that an `[incident]` table names, in the incident's plane.
struct Incident {
  /// Points at equal distances.
  std::vector<Vector2> perimeter_m;
  Vector2 command_post_m;
  std::vector<Crew> crews;
  bool confines_movement = true;
  /// The people to whom `provision` gives the command role, besides the command post.
  std::vector<std::string> command_role_names;
};

/// Reads the `[incident]` table. Unless `has_origin`, sets `scenario.origin` to the center of the
/// perimeter. Appends to its `landmarks`, `input_paths` and `warnings`. Throws `InputError`.
Incident read_incident(TableReader& table, bool has_origin, Scenario& scenario,
                       CrewColumns columns = CrewColumns::simulation);
/// Reads only the landmarks. A radio runs without them, so an error becomes a warning.
void read_incident_landmarks(TableReader& table, Scenario& scenario);

/// Loads a scenario with an `[incident]` table for `provision`. Sets `scenario` to its settings,
/// repeaters, zones, landmarks and map grid, without tracks or a roster. Without `[origin]`, it
/// takes `default_origin`, if given. Throws `InputError`.
Incident load_incident(const std::filesystem::path& path, const std::vector<std::string>& overrides,
                       std::optional<GeodeticPosition> default_origin, Scenario& scenario);

}  // namespace ridgeline
