#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

struct Division {
  std::string name;
  std::vector<RadioId> members;
};

/// Groups all people except the command post by the roster's `division`, in order of the names.
/// Those without one form the division `Unassigned`.
std::vector<Division> list_divisions(const Scenario& scenario);

}  // namespace ridgeline
