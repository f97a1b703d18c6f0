#pragma once

#include <cstdint>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// Seeds from this one draw more emergency requests. Lower seeds keep their scenarios.
inline constexpr std::uint64_t first_flag_seed = 10'000'000;
/// From this seed to the next one, rosters have 200 to 1,000 radios, over several hops.
inline constexpr std::uint64_t first_large_seed = 700'000'000;
/// From this seed to `first_order_seed`, devices also run with the numbers of other radios.
inline constexpr std::uint64_t first_duplicate_seed = 800'000'000;
/// Seeds from this one also draw the effects and the faults of real radios.
inline constexpr std::uint64_t first_hardware_seed = 1'000'000'000;
/// The seeds in this range also draw orders. They precede the hardware seeds.
inline constexpr std::uint64_t first_order_seed = 900'000'000;

/// A drawn scenario has no fault in its last seconds: 120 s until connected pairs are scored
/// again, and then one minute in which recovery is required.
inline constexpr IncidentTimeS recovery_phase_s = 180;
/// The same for more than 400 radios, which may take 300 s to rebuild after a mass restart.
inline constexpr IncidentTimeS large_recovery_phase_s = 360;

inline constexpr std::uint32_t max_drawn_radio_count = 2000;

enum class ScenarioDistribution : std::uint8_t {
  /// Up to 400 radios on level ground, with full batteries and fast storage.
  standard,
  /// Adds rosters up to 2,000, terrain, low batteries and slow storage. Not the default, because a
  /// seed takes far longer; use it for a change to dissemination (journal/fault-search.md).
  wide
};

/// Draws the roster size, physics, movement and faults of one seed. The duration is a whole number
/// of minutes.
Scenario draw_scenario(std::uint64_t seed,
                       ScenarioDistribution distribution = ScenarioDistribution::standard);

}  // namespace ridgeline
