#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <sstream>
#include <system_error>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

using testing::ContainsRegex;

/// Returns an editor that keeps the entry of subject 1 stale.
auto make_stale_editor(const ScriptedIncident& incident) {
  return [&](MapEntry& entry) {
    entry = incident.make_entry(1, entry.fix_time_s, EntryStatus::stale);
  };
}

TEST(AccuracyTest, EntriesThatAreNotLiveCountAsInfinite) {
  ScriptedIncident incident(3, 240);
  incident.is_aboard[1] = 1;
  incident.run_until(180);
  incident.run_editing_pair(210, make_stale_editor(incident));
  incident.run_until(240);
  const Report report = incident.get_report();
  EXPECT_DOUBLE_EQ(report.scored_share, 0.5);
  EXPECT_DOUBLE_EQ(report.accuracy.live_share, 1 - 30.0 / 720);
  EXPECT_DOUBLE_EQ(report.accuracy.worst_subject_live_share, 1 - 30.0 / 240);
  EXPECT_DOUBLE_EQ(report.accuracy.worst_observer_live_share, 1 - 30.0 / 240);
  EXPECT_DOUBLE_EQ(report.accuracy.worst_minute_live_share, 1 - 30.0 / 360);
  EXPECT_EQ(report.accuracy.foot_error_p95_m, 3);
  EXPECT_EQ(report.accuracy.foot_radius_p50_m, 20);
  EXPECT_EQ(report.accuracy.age_p50_s, 5);
  EXPECT_TRUE(std::isinf(report.accuracy.aboard_error_p95_m));
  EXPECT_TRUE(std::isinf(report.accuracy.aboard_radius_p95_m));
  EXPECT_EQ(report.minutes.at(2).aboard_radius_p95_m, 20);
  EXPECT_TRUE(std::isinf(report.minutes.at(3).aboard_radius_p95_m));
  EXPECT_EQ(report.recovery.connected_stale.count, 1);
  EXPECT_EQ(report.recovery.connected_stale.worst_s, 30);
}

TEST(AccuracyTest, ContractLimitsAreInclusiveToOneCentimeter) {
  for (const auto& [radius_cm, expected] :
       {std::pair(6000U, "60.00 +<= 60 +pass"), std::pair(6001U, "60.01 +<= 60 +MISS")}) {
    ScriptedIncident incident(2);
    incident.run_until(
        130, [radius = radius_cm](RadioId, RadioId, MapEntry& entry) { entry.radius_cm = radius; });
    const std::string summary = format_summary(incident.get_report());
    EXPECT_THAT(summary, ContainsRegex(std::string("foot_radius_p50_m +") + expected));
    EXPECT_THAT(summary, ContainsRegex("aboard_error_p95_m +n/a +<= 150 +no data"));
  }
}

TEST(AccuracyTest, ContractSettingsOrElseTheRosterSizeSelectTheLimits) {
  const auto list_limits = [](std::uint32_t radio_count, const ContractSettings& contract) {
    ScoringSetup setup;
    setup.radio_count = radio_count;
    setup.contract = contract;
    std::vector<double> limits;
    for (const ContractRow& row : build_report(setup, {}).contract) {
      limits.push_back(row.limit);
    }
    return limits;
  };
  using testing::ElementsAre;
  EXPECT_THAT(list_limits(400, {}),
              ElementsAre(0.995, 0.98, 0.98, 0.97, 20, 60, 120, 150, 600, 120));
  EXPECT_THAT(list_limits(401, {}),
              ElementsAre(0.99, 0.95, 0.95, 0.95, 40, 160, 400, 600, 2000, 70));
  EXPECT_THAT(list_limits(600, {AccuracyColumn::hard, 115}),
              ElementsAre(0.995, 0.95, 0.95, 0.97, 25, 75, 200, 200, 1000, 115));
}

TEST(AccuracyTest, JsonIdentifiesAnIsolatedRadio) {
  ScriptedIncident incident(3);
  incident.has_link = [](RadioId first, RadioId second) { return first != 2 && second != 2; };
  incident.run_until(240);
  const auto radios = convert_report_to_json(incident.get_report()).at("radios");
  // Radio 0 is scored on one of two maps, for half of the run.
  EXPECT_EQ(radios.at(0).at("scored_share"), 0.25);
  EXPECT_EQ(radios.at(0).at("subject_live_share"), 1.0);
  EXPECT_EQ(radios.at(2).at("scored_share"), 0.0);
}

