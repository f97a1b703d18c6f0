// Three or four radios in which each path to showing a last known position is taken on its own, and
// the known failures under overload.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>

#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "fuzz/random_scenario.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// The observer loses storage after the subject has died. The holder has the subject's last
/// position, and the fourth radio may have an earlier one.
constexpr RadioId observer = 0;
constexpr RadioId subject = 1;
constexpr RadioId holder = 2;
constexpr RadioId fourth_radio = 3;
/// At these initial charges, the batteries fall below 1% before a boot at 381 s and at 540 s.
constexpr double early_low_charge = 0.0145;
constexpr double late_low_charge = 0.0175;

Fault make_crash(std::vector<RadioId> radios, double at_s, double duration_s,
                 CrashStorage storage = CrashStorage::kept) {
  Fault fault = make_fault(FaultKind::crash, std::move(radios), at_s, duration_s);
  fault.storage = storage;
  return fault;
}

Fault make_partition(RadioId radio, double at_s, double duration_s) {
  return make_fault(FaultKind::partition, {radio}, at_s, duration_s);
}

/// Returns radios in a line. The subject zigzags, so that each report is a new fix, and dies at
/// 180 s.
Scenario make_scenario(std::size_t radio_count, IncidentTimeS duration_s, std::vector<Fault> faults,
                       double spacing_m = 50) {
  Tracks tracks(radio_count);
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    tracks[radio].append_row({0, {static_cast<double>(radio) * spacing_m, 0}, false});
  }
  for (int leg = 1; leg * 20 <= duration_s; ++leg) {
    tracks[subject].append_row({leg * 20.0, {spacing_m + leg % 2 * 50, leg * 20.0}, false});
  }
  Scenario scenario;
  scenario.duration_s = duration_s;
  scenario.tracks = std::make_shared<const Tracks>(std::move(tracks));
  scenario.faults = std::move(faults);
  scenario.faults.push_back(make_crash({subject}, 180, until_end_s));
  return scenario;
}

class StorageLossOrderingTest : public testing::Test {
 protected:
  /// Sets the counts to their totals over seeds 1 to `seed_count`.
  void simulate_seeds(Scenario scenario, std::uint64_t seed_count = 20) {
    for (scenario.seed = 1; scenario.seed <= seed_count; ++scenario.seed) {
      const Report report = simulate_scenario(scenario);
      ordering_count += report.violations.get_count(Check::ordering);
      vanished_count += report.violations.get_count(Check::vanished);
    }
  }
  void expect_newest_position_in_time(const Scenario& scenario) {
    simulate_seeds(scenario);
    EXPECT_EQ(ordering_count, 0);
    EXPECT_EQ(vanished_count, 0);
  }

  std::uint64_t ordering_count = 0;
  std::uint64_t vanished_count = 0;
};

TEST_F(StorageLossOrderingTest, HolderWithANearlyEmptyBatteryAnswers) {
  Scenario scenario = make_scenario(
      3, 670,
      {make_crash({observer}, 185, 194), make_crash({observer}, 380, 160, CrashStorage::old)});
  scenario.budget.initial_charge = late_low_charge;
  expect_newest_position_in_time(scenario);
}

TEST_F(StorageLossOrderingTest, HolderWithANearlyEmptyBatteryCorrectsAnIntermediateTrack) {
  Scenario scenario = make_scenario(
      4, 670,
      {make_crash({observer}, 185, 194), make_crash({observer}, 380, 160, CrashStorage::old),
       make_crash({fourth_radio}, 130, 370)});
  scenario.budget.initial_charge = late_low_charge;
  expect_newest_position_in_time(scenario);
}

TEST_F(StorageLossOrderingTest, ObserverWithANearlyEmptyBatteryQueriesBeforeItsTimeout) {
  Scenario scenario = make_scenario(3, 1020, {make_crash({observer}, 380, 1, CrashStorage::old)});
  scenario.budget.initial_charge = early_low_charge;
  expect_newest_position_in_time(scenario);
}

TEST_F(StorageLossOrderingTest, HolderThatLeavesAfter65SecondsHasBeenQueried) {
  Scenario scenario = make_scenario(3, 510,
                                    {make_crash({observer}, 380, 1, CrashStorage::old),
                                     make_partition(holder, 451, until_end_s)});
  scenario.gnss_error.first_fix_s = 5;
  scenario.budget.initial_charge = early_low_charge;
  expect_newest_position_in_time(scenario);
}

TEST_F(StorageLossOrderingTest, HolderWithASmallAirtimeBudgetAnswers) {
  Scenario scenario = make_scenario(4, 620, {make_crash({observer}, 380, 1, CrashStorage::old)});
  scenario.budget.airtime = 0.002;
  expect_newest_position_in_time(scenario);
}

// The observer is cut off while the subject dies, and compares last known positions meanwhile.
TEST(ScarceAirtimeFinalPositionTest, ArrivesInTimeWithScarceAirtime) {
  Scenario scenario = make_scenario(4, 500, {make_partition(observer, 110, 90)});
  scenario.budget.airtime = 0.005;
  for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) {
    for (const SearchFailure& failure : find_failures(simulate_scenario(scenario))) {
      ADD_FAILURE() << failure.description;
    }
  }
}

