#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

/// Three radios that ran correctly for 205 s. The newest fixes are from time 200.
class PromiseTest : public testing::Test {
 protected:
  PromiseTest() { incident_.run_until(205); }

  void edit_next_second(const std::function<void(MapEntry&)>& edit_entry) {
    incident_.run_editing_pair(incident_.get_time_s() + 1, edit_entry);
  }
  void show_next_second(IncidentTimeS fix_time_s, EntryStatus status) {
    edit_next_second([&](MapEntry& entry) { entry = incident_.make_entry(1, fix_time_s, status); });
  }
  void expect_violations(const ViolationCounts& expected) {
    EXPECT_EQ(get_violation_counts(incident_.get_report()), expected);
  }
  ScriptedIncident& get_incident() { return incident_; }

 private:
  ScriptedIncident incident_{3};
};

void hide_entry(MapEntry& entry) { entry = {}; }

TEST_F(PromiseTest, CorrectMapsHaveNoViolation) { expect_violations({}); }

TEST_F(PromiseTest, RadiusIsInclusive) {
  edit_next_second([](MapEntry& entry) { entry.radius_cm = 300; });
  expect_violations({});
  edit_next_second([](MapEntry& entry) { entry.radius_cm = 299; });
  expect_violations({{"radius", 1}});
  EXPECT_EQ(get_incident().get_scorer().get_violation_count(), 1);
  EXPECT_THAT(format_summary(get_incident().get_report()),
              HasSubstr("radius: seed=9 time_s=206.000 observer=0 subject=1: error_m=3.00 exceeds "
                        "radius_m=2.99"));
}

TEST_F(PromiseTest, EntryThatWasCorrectASecondEarlierIsCheckedAgain) {
  MapEntry earlier_entry;
  edit_next_second([&](MapEntry& entry) { earlier_entry = entry; });
  edit_next_second([&](MapEntry& entry) { entry = earlier_entry; });
  expect_violations({{"authenticity", 1}, {"staleness", 1}});
}

TEST_F(PromiseTest, EntryIsCheckedAfterAnotherObserversCorrectEntry) {
  get_incident().run_until(207, [&](RadioId observer, RadioId subject, MapEntry& entry) {
    if (observer == 2 && subject == 1) {
      (get_incident().get_time_s() == 205 ? entry.radius_cm : entry.age_ms) = 299;
    }
  });
  expect_violations({{"radius", 1}, {"staleness", 1}});
}

TEST_F(PromiseTest, StaleEntryIsCheckedAfterAnAuthenticOneWithTheSameTimes) {
  show_next_second(200, EntryStatus::stale);
  expect_violations({});
  show_next_second(200, EntryStatus::stale);
  get_incident().run_editing_pair(209, [&](MapEntry& entry) {
    entry = get_incident().make_entry(1, 200, EntryStatus::stale);
    entry.estimate.east_cm += 1;
  });
  expect_violations({{"authenticity", 2}});
}

TEST_F(PromiseTest, StaleEntryNeedsARadius) {
  edit_next_second([&](MapEntry& entry) {
    entry = get_incident().make_entry(1, 200, EntryStatus::stale);
    entry.radius_cm = 0;
  });
  expect_violations({{"radius", 1}});
}

TEST_F(PromiseTest, ViewBetweenSecondsUsesItsOwnTimeAndPositions) {
  get_incident().view_offset_us = 500'000;
  // The subject moved 0.5 m past the estimate, so the error is 3.042 m.
  edit_next_second([](MapEntry& entry) { entry.radius_cm = 305; });
  expect_violations({});
  edit_next_second([](MapEntry& entry) { entry.radius_cm = 304; });
  edit_next_second([](MapEntry& entry) { entry.age_ms -= 1; });
  expect_violations({{"radius", 1}, {"staleness", 1}});
}

TEST_F(PromiseTest, LimitFaultExcusesOnlyItsSubjectsRadius) {
  get_incident().apply_event(1, RadioEvent::limit_fault_begin);
  get_incident().run_until(208, [](RadioId observer, RadioId subject, MapEntry& entry) {
    entry.radius_cm = 100;
    entry.age_ms -= observer == 0 && subject == 1 ? 1 : 0;
  });
  expect_violations({{"radius", 3 * 4}, {"staleness", 3}});
  const LimitFaultSummary summary = get_incident().get_report().limit_faults;
  EXPECT_EQ(summary.wrong_subject_count, 1);
  EXPECT_EQ(summary.wrong_entry_count, 3 * 2);
  EXPECT_EQ(summary.worst_excess_m, 2);
  EXPECT_EQ(summary.wrong_duration.worst_s, 3);
}

