#pragma once

#include "scenario/incident/incident.hpp"

namespace ridgeline {

/// Sets `scenario.tracks`, `scenario.roster` and `scenario.command_post`: one radio per person,
/// who starts at the crew's location, and a stationary one at the command post. Throws `InputError`
/// if the tracks would exceed `max_generated_row_count`.
void generate_incident_movement(const Incident& incident, Scenario& scenario);

}  // namespace ridgeline