TEST_F(StorageLossOrderingTest, QueriesFitTheirSlotsWithOtherRadioTimings) {
  const Scenario scenario =
      make_scenario(3, 510, {make_crash({observer}, 380, 1, CrashStorage::old)});
  std::vector<Scenario> variants(3, scenario);
  variants[0].gnss.time_error_us = 1000;
  variants[1].radio.turnaround_ms = 5;
  variants[2].radio.bitrate_bps = 100'000;
  for (const Scenario& variant : variants) {
    expect_newest_position_in_time(variant);
  }
}

// The link has 3.5 dB of margin.
TEST_F(StorageLossOrderingTest, HolderOnAWeakLinkIsQueried) {
  Scenario scenario =
      make_scenario(3, 510, {make_crash({observer}, 380, 1, CrashStorage::old)}, 990);
  scenario.channel.shadowing_db = 0;
  scenario.budget.initial_charge = early_low_charge;
  expect_newest_position_in_time(scenario);
}

// The observer catches up in isolation, meets the holder for 65 s, and later the fourth radio.
TEST_F(StorageLossOrderingTest, HolderThatArrivesAfterTheCatchUpIsQueried) {
  expect_newest_position_in_time(make_scenario(
      4, 780,
      {make_partition(fourth_radio, 90, 470), make_crash({observer}, 200, 1, CrashStorage::empty),
       make_partition(holder, 195, 185), make_partition(holder, 445, until_end_s)}));
}

TEST_F(StorageLossOrderingTest, HolderThatArrivesDuringAGnssOutageIsQueried) {
  simulate_seeds(
      make_scenario(4, 780,
                    {make_partition(fourth_radio, 90, 470),
                     make_crash({observer}, 200, 1, CrashStorage::empty),
                     make_partition(holder, 195, 175), make_partition(holder, 535, until_end_s),
                     make_fault(FaultKind::gnss_outage, {observer}, 240, 190)}),
      100);
  EXPECT_EQ(ordering_count, 0);
}

TEST_F(StorageLossOrderingTest, HolderThatLeavesAndReturnsIsQueried) {
  simulate_seeds(
      make_scenario(4, 780,
                    {make_partition(fourth_radio, 90, 470),
                     make_crash({observer}, 200, 1, CrashStorage::empty),
                     make_partition(holder, 255, 125), make_partition(holder, 535, until_end_s)}),
      100);
  EXPECT_EQ(ordering_count, 0);
}

// The holder's track arrives while the fourth radio's is being synced.
TEST_F(StorageLossOrderingTest, TrackThatIsSupersededDuringItsSyncIsNotShown) {
  Scenario scenario = make_scenario(
      4, 620,
      {make_partition(fourth_radio, 130, 270), make_crash({observer}, 400, 6, CrashStorage::empty),
       make_partition(holder, 390, 104)});
  scenario.storage.sync_ms = 60'000;
  simulate_seeds(scenario);
  EXPECT_EQ(ordering_count, 0);
}

