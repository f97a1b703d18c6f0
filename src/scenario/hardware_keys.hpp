#pragma once

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

/// The keys that tie a scenario to a radio and a band. Each function throws `InputError`.
namespace ridgeline {

/// Returns the defaults that `radio.profile` and `radio.region` select.
Scenario read_hardware_defaults(TableReader& root);
/// Checks the modulation, and derives LoRa's bit rate and overhead. Call it after reading the
/// numbers of `radio_table`.
void resolve_modulation(TableReader& radio_table, Scenario& scenario);
/// Call it after reading all parameter tables.
void check_region_rules(TableReader& root, const Scenario& scenario);

}  // namespace ridgeline
