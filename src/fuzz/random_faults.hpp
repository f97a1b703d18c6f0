#pragma once

#include <cstdint>
#include <vector>

#include "scenario/fault.hpp"
#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Draws overlapping faults, without those of `append_hardware_faults`. All end by `end_s`, except
/// some emergency flags.
std::vector<Fault> draw_faults(RandomGenerator random, std::uint32_t radio_count, double end_s);

/// Appends emergency flags that are raised or cleared just after the start, or near one of the
/// crashes in `faults`, and restarts of their subjects just after a request.
void append_flag_faults(RandomGenerator random, std::uint32_t radio_count, double end_s,
                        std::vector<Fault>& faults);

/// Appends times in which a device runs with another radio's number. The shortest ones leave a
/// single report with two codewords. All end by `end_s`.
void append_duplicate_faults(RandomGenerator random, std::uint32_t radio_count, double end_s,
                             std::vector<Fault>& faults);

/// Appends deaf receivers, stuck transmitters, foreign carriers, second incidents and flights.
/// All end by `end_s`.
void append_hardware_faults(RandomGenerator random, double end_s, Scenario& scenario);

}  // namespace ridgeline
