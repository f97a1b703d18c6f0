#include "fuzz/random_scenario.hpp"

#include <algorithm>
#include <memory>

#include "fuzz/random_choices.hpp"
#include "fuzz/random_faults.hpp"
#include "fuzz/random_orders.hpp"
#include "fuzz/random_tracks.hpp"
#include "scenario/generator/ridges.hpp"

namespace ridgeline {
namespace {

/// A run costs the square of the roster size, so most rosters are small.
std::uint32_t draw_radio_count(RandomGenerator& random) {
  const double quantile = random.draw_uniform();
  if (quantile < 0.5) {
    return draw_count(random, 2, 12);
  }
  if (quantile < 0.88) {
    return draw_count(random, 13, 60);
  }
  return quantile < 0.98 ? draw_count(random, 61, 200) : draw_count(random, 201, 400);
}

std::uint32_t draw_wide_radio_count(RandomGenerator& random) {
  const double quantile = random.draw_uniform();
  if (quantile < 0.5) {
    return quantile < 0.3 ? draw_count(random, 2, 60) : draw_count(random, 61, 200);
  }
  if (quantile < 0.8) {
    return draw_count(random, 201, 400);
  }
  return quantile < 0.93 ? draw_count(random, 401, 1000)
                         : draw_count(random, 1001, max_drawn_radio_count);
}

std::uint32_t draw_large_radio_count(RandomGenerator& random) {
  return draw_chance(random, 0.7) ? draw_count(random, 200, 400) : draw_count(random, 401, 1000);
}

ChannelParameters draw_channel(RandomGenerator& random) {
  return {.range_m = draw_choice(random, {600.0, 1500.0, 2500.0, 2500.0, 4000.0}),
          .path_loss_exponent = draw_choice(random, {2.5, 3.0, 3.5, 3.5, 4.5}),
          .shadowing_db = draw_choice(random, {0.0, 2.0, 4.0, 4.0, 8.0}),
          .shadowing_distance_m = draw_choice(random, {20.0, 100.0, 100.0, 500.0}),
          .capture_db = draw_choice(random, {6.0, 10.0, 10.0, 14.0}),
          .loss = draw_choice(random, {0.0, 0.05, 0.15, 0.15, 0.15, 0.25, 0.3, 0.5}),
          .loss_burst_s = draw_choice(random, {0.01, 0.2, 0.2, 1.0, 2.0}),
          .corruption = draw_choice(random, {0.0, 0.01, 0.01, 0.5})};
}

/// A large `error_sigma_m` keeps the error at its bound, and a short correlation makes it jump.
void draw_gnss(RandomGenerator& random, Scenario& scenario) {
  scenario.gnss.accuracy_m = draw_choice(random, {1.0, 5.0, 5.0, 15.0});
  scenario.gnss.velocity_accuracy_mps = draw_choice(random, {0.0, 0.5, 2.0});
  scenario.gnss.time_error_us = draw_choice(random, {1.0, 50.0, 200.0});
  scenario.gnss.drift_ppm = draw_choice(random, {2.0, 20.0, 50.0});
  scenario.gnss_error.error_sigma_m = draw_choice(random, {0.0, 1.5, 20.0});
  scenario.gnss_error.error_correlation_s = draw_choice(random, {0.5, 10.0, 60.0});
  scenario.gnss_error.first_fix_s = draw_choice(random, {0.0, 5.0, 30.0});
}

MotionLimits draw_motion(RandomGenerator& random) {
  return {.foot_speed_mps = draw_choice(random, {2.0, 5.0, 7.5}),
          .vehicle_speed_mps = draw_choice(random, {15.0, 35.0, 50.0}),
          .vehicle_acceleration_mps2 = draw_choice(random, {1.0, 3.0, 8.0}),
          .boarding_s = draw_choice(random, {0.0, 0.0, 7.5, 20.0, 45.0})};
}

Terrain draw_terrain(RandomGenerator& random, const Tracks& tracks) {
  constexpr double margin_m = 1000;
  const auto [low_m, high_m] = get_track_bounds(tracks).expand(margin_m);
  ElevationGrid grid =
      generate_ridges({.seed = static_cast<std::uint32_t>(random.draw_bits()),
                       .size_m = std::max(high_m.east - low_m.east, high_m.north - low_m.north),
                       .relief_m = draw_choice(random, {30.0, 100.0, 280.0, 600.0}),
                       .ridge_spacing_m = draw_choice(random, {1200.0, 2400.0, 5000.0})});
  // Whole meters survive the written grid exactly, so a failing seed's scenario reproduces it.
  const Vector2 center_m = (low_m + high_m) / 2;
  grid.southwest_m =
      grid.southwest_m + Vector2{std::round(center_m.east), std::round(center_m.north)};
  return {.grid = std::make_shared<ElevationGrid>(std::move(grid)),
          .model = draw_chance(random, 0.25) ? TerrainModel::pessimistic
                                             : TerrainModel::delta_bullington};
}

void draw_hardware_effects(RandomGenerator random, Scenario& scenario) {
  ChannelParameters& channel = scenario.channel;
  channel.bit_error_rate = draw_choice(random, {0.0, 0.0001, 0.001, 0.001});
  channel.mid_frame_fades = draw_chance(random, 0.75);
  channel.carrier_miss = draw_choice(random, {0.0, 0.05, 0.05, 0.3, 1.0});
  channel.carrier_margin_db = draw_choice(random, {0.0, 0.0, 3.0, 10.0});
  channel.tx_power_spread_db = draw_choice(random, {0.0, 2.0, 2.0, 6.0});
  channel.sensitivity_spread_db = draw_choice(random, {0.0, 2.0, 2.0, 6.0});
  channel.noise_rise_db = draw_choice(random, {0.0, 4.0, 4.0, 15.0});
  scenario.budget.hourly_airtime = draw_choice(random, {1.0, 1.0, 1.0, 0.05, 0.025});
}

void draw_wide_conditions(RandomGenerator random, Scenario& scenario) {
  if (draw_chance(random, 0.3)) {
    // The `energy` promise allows a use of 3% in the longest run, so no battery has to run out.
    scenario.budget.initial_charge = draw_choice(random, {0.04, 0.1, 0.2, 0.5, 0.8, 0.98});
  }
  if (draw_chance(random, 0.3)) {
    scenario.storage.sync_ms = draw_choice(random, {20.0, 150.0, 500.0, 1000.0, 5000.0});
  }
  if (draw_chance(random, 0.3)) {
    scenario.terrain = draw_terrain(random, *scenario.tracks);
  }
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, ScenarioDistribution distribution) {
  const bool is_wide = distribution == ScenarioDistribution::wide;
  const RandomGenerator streams(seed, RandomStream::fault_search);
  RandomGenerator random = streams.derive(0);
  const bool is_large = seed >= first_large_seed && seed < first_duplicate_seed;
  const auto draw_small_count = is_wide ? draw_wide_radio_count : draw_radio_count;
  const std::uint32_t radio_count =
      is_large ? draw_large_radio_count(random) : draw_small_count(random);
  const IncidentTimeS fault_phase_s = 60 * draw_choice(random, {3, 5, 7, 10, 10, 15});
  Scenario scenario;
  scenario.seed = seed;
  scenario.duration_s =
      fault_phase_s + (radio_count > 400 ? large_recovery_phase_s : recovery_phase_s);
  if (draw_chance(random, 0.8)) {
    scenario.channel = draw_channel(random);
  }
  if (draw_chance(random, 0.4)) {
    draw_gnss(random, scenario);
  }
  if (draw_chance(random, 0.25)) {
    scenario.motion = draw_motion(random);
  }
  scenario.tracks = std::make_shared<Tracks>(
      (is_large ? draw_multihop_tracks : draw_tracks)(streams.derive(1), scenario, radio_count));
  if (is_large && draw_chance(random, 0.3)) {
    scenario.terrain = draw_terrain(random, *scenario.tracks);
  }
  scenario.roster.resize(radio_count);
  scenario.faults = draw_faults(streams.derive(2), radio_count, fault_phase_s);
  if (seed >= first_flag_seed) {
    append_flag_faults(streams.derive(4), radio_count, fault_phase_s, scenario.faults);
  }
  if (seed >= first_duplicate_seed && seed < first_order_seed) {
    append_duplicate_faults(streams.derive(300), radio_count, fault_phase_s, scenario.faults);
  }
  if (seed >= first_order_seed && seed < first_hardware_seed) {
    append_orders(streams.derive(200), fault_phase_s, scenario);
  }
  if (seed >= first_hardware_seed) {
    draw_hardware_effects(streams.derive(100), scenario);
    append_hardware_faults(streams.derive(101), fault_phase_s, scenario);
  }
  if (is_wide) {
    draw_wide_conditions(streams.derive(3), scenario);
  }
  return scenario;
}

}  // namespace ridgeline
