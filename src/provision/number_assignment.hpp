#pragma once

#include <span>
#include <vector>

#include "provision/incident_record.hpp"
#include "scenario/incident/crew_table.hpp"

// Each function keeps the holder of every issued number, and throws `InputError`.

namespace ridgeline {

/// Takes a number out of service for good. `assign_numbers` then gives its holder a spare one, if
/// the table still lists them.
void retire_number(std::vector<Assignment>& assignments, std::size_t radio_id);

/// Issues the lowest spare numbers to new people and the highest to new repeaters, updates the
/// entries of the others, and releases those that are no longer listed.
void assign_numbers(std::vector<Assignment>& assignments, GeodeticPosition command_post,
                    std::span<const Crew> crews, std::span<const Repeater> repeaters);

/// Gives the command role to the command post and to the people with these `names`, and takes it
/// from all others. A radio keeps its index.
void assign_command_roles(std::vector<Assignment>& assignments, std::span<const std::string> names);

}  // namespace ridgeline