TEST_F(PromiseTest, LimitFaultExcusesNoEntryThatWasConfirmedAfterIt) {
  get_incident().apply_event(1, RadioEvent::limit_fault_begin);
  get_incident().apply_event(1, RadioEvent::limit_fault_end);
  get_incident().run_editing_pair(212, [](MapEntry& entry) { entry.radius_cm = 100; });
  expect_violations({{"radius", 2}});
}

TEST_F(PromiseTest, FixMustBeInTheSubjectsLog) {
  edit_next_second([](MapEntry& entry) { entry.fix_position.north_cm += 1; });
  show_next_second(203, EntryStatus::live);
  show_next_second(204, EntryStatus::recovered);
  expect_violations({{"authenticity", 3}});
}

TEST_F(PromiseTest, FixThatIsLoggedLaterIsNotAuthentic) {
  const MapEntry future = get_incident().make_entry(1, 210, EntryStatus::recovered);
  get_incident().get_scorer().record_gnss_sample(1, 210, future.fix_position);
  get_incident().get_scorer().record_report(1, {210, future.fix_position, {}}, 210);
  show_next_second(210, EntryStatus::recovered);
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, EstimateMustEqualThePrediction) {
  edit_next_second([](MapEntry& entry) { entry.estimate.east_cm += 1; });
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, LiveEstimateMustBeForTheCurrentSecond) {
  edit_next_second([](MapEntry& entry) {
    entry.estimate_time_s -= 1;
    entry.estimate.east_cm -= 100;
  });
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, LongOutageWidensTheObserversClockBound) {
  const auto advance_estimate = [](MapEntry& entry) {
    entry.estimate_time_s += 1;
    entry.estimate.east_cm += 100;
  };
  get_incident().apply_event(0, RadioEvent::gnss_outage_begin);
  // At 20 ppm, twice the bound reaches half a second after 12,500 s.
  get_incident().run_until(12'600);
  edit_next_second(advance_estimate);
  expect_violations({{"authenticity", 1}});
  get_incident().run_until(12'800);
  edit_next_second(advance_estimate);
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, StaleEstimateMustBeFrozenAtAConfirmation) {
  show_next_second(200, EntryStatus::stale);
  expect_violations({});
  edit_next_second([](MapEntry& entry) { entry.status = EntryStatus::stale; });
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, LoggedFixMustBeWithinFourMetersOfItsSample) {
  const Position sample = get_incident().make_entry(1, 203, EntryStatus::live).fix_position;
  Scorer& scorer = get_incident().get_scorer();
  scorer.record_report(1, {203, {sample.east_cm + 240, sample.north_cm - 320}, {}}, 203);
  expect_violations({});
  scorer.record_report(1, {203, {sample.east_cm + 241, sample.north_cm - 320}, {}}, 203);
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, ConfirmationNeedsASampleAndResetsTheAge) {
  const Fix fix{200, get_incident().make_entry(1, 200, EntryStatus::live).fix_position, {100, 0}};
  get_incident().get_scorer().record_report(1, fix, 204);
  edit_next_second([](MapEntry& entry) { entry.age_ms = 1000; });
  expect_violations({});
  get_incident().get_scorer().record_report(1, fix, 209);
  expect_violations({{"authenticity", 1}});
}

TEST_F(PromiseTest, OlderFixBreaksOrderingEvenAfterStorageLoss) {
  show_next_second(190, EntryStatus::live);
  get_incident().restart_radio(0, true);
  get_incident().restart_radio(1, true);
  show_next_second(190, EntryStatus::stale);
  expect_violations({{"ordering", 2}});
}

TEST_F(PromiseTest, OlderLastKnownBreaksOrderingWithKeptStorage) {
  get_incident().has_link = [](RadioId, RadioId) { return false; };
  get_incident().restart_radio(0);
  show_next_second(190, EntryStatus::recovered);
  expect_violations({{"ordering", 1}});
}

TEST_F(PromiseTest, OlderLastKnownBreaksOrderingIfANeighborHoldsTheNewerOne) {
  get_incident().apply_event(1, RadioEvent::crash);
  get_incident().restart_radio(0, true);
  show_next_second(190, EntryStatus::recovered);
  expect_violations({{"ordering", 1}});
  EXPECT_EQ(get_incident().get_report().recovered_regressions, 0);
}

TEST_F(PromiseTest, OlderLastKnownIsARegressionIfNoNeighborIsConnected) {
  get_incident().has_link = [](RadioId first, RadioId) { return first != 0; };
  get_incident().restart_radio(0, true);
  show_next_second(190, EntryStatus::recovered);
  show_next_second(190, EntryStatus::recovered);
  get_incident().restart_radio(0);
  show_next_second(190, EntryStatus::recovered);
  expect_violations({});
  EXPECT_EQ(get_incident().get_report().recovered_regressions, 1);
  show_next_second(180, EntryStatus::recovered);
  show_next_second(190, EntryStatus::stale);
  expect_violations({{"ordering", 2}});
}

TEST_F(PromiseTest, NeighborIsConnectedAfterAnySixtySecondsOfLink) {
  ScriptedIncident& incident = get_incident();
  const auto run_with_link = [&](bool has_link, IncidentTimeS duration_s) {
    incident.has_link = [has_link](RadioId first, RadioId) { return has_link || first != 0; };
    incident.run_editing_pair(incident.get_time_s() + duration_s, hide_entry);
  };
  for (const IncidentTimeS link_s : {59, 61}) {
    incident.restart_radio(0, true);
    run_with_link(false, 10);
    run_with_link(true, link_s);
    run_with_link(false, 10);
    show_next_second(190, EntryStatus::recovered);
    EXPECT_EQ(incident.get_report().recovered_regressions, 1);
    EXPECT_EQ(incident.get_scorer().get_violation_count(), link_s < 60 ? 0 : 1);
    show_next_second(200, EntryStatus::recovered);
  }
}

TEST_F(PromiseTest, NeighborThatJustTurnedLiveCountsWithItsEarlierPosition) {
  for (const bool is_neighbor_storage_lost : {true, false}) {
    get_incident().restart_radio(0, true);
    get_incident().restart_radio(2, is_neighbor_storage_lost);
    show_next_second(190, EntryStatus::recovered);
    EXPECT_EQ(get_incident().get_report().recovered_regressions, 1);
    EXPECT_EQ(get_incident().get_scorer().get_violation_count(), is_neighbor_storage_lost ? 0 : 1);
    show_next_second(200, EntryStatus::live);
  }
}

TEST_F(PromiseTest, NeighborThatTurnedLiveASecondEarlierHoldsTheNewerPosition) {
  get_incident().restart_radio(0, true);
  get_incident().restart_radio(2, true);
  edit_next_second(hide_entry);
  show_next_second(190, EntryStatus::recovered);
  expect_violations({{"ordering", 1}});
}

TEST_F(PromiseTest, NeighborThatLosesItsStorageDuringTheCatchUpHeldTheNewerPosition) {
  ScriptedIncident& incident = get_incident();
  incident.apply_event(1, RadioEvent::crash);
  incident.restart_radio(0, true);
  incident.run_editing_pair(300, hide_entry);
  incident.apply_event(2, RadioEvent::crash);
  incident.apply_event(2, RadioEvent::storage_lost);
  show_next_second(190, EntryStatus::recovered);
  expect_violations({{"ordering", 1}});

  incident.restart_radio(0, true);
  show_next_second(180, EntryStatus::recovered);
  expect_violations({{"ordering", 1}});
}

TEST_F(PromiseTest, LiveAgeMustBeBelowSixtySeconds) {
  edit_next_second([](MapEntry& entry) { entry.age_ms = 59'999; });
  expect_violations({});
  edit_next_second([](MapEntry& entry) { entry.age_ms = 60'000; });
  expect_violations({{"staleness", 1}});
}

TEST_F(PromiseTest, AgeMustNotBeUnderstatedInAnyStatus) {
  for (const auto status : {EntryStatus::live, EntryStatus::stale, EntryStatus::recovered}) {
    edit_next_second([&](MapEntry& entry) {
      entry = get_incident().make_entry(1, 200, status);
      entry.age_ms -= 1;
    });
  }
  expect_violations({{"staleness", 3}});
}

TEST_F(PromiseTest, EntryMayBeUnknownOnlyUntilItIsShownAfterABoot) {
  get_incident().restart_radio(0);
  edit_next_second(hide_entry);
  show_next_second(200, EntryStatus::recovered);
  expect_violations({});
  edit_next_second(hide_entry);
  expect_violations({{"staleness", 1}});
}

TEST_F(PromiseTest, RebuildIsDueExactly120SecondsAfterTheBoot) {
  const auto show_recovered = [&](MapEntry& entry) {
    entry = get_incident().make_entry(1, 200, EntryStatus::recovered);
  };
  get_incident().restart_radio(0);
  get_incident().run_editing_pair(205 + 120, show_recovered);
  expect_violations({});
  edit_next_second(show_recovered);
  expect_violations({{"rebuild", 1}});
}

TEST_F(PromiseTest, DeadRadioMustReappearFromKeptStorage) {
  get_incident().has_link = [](RadioId, RadioId) { return false; };
  get_incident().restart_radio(0);
  get_incident().run_editing_pair(400, hide_entry);
  expect_violations({{"vanished", 1}});
  EXPECT_EQ(get_incident().get_report().violations.get_total_count(), 0);
}

TEST_F(PromiseTest, DeadRadioMustReappearOnlyIfANeighborHoldsIt) {
  get_incident().apply_event(1, RadioEvent::crash);
  get_incident().has_link = [](RadioId, RadioId) { return false; };
  get_incident().restart_radio(0, true);
  get_incident().run_editing_pair(400, hide_entry);
  expect_violations({});
  get_incident().has_link = [](RadioId, RadioId) { return true; };
  get_incident().restart_radio(0, true);
  get_incident().run_editing_pair(600, hide_entry);
  expect_violations({{"vanished", 1}});
}

TEST(RebuildTest, LargeRosterGets300SecondsOnlyForMoreThan100Boots) {
  ScriptedIncident incident(401);
  const auto show_stale = [&](MapEntry& entry) {
    entry = incident.make_entry(1, entry.fix_time_s, EntryStatus::stale);
  };
  incident.run_editing_pair(301, show_stale);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"rebuild", 1}}));
  for (RadioId radio = 0; radio < 100; ++radio) {
    incident.restart_radio(radio);
  }
  incident.run_editing_pair(301 + 121, show_stale);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"rebuild", 2}}));
}

