#pragma once

#include <span>
#include <string>

#include "plan/confirmation.hpp"

namespace ridgeline {

/// Returns the terminal summary of the sites and divisions. It ends with a newline.
std::string format_plan_summary(const Plan& plan, const PlanSettings& settings);
/// Returns the terminal summary of the simulations. It ends with a newline.
std::string format_confirmation_summary(const Plan& plan, std::span<const ConfirmationRun> runs);

}  // namespace ridgeline