TEST(AccuracyTest, SummarySaysWhenNoPairWasScored) {
  ScriptedIncident incident(2);
  incident.run_until(100);
  EXPECT_THAT(format_summary(incident.get_report()), ContainsRegex("NOT MEASURED: no two radios"));
}

TEST(TrafficTest, JsonCountsEveryByteWithOverhead) {
  ScriptedIncident incident(2, 90);
  incident.get_scorer().record_frame({0, 1'000'000, 5, 30, false, {4, 0.25F, 0.75F}});
  incident.get_scorer().record_frame({1, 70'000'000, 41, 30, true, {4, 0, 0, 37}});
  incident.battery_shares[1] = 0.995;
  incident.run_until(91);
  const auto json = convert_report_to_json(incident.get_report());
  EXPECT_EQ(json.at("bytes_per_radio_minute"), 20.0);
  EXPECT_EQ(json.at("busiest_radio_bytes_per_minute"), 32.0);
  EXPECT_EQ(json.at("radios").at(0).at("bytes_per_minute"), 8.0);
  EXPECT_EQ(json.at("relayed_bytes_per_radio_minute"), 16.0);
  EXPECT_EQ(json.at("bytes_by_purpose").at("overhead"), 14.0 / 3);
  EXPECT_EQ(json.at("bytes_by_purpose").at("confirmation"), 0.25);
  EXPECT_EQ(json.at("channel_use"), 60 * 8 / (20'000 * 90.0));
  EXPECT_EQ(json.at("lowest_battery_share"), 0.995);
  EXPECT_EQ(json.at("mean_relay_count"), 1.0);
  EXPECT_EQ(json.at("minutes").at(1).at("bytes_per_radio_minute"), 48.0);
  EXPECT_EQ(json.at("violations").dump(),
            R"({"radius":0,"authenticity":0,"ordering":0,"staleness":0,"rebuild":0,)"
            R"("airtime":0,"energy":0})");
  EXPECT_EQ(json.at("accuracy").at("live_share").dump(), "null");
}

TEST(RecoveryTest, RestartIsTimedFromTheFirstSample) {
  ScriptedIncident incident(3);
  incident.run_until(200);
  incident.apply_event(0, RadioEvent::gnss_outage_begin);
  incident.restart_radio(0);
  incident.run_editing_pair(230, make_stale_editor(incident));
  incident.apply_event(0, RadioEvent::gnss_outage_end);
  incident.run_editing_pair(247, make_stale_editor(incident));
  incident.run_until(400);
  const Recovery recovery = incident.get_report().recovery;
  EXPECT_EQ(recovery.restart.count, 1);
  EXPECT_EQ(recovery.restart.worst_s, 17);
  EXPECT_EQ(recovery.cold_start.count, 3);
  EXPECT_EQ(recovery.connected_stale.count, 0);
}

TEST(RecoveryTest, HealedPartitionIsUnfinishedUntilAllEntriesAreLive) {
  ScriptedIncident incident(3);
  incident.run_until(150);
  incident.has_link = [](RadioId first, RadioId) { return first != 0; };
  incident.run_editing_pair(200, make_stale_editor(incident));
  incident.has_link = [](RadioId, RadioId) { return true; };
  incident.apply_event(0, RadioEvent::partition_heal);
  incident.apply_event(1, RadioEvent::partition_heal);
  incident.run_editing_pair(340, make_stale_editor(incident));
  EXPECT_EQ(incident.get_report().recovery.partition_heal.unfinished_count, 1);
  incident.run_until(350);
  const Recovery recovery = incident.get_report().recovery;
  EXPECT_EQ(recovery.partition_heal.count, 3);
  EXPECT_EQ(recovery.partition_heal.p50_s, 0);
  EXPECT_EQ(recovery.partition_heal.worst_s, 140);
  EXPECT_EQ(recovery.unrecovered_entry_count, 20);
}

TEST(EmergencyTest, CountsLatencyAndWrongFlags) {
  ScriptedIncident incident(4);
  incident.has_link = [](RadioId, RadioId second) { return second != 3; };
  incident.run_until(200);
  incident.apply_event(1, RadioEvent::emergency_raise);
  const auto show_flag = [](RadioId observer, RadioId subject, MapEntry& entry) {
    entry.has_emergency = subject == 1 && observer == 0;
  };
  incident.run_until(207);
  incident.run_until(210, show_flag);
  Report report = incident.get_report();
  EXPECT_EQ(report.emergency_latency.count, 2);
  EXPECT_EQ(report.emergency_latency.p50_s, 7);
  EXPECT_EQ(report.emergency_latency.unfinished_count, 1);
  EXPECT_EQ(report.violations.get_count(Check::emergency), 0);
  incident.run_until(212, [](RadioId observer, RadioId subject, MapEntry& entry) {
    entry.has_emergency = subject == 2 && observer == 0;
  });
  incident.apply_event(1, RadioEvent::emergency_clear);
  report = incident.get_report();
  EXPECT_EQ(report.emergency_latency.unfinished_count, 1);
  // One flag that is missing and was undone, and a false one in two views.
  EXPECT_EQ(get_violation_counts(report), (ViolationCounts{{"emergency", 4}}));
}

TEST(EmergencyTest, PairThatBecomesScoredHas120SecondsToShowTheFlag) {
  ScriptedIncident incident(2);
  incident.run_until(119);
  incident.apply_event(1, RadioEvent::emergency_raise);
  incident.run_until(119 + 120);
  EXPECT_EQ(incident.get_report().violations.get_count(Check::emergency), 0);
  incident.run_until(119 + 121);
  EXPECT_EQ(incident.get_report().violations.get_count(Check::emergency), 1);
}

TEST(EmergencyTest, FlagIsExpectedAfterStorageLossOnlyIfACopySurvives) {
  ScriptedIncident incident(3);
  incident.apply_event(1, RadioEvent::emergency_raise);
  incident.restart_radio(1, true);
  incident.run_until(300);
  EXPECT_EQ(incident.get_report().violations.get_count(Check::emergency), 0);
  incident.run_editing_pair(421, [](MapEntry& entry) { entry.has_emergency = true; });
  // One scored entry lacks the flag, and two maps disagree with their neighbor.
  EXPECT_EQ(incident.get_report().violations.get_count(Check::emergency), 3);
}

TEST(DeterminismTest, ReportDoesNotDependOnTheThreadCount) {
  const auto run_with_threads = [](std::uint32_t thread_count) {
    ScriptedIncident incident(20, 200);
    incident.thread_count = thread_count;
    incident.run_until(200, [&](RadioId observer, RadioId subject, MapEntry& entry) {
      entry.radius_cm = 250 + (observer * 7919 + subject * 31 + incident.get_time_s()) % 1000;
    });
    return convert_report_to_json(incident.get_report());
  };
  const auto expected = run_with_threads(1);
  EXPECT_GT(expected.at("violations").at("radius"), 100);
  EXPECT_EQ(run_with_threads(5).dump(), expected.dump());
}

std::string read_text(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

TEST(RecordTest, WritesTheThreeFiles) {
  const std::filesystem::path directory =
      testing::TempDir() + "scoring-records-" + std::to_string(getpid());
  ScriptedIncident incident(3, 2, directory);
  incident.get_scorer().record_frame({2, 900'000, 5, 20, false, {}});
  incident.get_scorer().record_frame({1, 950'001, 6, 30, false, {}});
  incident.run_until(1, [](RadioId, RadioId subject, MapEntry& entry) {
    entry.age_ms = 1;
    entry.estimate.east_cm = -5;
    entry.status = subject == 1 ? EntryStatus::live : EntryStatus::unknown;
  });
  incident.apply_event(2, RadioEvent::gnss_outage_begin);
  incident.restart_radio(2, true);
  EXPECT_EQ(incident.get_report().frame_count, 2);
  EXPECT_EQ(read_text(directory / "views.csv"),
            "time_s,observer,subject,scored,status,east_m,north_m,radius_m,age_s,fix_time_s,"
            "fix_east_m,fix_north_m\n"
            "0.00,0,1,0,live,-0.05,103.00,20.00,0.01,0.00,0.00,103.00\n"
            "0.00,0,2,0,unknown,,,,,,,\n");
  EXPECT_EQ(read_text(directory / "frames.csv"),
            "time_s,radio,bytes,power_dbm\n0.900000,2,12,20\n0.950001,1,13,30\n");
  EXPECT_EQ(read_text(directory / "events.csv"),
            "time_s,radio,event\n0.000000,0,boot\n0.000000,1,boot\n0.000000,2,boot\n"
            "1.000000,2,crash\n1.000000,2,storage_lost\n1.000000,2,boot\n");
  EXPECT_THROW(ScriptedIncident(3, 2, directory / "views.csv"), std::system_error);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace ridgeline
