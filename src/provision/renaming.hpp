#pragma once

#include <span>
#include <string>
#include <vector>

#include "provision/incident_record.hpp"
#include "scenario/incident/crew_table.hpp"

namespace ridgeline {

/// The old and the new name of a crew, a repeater or a person. A person's old name may be one such
/// as `Alpha #3`.
using Renaming = std::pair<std::string, std::string>;

/// Makes the numbers under each old name match the new name, wherever `crews` and `repeaters` list
/// that instead of the old one. Throws `InputError` for a renaming that applies nowhere.
void apply_renamings(std::vector<Assignment>& assignments, std::span<const Renaming> renamings,
                     std::span<const Crew> crews, std::span<const Repeater> repeaters);

}  // namespace ridgeline