/// Records `frame_count` frames of 100 ms, 200 ms apart.
void send_frames(Scorer& scorer, std::int64_t start_us, int frame_count) {
  for (int index = 0; index < frame_count; ++index) {
    scorer.record_frame({1, start_us + index * 200'000, 243, 30, false, {}});
  }
}

TEST_F(PromiseTest, AirtimeHoldsForAWindowThatSpansTwoMinutes) {
  Scorer& scorer = get_incident().get_scorer();
  send_frames(scorer, 234'000'000, 60);
  // This frame replaces the first one in the window, exactly.
  send_frames(scorer, 294'000'000, 1);
  expect_violations({});
  EXPECT_DOUBLE_EQ(get_incident().get_report().peak_airtime_share, 0.1);
  send_frames(scorer, 294'199'999, 1);
  expect_violations({{"airtime", 1}});
}

TEST_F(PromiseTest, EnergyMayLeadProRataByOnePercent) {
  get_incident().battery_shares[2] = 1 - (0.8 * 205 / 50'400 + 0.01);
  get_incident().run_until(206);
  expect_violations({});
  get_incident().battery_shares[2] = 1 - (0.8 * 206 / 50'400 + 0.010001);
  get_incident().run_until(207);
  expect_violations({{"energy", 1}});
}

TEST(EnergyTest, EmptyBatteryIsAViolationWithinTheAllowedUse) {
  ScriptedIncident incident(1, 70'000);
  incident.run_until(69'999);
  incident.battery_shares[0] = 1e-6;
  incident.run_until(70'000);
  incident.battery_shares[0] = 0;
  incident.run_until(70'001);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"energy", 1}}));
}

TEST(EnergyTest, ReserveMustRemainAfterTheShift) {
  ScriptedIncident incident(1, 50'400);
  incident.run_until(50'399);
  incident.battery_shares[0] = 0.199;
  incident.run_until(50'401);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"energy", 1}}));
}

}  // namespace
}  // namespace ridgeline
