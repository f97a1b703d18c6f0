#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Reads the `[command]` table into `scenario.command`. Throws `InputError`.
void read_command_model(TableReader& root, Scenario& scenario);
/// Reads the `[[order]]` tables. Requires the command model, the roster and the zones. Throws
/// `InputError`.
void read_orders(TableReader& root, Scenario& scenario);

/// Returns the addressees of an order to a division, a crew or a list of radios.
std::vector<RadioId> list_roster_addressees(const Scenario& scenario, const OrderEvent& order);

/// Return the tables, or an empty string.
std::string format_command_model(const CommandModel& command);
std::string format_orders(const std::vector<OrderEvent>& orders);

}  // namespace ridgeline
