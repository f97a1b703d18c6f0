#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"

/// How many running radios one channel carries. journal/six-thousand-radios.md has the runs.
namespace ridgeline {

/// Throws `InputError` if no measured fire keeps the maps of `running_count` radios live.
void check_channel_capacity(const RadioParameters& radio, std::size_t running_count);

/// Returns a warning if more radios run than were measured to stay live on a fire of this length.
std::vector<std::string> list_capacity_warnings(const Scenario& scenario);

}  // namespace ridgeline