/// Expects at least one violation of `check` over seeds 1 to `seed_count`.
void expect_known_violation(Scenario scenario, Check check, std::uint64_t seed_count = 20) {
  std::uint64_t violation_count = 0;
  for (scenario.seed = 1; scenario.seed <= seed_count && violation_count == 0; ++scenario.seed) {
    violation_count += simulate_scenario(scenario).violations.get_count(check);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

TEST(ExpectedFailureOrderingTest, HolderIsQueriedDespiteLossBurstsOfAMinute) {
  Scenario scenario = make_scenario(3, 510, {make_crash({observer}, 380, 1, CrashStorage::old)});
  scenario.channel.loss = 0.3;
  scenario.channel.loss_burst_s = 60;
  expect_known_violation(scenario, Check::ordering, 200);
}

TEST(ExpectedFailureOrderingTest, HolderReceivesThePositionAfterItsLastLink) {
  const Scenario scenario = make_scenario(
      4, 510,
      {make_crash({observer, holder}, 380, 1, CrashStorage::old),
       make_partition(fourth_radio, 370, 106), make_partition(observer, 475, until_end_s)});
  expect_known_violation(scenario, Check::ordering);
}

/// Returns a scenario in which only the fourth radio keeps the subject's last position. It reaches
/// the holder from `contact_s` on, and never the observer, whose map is due at 501 s.
Scenario make_late_contact_scenario(CrashStorage storage, double contact_s) {
  Scenario scenario = make_scenario(4, 510,
                                    {make_crash({observer, holder}, 380, 1, storage),
                                     make_partition(fourth_radio, 370, contact_s - 370)},
                                    700);
  scenario.channel.range_m = 2000;
  scenario.channel.shadowing_db = 0;
  return scenario;
}

using LateContactTest = StorageLossOrderingTest;

TEST_F(LateContactTest, HolderReceivesThePositionJustBeforeTheRelease) {
  Scenario scenario = make_late_contact_scenario(CrashStorage::old, 495);
  scenario.channel.loss = 0.3;
  simulate_seeds(scenario, 200);
  EXPECT_EQ(ordering_count, 0);
}

TEST_F(LateContactTest, HolderReceivesThePositionJustBeforeTheDeadline) {
  simulate_seeds(make_late_contact_scenario(CrashStorage::empty, 495), 200);
  EXPECT_EQ(vanished_count, 0);
}

using EarlyContactTest = StorageLossOrderingTest;

TEST_F(EarlyContactTest, PositionCrossesTwoHopsInTime) {
  expect_newest_position_in_time(make_late_contact_scenario(CrashStorage::old, 430));
  expect_newest_position_in_time(make_late_contact_scenario(CrashStorage::empty, 430));
}

// 321 radios restart with old storage and disperse, while 57% of the frames are lost or corrupted.
TEST(ExpectedFailureOrderingTest, NoPositionMovesBackAfterAMassRestartOnAnOverloadedChannel) {
  Scenario scenario = draw_scenario(310781);
  scenario.duration_s = 1020;
  expect_known_violation(scenario, Check::ordering, 3);
}

/// The holder has cleared its flag, and two radios restart with storage from before that.
Scenario make_scarce_airtime_scenario(std::size_t radio_count, double airtime) {
  Scenario scenario =
      make_scenario(radio_count, 1100,
                    {make_fault(FaultKind::emergency, {holder}, 100, 250),
                     make_fault(FaultKind::emergency, {subject}, 160, until_end_s),
                     make_crash({observer, fourth_radio}, 380, 2, CrashStorage::old)});
  scenario.budget.airtime = airtime;
  return scenario;
}

using ScarceAirtimeOrderingTest = StorageLossOrderingTest;

TEST_F(ScarceAirtimeOrderingTest, RelayThatRepeatsItsOwnNoticeAnswers) {
  simulate_seeds(make_scarce_airtime_scenario(4, 0.002), 40);
  EXPECT_EQ(ordering_count, 0);
}

TEST_F(ScarceAirtimeOrderingTest, HolderWithTheSmallestAirtimeBudgetAnswersDespiteFlags) {
  simulate_seeds(make_scarce_airtime_scenario(6, 0.0012), 200);
  EXPECT_EQ(ordering_count, 0);
}

using LateFirstTrackTest = StorageLossOrderingTest;

// A partition heals 105 s after the observers' first fix, which a pause has delayed.
TEST_F(LateFirstTrackTest, TrackThatArrivesWithinTwoMinutesOfALateFixIsShownInTime) {
  expect_newest_position_in_time(draw_scenario(770115));
}

// The observer is paused during its catch-up, and its deadline passes meanwhile.
TEST_F(StorageLossOrderingTest, PauseAcrossTheDeadlineReleasesNoStoredPosition) {
  simulate_seeds(make_scenario(3, 700,
                               {make_crash({observer}, 380, 1, CrashStorage::old),
                                make_fault(FaultKind::pause, {observer}, 412, 120)}));
  EXPECT_EQ(ordering_count, 0);
}

// 118 radios restart with their storage, while half of the frames are lost or corrupted.
TEST(ExpectedFailureVanishedTest, StoredPositionsAreShownInTimeUnderCongestion) {
  Scenario scenario = draw_scenario(20001304);
  scenario.duration_s = 215;
  expect_known_violation(scenario, Check::vanished, 100);
}

// The observer hears the repeater, but does not reach it, and cannot tell its storage from a
// backup.
TEST_F(StorageLossOrderingTest, StoredPositionsAreShownInTimeNearAStrongerRepeater) {
  Scenario scenario = make_scenario(2, 640, {make_crash({observer}, 380, 125)});
  scenario.channel.shadowing_db = 0;
  const Repeater repeater{.name = "Peak",
                          .position = LocalProjection(scenario.origin).to_geodetic({2600, 0}),
                          .mast_height_m = 1.5,
                          .tx_power_dbm = 40,
                          .battery_wh = 100};
  append_repeaters(scenario, std::span(&repeater, 1));
  expect_newest_position_in_time(scenario);
}

TEST(MassRestartVanishedTest, StoredPositionsAreShownInTimeOnALossyChannel) {
  const Report report = simulate_scenario(draw_scenario(20002199));
  EXPECT_EQ(report.violations.get_count(Check::vanished), 0);
}

TEST(ExpectedFailureVanishedTest, StoredPositionsAreShownInTimeOnALossyChannel) {
  expect_known_violation(draw_scenario(20002199), Check::vanished, 100);
}

TEST(ExpectedFailureVanishedTest, PositionsAreShownInTimeWithASmallAirtimeBudget) {
  Scenario scenario = make_scenario(4, 510, {make_crash({observer}, 380, 1, CrashStorage::old)});
  scenario.budget.airtime = 0.0012;
  expect_known_violation(scenario, Check::vanished);
}

}  // namespace
}  // namespace ridgeline
