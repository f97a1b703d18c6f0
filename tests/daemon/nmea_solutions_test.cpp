#include "daemon/nmea_solutions.hpp"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr GeodeticPosition position{39.5, -121};

std::string format_gga(int second, int satellite_count, std::string_view talker = "GP",
                       std::string_view latitude = "3930.0") {
  return fmt::format("${}GGA,0000{:02}.00,{},N,12100.0,W,1,{:02},0.9,500.0,M,,M,,*00", talker,
                     second, latitude, satellite_count);
}

std::string format_gsa(std::string_view mode, int satellite_count, int system_id = 1) {
  std::string numbers;
  for (int number = 1; number <= 12; ++number) {
    numbers += number <= satellite_count ? fmt::format("{:02},", number) : ",";
  }
  return fmt::format("$GNGSA,{},{}1.8,1.4,1.0,{}*00", mode, numbers, system_id);
}

NmeaSolutions::Status find_status(const std::vector<std::string>& lines,
                                  std::int64_t unix_time_us = 0) {
  NmeaSolutions solutions;
  for (const std::string& line : lines) {
    solutions.add_sentence(line);
  }
  return solutions.find_status(position, unix_time_us);
}

TEST(NmeaSolutionsTest, DetectsATwoDimensionalFix) {
  for (const std::vector<std::string>& lines : std::vector<std::vector<std::string>>{
           {format_gga(0, 3)},
           {format_gga(0, 4), format_gsa("A,2", 4)},
           {format_gga(0, 8), format_gsa("M,2", 8)},
           {format_gga(0, 3), format_gsa("A,2", 3), format_gsa("A,2", 3)},
           // gpsd reports before the epoch's GSA.
           {format_gga(0, 8), format_gsa("A,3", 8), format_gga(1, 3)},
           {format_gga(0, 5), format_gsa("A,2", 4), format_gga(1, 4), format_gga(2, 4)},
           // The receiver has stated mode 3, so its mode 2 holds with any number of satellites.
           {format_gga(0, 8), format_gsa("A,3", 8), format_gga(1, 5), format_gsa("A,2", 5)},
           // The talker changes.
           {format_gga(0, 8, "GN"), format_gga(1, 3)},
           // Another receiver has a 3D fix.
           {format_gga(0, 3), format_gga(0, 8, "GP", "3930.02"), format_gsa("A,3", 8)}}) {
    EXPECT_TRUE(find_status(lines).is_two_dimensional) << testing::PrintToString(lines);
  }
}

TEST(NmeaSolutionsTest, AcceptsTheHabitsOfWorkingReceivers) {
  for (const std::vector<std::string>& lines : std::vector<std::vector<std::string>>{
           {"$GPRMC,000000,A,3930.0,N,12100.0,W,0,0,140824,,,A"},
           {format_gga(0, 4)},
           {format_gga(0, 7), format_gsa("A,2", 7)},
           {format_gga(0, 9), format_gga(0, 2, "GL")},
           {format_gga(0, 2), format_gsa("A,3", 0)},
           {format_gga(0, 4), format_gsa("A,3", 4), format_gsa("A,1", 0, 3)},
           {format_gga(0, 3), format_gsa("A,2", 3), format_gsa("A,2", 3, 3)},
           {format_gga(0, 3), "$GNGNS,000000.00,3930.0,N,12100.0,W,AAN,09", format_gga(1, 3)},
           {format_gga(0, 3), format_gsa("A,2", 3), format_gga(1, 4), format_gsa("A,3", 4)},
           // Another receiver has a 2D fix.
           {format_gga(0, 3, "GP", "3930.02"), format_gsa("A,2", 3)}}) {
    EXPECT_FALSE(find_status(lines).is_two_dimensional) << testing::PrintToString(lines);
  }
}

TEST(NmeaSolutionsTest, CountsTheSatellitesOfAllConstellations) {
  EXPECT_EQ(find_status(
                {format_gga(0, 2), format_gsa("A,3", 2), format_gsa("A,3", 4, 3), format_gga(1, 2)})
                .used_satellite_count,
            6);
}

TEST(NmeaSolutionsTest, APositionIsOutdatedAtThePacketOfALaterEpoch) {
  constexpr std::int64_t unix_time_us = 1'723'593'601'000'000;  // 00:00:01
  EXPECT_TRUE(find_status({format_gga(0, 8), "b5620120"}, unix_time_us).is_outdated);
  EXPECT_FALSE(find_status({format_gga(1, 8), "b5620120"}, unix_time_us).is_outdated);
  EXPECT_FALSE(
      find_status({format_gga(0, 8), "b5620120", format_gga(1, 8)}, unix_time_us).is_outdated);
}

TEST(NmeaSolutionsTest, APositionHasAnAgeOnlyIfASentenceCausedTheReport) {
  EXPECT_EQ(find_status({format_gga(0, 8), "$GPZDA,000009.00"}, 9'000'000).age_us, 9'000'000);
  EXPECT_EQ(find_status({format_gga(0, 8), "a0a2005b29"}, 9'000'000).age_us, 0);
  EXPECT_EQ(find_status({format_gga(9, 8)}, 9'000'000).age_us, 0);
}

TEST(NmeaSolutionsTest, GsaIsPendingUntilModeThreeOrThePreviousEpochsSentenceCount) {
  std::vector lines = {format_gga(0, 4), format_gsa("A,3", 4), format_gsa("A,3", 0, 3)};
  EXPECT_FALSE(find_status(lines).is_gsa_pending);
  lines.push_back(format_gga(1, 4));
  EXPECT_TRUE(find_status(lines).is_gsa_pending);
  lines.push_back(format_gsa("A,3", 4));
  EXPECT_FALSE(find_status(lines).is_gsa_pending);
  lines.back() = format_gsa("A,2", 4);
  EXPECT_TRUE(find_status(lines).is_gsa_pending);
  lines.push_back(format_gsa("A,2", 0, 3));
  EXPECT_FALSE(find_status(lines).is_gsa_pending);
  EXPECT_TRUE(find_status(lines).is_two_dimensional);
  EXPECT_FALSE(find_status({format_gga(0, 4), format_gga(1, 4)}).is_gsa_pending);
}

void expect_missed_two_dimensional_fix(const std::vector<std::string>& lines) {
  const bool is_two_dimensional = find_status(lines).is_two_dimensional;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_two_dimensional), "is_two_dimensional");
}

TEST(ExpectedFailureNmeaTest, DetectsATwoDimensionalFixWithFiveSatellitesBeforeAnyModeThree) {
  expect_missed_two_dimensional_fix({format_gga(0, 5), format_gsa("A,2", 5)});
}

TEST(ExpectedFailureNmeaTest, AcceptsAReceiverThatStatesModeTwoForAllFixesButOne) {
  const bool is_two_dimensional =
      find_status({format_gga(0, 8), format_gsa("A,2", 8), format_gga(1, 8), format_gsa("A,3", 8),
                   format_gga(2, 8), format_gsa("A,2", 8)})
          .is_two_dimensional;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_two_dimensional), "is_two_dimensional");
}

TEST(ExpectedFailureNmeaTest, DetectsATwoDimensionalFixInAnEpochWithoutGsa) {
  expect_missed_two_dimensional_fix(
      {format_gga(0, 4), format_gsa("A,3", 4), format_gga(1, 4), format_gga(2, 4)});
}

}  // namespace
}  // namespace ridgeline
