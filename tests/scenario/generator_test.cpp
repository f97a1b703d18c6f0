#include <tbb/task_arena.h>

#include <algorithm>

#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

Scenario load_built_in(const std::string& name, const std::vector<std::string>& overrides = {}) {
  return load_scenario(std::filesystem::path(SCENARIO_DIRECTORY) / (name + ".toml"), overrides);
}

template <typename Predicate>
std::ptrdiff_t count_radios(const Scenario& scenario, double time_s, Predicate matches) {
  return std::count_if(scenario.tracks->begin(), scenario.tracks->end(),
                       [&](const Track& track) { return matches(track.get_state(time_s)); });
}

bool is_aboard(const TrackState& state) { return state.is_aboard; }

class BuiltInScenario : public testing::TestWithParam<const char*> {};

TEST_P(BuiltInScenario, KeepsTheMotionLimitsAndNamesEveryRadio) {
  const Scenario scenario = load_built_in(GetParam(), {"duration_s=2400"});
  EXPECT_NO_THROW(validate_tracks(*scenario.tracks, scenario.motion));
  for (std::size_t radio_id = 0; radio_id < scenario.get_radio_count(); ++radio_id) {
    EXPECT_EQ((*scenario.tracks)[radio_id].get_row_count(), 2401U);
    EXPECT_FALSE(scenario.roster[radio_id].name.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(All, BuiltInScenario,
                         testing::Values("lumen-ridge", "quick", "camp", "ring", "canyon",
                                         "dispersed", "convoys", "late-joiners", "terrain",
                                         "suite/lookout-chain", "suite/evacuation",
                                         "suite/ridges-a"));

TEST(Generator, KeepsUnusualLimitsInEveryLayout) {
  for (const std::string layout : {"perimeter", "area", "road", "canyon", "chain"}) {
    for (const std::string radio_count : {"1", "27"}) {
      const Scenario scenario = load_built_in(
          "quick", {"generator.layout=" + layout, "generator.radio_count=" + radio_count,
                    "generator.length_m=100", "generator.width_m=100000", "motion.boarding_s=0",
                    "motion.foot_speed_mps=0.5", "motion.vehicle_speed_mps=3", "duration_s=2000"});
      EXPECT_EQ(scenario.get_radio_count(), std::stoul(radio_count));
      EXPECT_NO_THROW(validate_tracks(*scenario.tracks, scenario.motion)) << layout;
    }
  }
}

TEST(Generator, DependsOnTheSeedButNotOnThreadsOrDuration) {
  const Scenario scenario = load_built_in("quick");
  EXPECT_NE(*load_built_in("quick", {"seed=2"}).tracks, *scenario.tracks);
  const Scenario longer =
      tbb::task_arena(1).execute([] { return load_built_in("quick", {"duration_s=900"}); });
  for (std::size_t radio_id = 0; radio_id < scenario.get_radio_count(); ++radio_id) {
    for (std::size_t index = 0; index <= 600; ++index) {
      ASSERT_EQ((*longer.tracks)[radio_id].get_row(index),
                (*scenario.tracks)[radio_id].get_row(index));
    }
  }
}

TEST(Generator, DrivingShareSetsTheRadiosAboard) {
  for (const auto& [share, expected_count] : {std::pair{"0", 0}, {"0.4", 20}, {"1", 50}}) {
    const Scenario scenario =
        load_built_in("quick", {std::string("generator.driving_share=") + share});
    EXPECT_EQ(count_radios(scenario, 0, is_aboard), expected_count);
    EXPECT_EQ(count_radios(scenario, 330, is_aboard), expected_count);
    const auto is_driving = [](const TrackState& state) {
      return get_length(state.velocity_mps) > 5;
    };
    EXPECT_GE(count_radios(scenario, 60, is_driving), expected_count / 3);
  }
}

TEST(Generator, AThirdOfTheRadiosDepartTogether) {
  const Scenario scenario = load_built_in("lumen-ridge", {"duration_s=2000"});
  EXPECT_LT(count_radios(scenario, 1800, is_aboard), 60);
  EXPECT_GT(count_radios(scenario, 1900, is_aboard), 120);
}

TEST(Generator, CampHolds270Radios) {
  const auto is_in_camp = [](const TrackState& state) {
    return get_length(state.position_m - Vector2{0, -2000}) < 250;
  };
  EXPECT_GE(count_radios(load_built_in("camp"), 3600, is_in_camp), 270);
}

TEST(Generator, OnlyTheBridgeJoinsTheCanyonGroups) {
  const Scenario scenario = load_built_in("canyon");
  const auto is_in_gap = [&](const TrackState& state) {
    return std::abs(state.position_m.east) <= scenario.channel.range_m / 2;
  };
  const auto is_east = [](const TrackState& state) { return state.position_m.east > 0; };
  for (int time_s = 0; time_s <= scenario.duration_s; time_s += 10) {
    ASSERT_EQ(count_radios(scenario, time_s, is_in_gap), 1) << "time_s=" << time_s;
  }
  EXPECT_NEAR(count_radios(scenario, 0, is_east), 200, 20);
}

TEST(Generator, EveryRadioBoardsInAnEvacuation) {
  const Scenario scenario = load_built_in("suite/evacuation");
  for (const Track& track : *scenario.tracks) {
    int time_s = 1800;
    while (time_s < 2100 && !track.get_state(time_s).is_aboard) {
      ++time_s;
    }
    EXPECT_LT(time_s, 2100);
  }
}

TEST(Generator, EachLookoutOfTheChainIsTheOnlyRouteToTheCrew) {
  const Scenario scenario = load_built_in("suite/lookout-chain");
  // Radios within this distance of their station cannot reach the station after the next.
  constexpr double max_offset_m = 500;
  for (int time_s = 0; time_s <= scenario.duration_s; time_s += 60) {
    std::vector<std::ptrdiff_t> counts;
    for (int station = -3; station <= 3; ++station) {
      counts.push_back(count_radios(scenario, time_s, [&](const TrackState& state) {
        const double offset_m = get_length(state.position_m - Vector2{1800.0 * station, 0});
        return offset_m < (std::abs(station) == 3 ? max_offset_m : 0.01);
      }));
    }
    ASSERT_THAT(counts, testing::ElementsAre(375, 1, 1, 1, 1, 1, 20)) << "time_s=" << time_s;
  }
}

TEST(Generator, RefusesSettingsBeyondItsLimits) {
  const auto expect_error = [](const std::vector<std::string>& overrides, const std::string& text) {
    EXPECT_THAT([&] { load_built_in("camp", overrides); }, throws_input_error(text));
  };
  expect_error({"generator.radio_count=8193"}, "from 1 to 8192");
  expect_error({"generator.radio_count=8000", "duration_s=600000"}, "radio_count * duration_s");
  expect_error({"generator.layout=star"}, "expected one of perimeter, area, road, canyon, chain");
  expect_error({"generator.lookout_count=2"}, "requires the layout canyon or chain");
  expect_error({"generator.layout=chain", "generator.lookout_count=401"}, "from 0 to 400");
  expect_error({"generator.departure_share=0.5"}, "departure_s: this key is required");
}

}  // namespace
}  // namespace ridgeline
