#pragma once

#include <span>

#include "protocol/core.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Throws `InputError` if the Ridgeline core breaks a promise with these values in every topology.
/// `first_fix_s` is the time from a boot to the first GNSS sample, or 0 if it is unknown.
/// `find_configuration_error` must have accepted `provisioning` and `settings`.
void check_feasibility(const Provisioning& provisioning, std::span<const SettingValue> settings,
                       double first_fix_s);

}  // namespace ridgeline
