#include "scenario/capacity.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Returns a scenario with half of the radios at each end of a line.
Scenario make_line(std::size_t radio_count, double length_m) {
  Tracks tracks;
  for (std::size_t index = 0; index < radio_count; ++index) {
    tracks.emplace_back().append_row({.position_m = {index % 2 == 0 ? 0 : length_m, 0}});
  }
  Scenario scenario;
  scenario.duration_s = 600;
  scenario.tracks = std::make_shared<Tracks>(std::move(tracks));
  scenario.roster.resize(radio_count);
  return scenario;
}

TEST(CapacityTest, WarningDependsOnTheLengthOfTheFire) {
  EXPECT_THAT(list_capacity_warnings(make_line(3000, 10'000)), IsEmpty());
  EXPECT_THAT(list_capacity_warnings(make_line(2000, 40'000)), IsEmpty());
  EXPECT_THAT(list_capacity_warnings(make_line(3000, 40'000)),
              ElementsAre(HasSubstr("3000 radios run over 40 km")));
  EXPECT_THAT(list_capacity_warnings(make_line(6000, 100)), ElementsAre(HasSubstr("stale")));
}

TEST(CapacityTest, AbsentRadiosDoNotCount) {
  Scenario scenario = make_line(6000, 10'000);
  for (std::size_t index = 0; index < 2000; ++index) {
    scenario.roster[index].duty = Duty::spare;
  }
  scenario.faults.emplace_back().selection_count = 1000;
  EXPECT_THAT(list_capacity_warnings(scenario), IsEmpty());
  scenario.faults[0].duration_s = 60;
  EXPECT_THAT(list_capacity_warnings(scenario), ElementsAre(HasSubstr("4000 radios")));
}

TEST(CapacityTest, LimitGrowsWithTheBitRate) {
  RadioParameters radio;
  EXPECT_NO_THROW(check_channel_capacity(radio, 3000));
  EXPECT_THROW(check_channel_capacity(radio, 6000), InputError);
  radio.bitrate_bps *= 2;
  EXPECT_NO_THROW(check_channel_capacity(radio, 6000));
}

}  // namespace
}  // namespace ridgeline
