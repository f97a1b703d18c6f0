#include "cluster/run_replay.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "cluster/cluster_report.hpp"
#include "cluster/record_file.hpp"
#include "cluster/view_codec.hpp"
#include "medium/test_scenario.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"
#include "simulator/scoring_inputs.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr TrueTimeUs second_us = microseconds_per_second;

Position hold_position(const Fix& fix, IncidentTimeS /*time_s*/) { return fix.position; }

/// Writes the records of two hosts with one radio each, and scores them.
class RunReplayTest : public testing::Test {
 public:
  RunReplayTest() { scenario.gnss_error.error_sigma_m = 0; }

  void append_record(HostIndex host, Record record) {
    DurableFile(paths.at(host)).append_bytes(encode_record(std::move(record)));
  }

  void join_host(HostIndex host, IncidentTimeS time_s, std::int64_t start_unix_s = 1000) {
    paths[host] = directory / make_record_file_name(host);
    append_record(host,
                  HostJoin{time_s * second_us, deployment.digest, host, {start_unix_s, 0}, 1});
    append_record(host, RadioChanges{time_s * second_us, {{host, RadioEvent::boot}}});
  }

  void append_view(HostIndex host, IncidentTimeS time_s, const MapEntry& other_entry = {}) {
    ServedView view{host, time_s * second_us + 30'000, false, std::vector<MapEntry>(2)};
    view.entries[1 - host] = other_entry;
    append_record(host, compress_views(time_s, std::vector{view}));
  }

  /// Records the seconds from `first_s` to `last_s`, with views in which nothing is known.
  void run_host(HostIndex host, IncidentTimeS first_s, IncidentTimeS last_s,
                PeerState peer_state = PeerState::agreeing, bool has_views = true) {
    for (IncidentTimeS time_s = first_s; time_s <= last_s; ++time_s) {
      append_record(host,
                    HostSecond{time_s, 0, {peer_state, peer_state}, 0, {{host, 80, true}}, {}});
      if (has_views) {
        append_view(host, time_s);
      }
    }
  }

  ReplayResult score_records() {
    history = load_run_history(directory, deployment);
    return replay_run(scenario, deployment, history,
                      make_scoring_setup(scenario, "test", hold_position));
  }

  /// Returns radio 1 as live at `east_cm`, with a fix at `time_s`.
  static MapEntry make_live_entry(IncidentTimeS time_s, std::int32_t east_cm) {
    return {time_s, {east_cm, 0}, {east_cm, 0}, time_s, 1000, 100, {}, EntryStatus::live};
  }

  Scenario scenario = make_static_scenario({{0, 0}, {100, 0}}, 150);
  Deployment deployment{.hosts = {{"first", 1}, {"second", 1}}, .digest = 42};
  TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path();
  std::map<HostIndex, std::filesystem::path> paths;
  RunHistory history;
};

TEST_F(RunReplayTest, ConnectedHostsWithEmptyMapsViolateRebuild) {
  for (const HostIndex host : {0, 1}) {
    join_host(host, 0);
    run_host(host, 0, 150);
  }
  const ReplayResult result = score_records();
  EXPECT_GT(result.report.violations.get_count(Check::rebuild), 0);
  EXPECT_TRUE(result.outages.empty());
  EXPECT_EQ(result.missing_view_count, 0);
}

TEST_F(RunReplayTest, CutOffHostsAreNotScoredButAWrongAnswerStillCounts) {
  join_host(0, 0);
  join_host(1, 0);
  run_host(0, 0, 150);
  run_host(1, 0, 49);
  run_host(1, 50, 149, PeerState::unreachable);
  run_host(1, 150, 150);
  EXPECT_EQ(score_records().report.violations.get_total_count(), 0);
  append_view(0, 60, make_live_entry(60, 10'000));
  const ReplayResult result = score_records();
  EXPECT_EQ(result.report.violations.get_count(Check::authenticity), 1);
  EXPECT_THAT(result.outages,
              ElementsAre(HostOutage{OutageKind::cut_off, 0, 1, 50 * second_us, 150 * second_us}));
}

TEST_F(RunReplayTest, CommandPostReportsCutOffHostsAsAPartitionAndSkipsMissingViews) {
  scenario.command_post = 0;
  scenario.roster.resize(2);
  join_host(0, 0);
  join_host(1, 0);
  run_host(0, 0, 139);
  run_host(0, 140, 150, PeerState::agreeing, false);
  run_host(1, 0, 150, PeerState::unreachable);
  const GroupVisibility total = score_records().report.command_post.value().total;
  EXPECT_EQ(total.second_count, 20U);
  EXPECT_EQ(total.get_gap_share(GapCause::partition), 1);
}

TEST_F(RunReplayTest, OnlyARejoinWithAnOlderWorkDirectoryIsAStorageLoss) {
  join_host(0, 0);
  run_host(0, 0, 150);
  join_host(1, 0);
  run_host(1, 0, 19);
  join_host(1, 30);
  append_record(1, EarlierRecords{19});
  run_host(1, 31, 49);
  append_record(1, ClockDisagreement{});
  append_record(1, HostJoin{60 * second_us, deployment.digest, 1, {1000, 0}, 1});
  append_record(1, EarlierRecords{19});
  run_host(1, 61, 69);
  join_host(1, 80);
  append_record(1, EarlierRecords{19});
  run_host(1, 81, 150);
  const ReplayResult result = score_records();
  const std::vector<TimedRadioEvent> events =
      list_process_events(history.hosts[1], result.outages, {1});
  EXPECT_EQ(std::ranges::count(events, RadioEvent::storage_lost, &TimedRadioEvent::event), 1);
  EXPECT_THAT(events,
              testing::Contains(TimedRadioEvent{80 * second_us, 1, RadioEvent::storage_lost}));
}

TEST_F(RunReplayTest, GapsBecomePausesAndCrashes) {
  join_host(0, 0);
  run_host(0, 0, 150);
  join_host(1, 0);
  run_host(1, 0, 9);
  run_host(1, 11, 19);
  run_host(1, 30, 39);
  join_host(1, 50);
  run_host(1, 51, 59);
  append_record(1, ClockDisagreement{});
  const ReplayResult result = score_records();
  EXPECT_THAT(result.outages,
              ElementsAre(HostOutage{OutageKind::paused, 1, 0, 20 * second_us, 30 * second_us},
                          HostOutage{OutageKind::down, 1, 0, 40 * second_us, 50 * second_us},
                          HostOutage{OutageKind::clock_disagreement, 1, 0, 60 * second_us,
                                     end_of_time_us}));
  EXPECT_THAT(list_process_events(history.hosts[1], result.outages, {1}),
              ElementsAre(TimedRadioEvent{0, 1, RadioEvent::boot},
                          TimedRadioEvent{20 * second_us, 1, RadioEvent::pause},
                          TimedRadioEvent{30 * second_us, 1, RadioEvent::resume},
                          TimedRadioEvent{40 * second_us, 1, RadioEvent::crash},
                          TimedRadioEvent{50 * second_us, 1, RadioEvent::boot},
                          TimedRadioEvent{60 * second_us, 1, RadioEvent::crash}));
  EXPECT_EQ(result.missing_view_count, 2);
}

TEST_F(RunReplayTest, FramesOfAnyHostsRecordsCountOnceAndShortenOutages) {
  join_host(0, 0);
  run_host(0, 0, 150);
  join_host(1, 0);
  run_host(1, 0, 19);
  run_host(1, 30, 39);
  const auto append_frame = [&](HostIndex host, TrueTimeUs start_us) {
    append_record(host, FrameRecord{{1, start_us, 10, 30, false, {}}});
  };
  append_frame(1, 29'720'000);
  for (const TrueTimeUs start_us : {20'005'000, 29'720'000, 29'900'000, 40'209'000}) {
    append_frame(0, start_us);
  }
  const ReplayResult result = score_records();
  EXPECT_EQ(history.frames.size(), 4);
  EXPECT_THAT(result.outages,
              ElementsAre(HostOutage{OutageKind::paused, 1, 0, 20'005'000, 29'720'000},
                          HostOutage{OutageKind::down, 1, 0, 40'209'000, end_of_time_us}));
}

TEST_F(RunReplayTest, ReportHeldOnlyByAPeerIsCheckedAgainstTheModel) {
  scenario.duration_s = 20;
  join_host(0, 0);
  join_host(1, 0);
  run_host(1, 0, 18);
  run_host(0, 0, 19);
  append_record(0, ReportLogEntry{1, {20, {10'000, 0}, {}}, 20});
  append_view(0, 20, make_live_entry(20, 10'000));
  EXPECT_EQ(score_records().report.violations.get_total_count(), 0);
  append_record(0, ReportLogEntry{1, {19, {11'000, 0}, {}}, 19});
  EXPECT_EQ(score_records().report.violations.get_count(Check::authenticity), 1);
}

TEST_F(RunReplayTest, RadioThatStopsServingFailsTheRun) {
  join_host(0, 0);
  run_host(0, 0, 10);
  const auto has_failure = [this] {
    const ReplayResult result = score_records();
    return make_cluster_document(history, result)["has_process_failure"].get<bool>();
  };
  EXPECT_FALSE(has_failure());
  run_host(0, 11, 50, PeerState::agreeing, false);
  EXPECT_TRUE(has_failure());
}

TEST_F(RunReplayTest, TornTailEndsAFile) {
  join_host(0, 0);
  run_host(0, 0, 9);
  run_host(0, 10, 10, PeerState::agreeing, false);
  const std::uintmax_t size = std::filesystem::file_size(paths[0]);
  std::filesystem::resize_file(paths[0], size - 20);
  EXPECT_EQ(load_run_history(directory, deployment).last_time_s, 9);
  std::filesystem::resize_file(paths[0], size - 1);
  std::ofstream(paths[0], std::ios::app) << "torn";
  EXPECT_EQ(load_run_history(directory, deployment).last_time_s, 9);
}

TEST_F(RunReplayTest, HostThatRanWithoutRecordsFailsTheRunButALostOneDoesNot) {
  join_host(0, 0);
  run_host(0, 0, 100);
  run_host(0, 101, 150, PeerState::unreachable);
  EXPECT_THAT(score_records().missing_records, ElementsAre("no second of host 1 is recorded"));
  join_host(1, 0);
  run_host(1, 0, 19);
  EXPECT_THAT(score_records().missing_records,
              ElementsAre("host 1 ran from 20 s to 100 s, but its records are missing"));
  run_host(1, 20, 97);
  EXPECT_THAT(score_records().missing_records, ElementsAre());
}

TEST_F(RunReplayTest, RejoinHidesNeitherATruncatedFileNorARunThatMostlyDidNotHappen) {
  for (const HostIndex host : {0, 1}) {
    join_host(host, 0);
    run_host(host, 0, 9);
    join_host(host, 140);
    append_record(host, EarlierRecords{host == 0 ? 9 : 30});
    run_host(host, 141, 150);
  }
  EXPECT_THAT(score_records().missing_records,
              ElementsAre("host 1 ran until 30 s before a restart, but its records end earlier",
                          "only 20 s of 150 s are recorded by any host"));
}

TEST_F(RunReplayTest, FlippedBitBeforeTheLastBlockIsRefused) {
  join_host(0, 0);
  run_host(0, 0, 0);
  const std::uintmax_t size = std::filesystem::file_size(paths[0]);
  append_record(0, RunEnd{});
  const std::string content = read_binary_file(paths[0], 1);
  for (std::size_t offset = 0; offset < size; ++offset) {
    std::string damaged = content;
    damaged[offset] ^= 1;
    std::ofstream(paths[0]) << damaged;
    EXPECT_THROW(load_run_history(directory, deployment), InputError) << offset;
  }
}

TEST_F(RunReplayTest, RefusesRecordsOfAnotherScenarioOrRun) {
  join_host(0, 0);
  Deployment other = deployment;
  ++other.digest;
  EXPECT_THROW(load_run_history(directory, other), InputError);
  join_host(1, 0, 2000);
  EXPECT_THROW(load_run_history(directory, deployment), InputError);
}

// Without the version, the scorer cannot identify a second raise of a radio that has no GNSS.
TEST(ViewCodec, KeepsTheFlagVersion) {
  ServedView view{0, 5'000'000, false, std::vector<MapEntry>(1)};
  view.entries[0].flag_version = 0x1234'5678'9ABC;
  const MapEntry entry =
      decompress_views(compress_views(5, std::vector{view}), 1).at(0).entries.at(0);
  EXPECT_EQ(entry.flag_version, 0x1234'5678'9ABC);
}

TEST(ViewCodec, RoundTripsEveryField) {
  const MapEntry expected = {7,    {-1, 2},         {3, -max_coordinate_cm}, 9,   UINT32_MAX,
                             2100, {600, 20, true}, EntryStatus::stale,      true};
  const std::vector<ServedView> views = {{9, 5'999'999, true, {expected, {}}},
                                         {4, 5'000'000, false, {{}, expected}}};
  const ViewBatch batch = compress_views(5, views);
  const std::vector<ServedView> actual = decompress_views(batch, 2);
  const auto get_fields = [](const MapEntry& entry) {
    return std::tuple(entry.fix_time_s, entry.fix_position, entry.estimate, entry.estimate_time_s,
                      entry.radius_cm, entry.age_ms, entry.motion, entry.status,
                      entry.has_emergency);
  };
  ASSERT_EQ(actual.size(), 2);
  for (std::size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(std::tie(actual[index].observer, actual[index].time_us, actual[index].is_relay),
              std::tie(views[index].observer, views[index].time_us, views[index].is_relay));
    EXPECT_EQ(get_fields(actual[index].entries.at(index)), get_fields(expected));
    EXPECT_EQ(get_fields(actual[index].entries.at(1 - index)), get_fields({}));
  }
  EXPECT_THROW(decompress_views(batch, 3), InputError);
}

}  // namespace
}  // namespace ridgeline
