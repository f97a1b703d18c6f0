#include "fuzz/random_scenario.hpp"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>
#include <tuple>

#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

constexpr std::uint64_t seed_count = 150;

TEST(RandomScenarioTest, SeedDeterminesTheScenario) {
  EXPECT_EQ(*draw_scenario(5).tracks, *draw_scenario(5).tracks);
  EXPECT_EQ(draw_scenario(5).faults, draw_scenario(5).faults);
  EXPECT_NE(*draw_scenario(5).tracks, *draw_scenario(6).tracks);
}

TEST(RandomScenarioTest, FaultsOfEveryKindEndBeforeTheRecoveryPhase) {
  std::set<FaultKind> kinds;
  std::set<CrashStorage> storages;
  std::vector<std::uint64_t> seeds(seed_count + 20);
  std::iota(seeds.begin(), seeds.begin() + seed_count, 1);
  std::iota(seeds.begin() + seed_count, seeds.end(), first_hardware_seed);
  for (const std::uint64_t seed : seeds) {
    const Scenario scenario = draw_scenario(seed);
    for (const Fault& fault : scenario.faults) {
      kinds.insert(fault.kind);
      storages.insert(fault.storage);
      EXPECT_GT(fault.duration_s, 0);
      EXPECT_TRUE(fault.kind == FaultKind::emergency ||
                  fault.at_s + fault.duration_s <= scenario.duration_s - recovery_phase_s)
          << "seed=" << seed;
    }
  }
  EXPECT_EQ(kinds.size(), fault_kind_names.size());
  EXPECT_EQ(storages.size(), crash_storage_names.size());
}

/// Adds the names of the limits that segments of `track` reach.
void find_reached_limits(const Track& track, const MotionLimits& limits,
                         std::set<std::string>& reached) {
  const auto is_near = [](double first, double second) { return std::abs(first - second) < 1e-6; };
  Vector2 previous_mps;
  for (std::size_t index = 1; index < track.get_row_count(); ++index) {
    const double duration_s = track.get_row(index).time_s - track.get_row(index - 1).time_s;
    const Vector2 velocity_mps =
        (track.get_row(index).position_m - track.get_row(index - 1).position_m) / duration_s;
    const double speed_mps = get_length(velocity_mps);
    if (is_near(speed_mps, limits.foot_speed_mps)) {
      reached.insert("foot speed");
    }
    if (is_near(get_length(velocity_mps - previous_mps), 2 * limits.vehicle_speed_mps)) {
      reached.insert("reversal at vehicle speed");
    }
    if (duration_s < 1 && is_near(speed_mps - get_length(previous_mps),
                                  limits.vehicle_acceleration_mps2 * duration_s)) {
      reached.insert("acceleration in a sub-second segment");
    }
    previous_mps = velocity_mps;
  }
}

TEST(RandomScenarioTest, TracksKeepAndReachTheMotionLimits) {
  std::set<std::string> reached;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    EXPECT_NO_THROW(validate_tracks(*scenario.tracks, scenario.motion)) << "seed=" << seed;
    find_reached_limits(scenario.tracks->front(), scenario.motion, reached);
  }
  EXPECT_EQ(reached, (std::set<std::string>{"acceleration in a sub-second segment", "foot speed",
                                            "reversal at vehicle speed"}));
}

TEST(RandomScenarioTest, StandardSeedsKeepTheirScenarios) {
  const auto describe_seed = [](std::uint64_t seed) {
    const Scenario scenario = draw_scenario(seed);
    return std::tuple(scenario.get_radio_count(), scenario.duration_s, scenario.faults.size());
  };
  EXPECT_EQ(describe_seed(131'679), std::tuple(84U, 1080, 18U));
  EXPECT_EQ(describe_seed(135'527), std::tuple(251U, 600, 13U));
}

TEST(RandomScenarioTest, HardwareSeedsDrawEffectsThatAWrittenScenarioReproduces) {
  const auto list_effects = [](const Scenario& scenario) {
    const ChannelParameters& channel = scenario.channel;
    return std::vector<double>{channel.bit_error_rate,     channel.mid_frame_fades ? 1.0 : 0.0,
                               channel.carrier_miss,       channel.carrier_margin_db,
                               channel.tx_power_spread_db, channel.sensitivity_spread_db,
                               channel.noise_rise_db,      1 - scenario.budget.hourly_airtime};
  };
  EXPECT_EQ(list_effects(draw_scenario(first_hardware_seed - 1)), std::vector<double>(8));
  const TemporaryDirectory directory;
  std::vector<double> sums(8);
  for (std::uint64_t seed = first_hardware_seed; seed < first_hardware_seed + 12; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path()));
    EXPECT_EQ(copy.faults, scenario.faults) << "seed=" << seed;
    EXPECT_EQ(list_effects(copy), list_effects(scenario)) << "seed=" << seed;
    std::ranges::transform(sums, list_effects(scenario), sums.begin(), std::plus<>());
  }
  EXPECT_GT(std::ranges::min(sums), 0);
}

TEST(RandomScenarioTest, LargeSeedsHaveHundredsOfRadiosOverSeveralRanges) {
  std::uint32_t largest_count = 0;
  int terrain_count = 0;
  for (std::uint64_t seed = first_large_seed; seed < first_large_seed + 12; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    EXPECT_GE(scenario.get_radio_count(), 200);
    EXPECT_LE(scenario.get_radio_count(), 1000);
    const auto [low_m, high_m] = get_track_bounds(*scenario.tracks);
    EXPECT_GT(high_m.east - low_m.east, 2.5 * scenario.channel.range_m) << "seed=" << seed;
    largest_count = std::max(largest_count, scenario.get_radio_count());
    terrain_count += scenario.terrain.grid != nullptr ? 1 : 0;
  }
  EXPECT_GT(largest_count, 400);
  EXPECT_GT(terrain_count, 0);
}

TEST(RandomScenarioTest, WideDistributionHasLargeRostersTerrainLowBatteriesAndSlowStorage) {
  std::map<std::string, int> counts;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const Scenario scenario = draw_scenario(seed, ScenarioDistribution::wide);
    counts["over 200 radios"] += scenario.get_radio_count() > 200 ? 1 : 0;
    counts["over 1,000 radios"] += scenario.get_radio_count() > 1000 ? 1 : 0;
    counts["terrain"] += scenario.terrain.grid ? 1 : 0;
    counts["low battery"] += scenario.budget.initial_charge < scenario.budget.reserve ? 1 : 0;
    counts["slow storage"] += scenario.storage.sync_ms > 100 ? 1 : 0;
  }
  EXPECT_GE(counts["over 200 radios"], 14);
  for (const auto& [name, count] : counts) {
    EXPECT_GT(count, 0) << name;
  }
}

}  // namespace
}  // namespace ridgeline
