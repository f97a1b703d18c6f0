#include "history/history_fixture.hpp"

namespace ridgeline::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using ReplayTest = HistoryTest;

TEST_F(ReplayTest, EntriesAreNeverNewerOrMoreCertainThanTheLiveOnes) {
  std::vector<std::vector<MapEntry>> views;
  for (std::int32_t end_s = 1; end_s <= 700; ++end_s) {
    silent_subject = end_s > 550 && end_s < 680 ? std::optional(1) : std::nullopt;
    const std::vector<Batch> batches = build_batches(end_s);
    views.push_back(entries);
    (writer ? *writer : writer.emplace(storage, identity)).write_batches(batches);
  }
  FileReader reader(get_path());
  for (std::int32_t view_s = 1; view_s <= 700; ++view_s) {
    SCOPED_TRACE(view_s);
    const std::int64_t time_unix_s = start_unix_s + view_s;
    const MapEntry& live = views[view_s - 1][1];
    const MapEntry replayed =
        replay_entries(reader, *find_period(reader, time_unix_s), time_unix_s)[1].entry;
    ASSERT_EQ(replayed.status, live.status);
    ASSERT_GE(replayed.age_ms, live.age_ms);
    ASSERT_LE(replayed.age_ms, live.age_ms + 100);
    ASSERT_GE(replayed.radius_cm, live.radius_cm);
    ASSERT_LE(replayed.radius_cm, live.radius_cm * 5 / 4);
    if (live.status != EntryStatus::unknown) {
      ASSERT_EQ(replayed.estimate.east_cm, (view_s - live.age_ms / 1000) * 100);
    }
  }
}

TEST_F(ReplayTest, RadiusCoversTheLiveOnesGrowthUntilTheWholeSecond) {
  clock_error_ms = 500;
  record_until(9);
  for (int view_s = 10; view_s < 20; ++view_s) {
    record_until(view_s);
    const MapEntry replayed = replay_time(view_s + 1).at(1).entry;
    const std::uint32_t growth_cm = reach.get_reach_cm(replayed.motion, replayed.age_ms) -
                                    reach.get_reach_cm(replayed.motion, entries[1].age_ms);
    EXPECT_GE(replayed.radius_cm, entries[1].radius_cm + growth_cm) << view_s;
  }
}

TEST_F(ReplayTest, ViewCountsOnlyFromTheNextWholeSecond) {
  clock_error_ms = 1;
  record_until(20);
  EXPECT_EQ(replay_time(10).at(1).entry.status, EntryStatus::unknown);
  EXPECT_EQ(replay_time(11).at(1).entry.status, EntryStatus::live);
}

TEST_F(ReplayTest, TrackHasEachConfirmationOnceAcrossPeriods) {
  record_until(1305);
  const std::vector<Track> tracks = read_tracks({.people = {.crew = "Alpha"}});
  ASSERT_EQ(tracks.size(), 2U);
  ASSERT_EQ(tracks[1].segments.size(), 1U);
  ASSERT_EQ(tracks[1].segments[0].size(), 130U);
  for (std::int32_t expected_s = 10; const TrackPoint& point : tracks[1].segments[0]) {
    EXPECT_EQ(point.time_unix_s, start_unix_s + expected_s);
    EXPECT_EQ(point.position, (Position{expected_s * 100, 20'000}));
    EXPECT_EQ(point.radius_cm, 900U);
    expected_s += 10;
  }
}

TEST_F(ReplayTest, SilenceIsAGapOfThatPersonOnly) {
  record_until(30);
  silent_subject = 1;
  record_until(95);
  silent_subject.reset();
  record_until(120);
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 30), Pair(100, 120)));
  EXPECT_THAT(read_segments(2), ElementsAre(Pair(10, 120)));
}

TEST_F(ReplayTest, ShortOutageAndPauseOfThePostAreGaps) {
  record_until(32);
  restart_post(36);
  record_until(62);
  time_s += 6;
  uptime_ms += 6000;
  record_until(80);
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 30), Pair(40, 60), Pair(70, 80)));
  EXPECT_THAT(replay_time(34), IsEmpty());
  EXPECT_THAT(replay_time(65), IsEmpty());
  EXPECT_THAT(replay_time(81), IsEmpty());
  EXPECT_THAT(read_events(),
              ElementsAre("1 recording_started", "37 recording_started", "69 recording_resumed"));
}

TEST_F(ReplayTest, BackwardClockStepKeepsBothRecordings) {
  clock_error_ms = 100'000;
  record_until(50);
  clock_error_ms = 0;
  record_until(200);
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(110, 150), Pair(50, 50), Pair(60, 200)));
  EXPECT_THAT(read_events(), ElementsAre("101 recording_started", "51 clock_step"));
  EXPECT_EQ(replay_time(120).at(1).entry.estimate.east_cm, 12'000);
  FileReader reader(get_path());
  const StoredPeriod* before_step = find_period(reader, start_unix_s + 120, 1);
  EXPECT_EQ(replay_entries(reader, *before_step, start_unix_s + 120)[1].entry.estimate.east_cm,
            2000);
}

TEST_F(ReplayTest, FirstGnssTimeCorrectsTheEventsThatTheHostClockTimed) {
  has_gnss_time = false;
  clock_error_ms = -start_unix_s * 1000;
  record_until(4);
  entries[1].has_emergency = true;
  record_until(8);
  has_gnss_time = true;
  clock_error_ms = 0;
  record_until(12);
  EXPECT_THAT(read_events(), ElementsAre("1 recording_started", "5 emergency_raised"));
  EXPECT_EQ(list_spans(FileReader(get_path())).size(), 1U);
}

TEST_F(ReplayTest, ReissuedNumberKeepsEachPositionUnderItsHolder) {
  record_until(32);
  restart_post(40);
  set_roster({{"Post", "", ""}, {"Cy", "Bravo", ""}, {"Bo", "Alpha", ""}});
  record_until(70);
  const std::vector<Track> tracks = read_tracks({.people = {.radio = 1}});
  ASSERT_EQ(tracks.size(), 2U);
  EXPECT_EQ(tracks[0].holder.name, "Ann");
  EXPECT_EQ(tracks[1].holder.name, "Cy");
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 30), Pair(50, 70)));
  const std::vector<Track> new_tracks = read_tracks({.people = {.name = "Cy"}});
  EXPECT_EQ(new_tracks.at(0).segments.at(0).front().time_unix_s, start_unix_s + 50);
  EXPECT_EQ(replay_time(30).at(1).holder.name, "Ann");
  EXPECT_TRUE(replay_time(45).at(1).predates_holder);
  EXPECT_EQ(replay_time(45).at(1).holder.earlier_name, "Ann");
  EXPECT_FALSE(replay_time(45).at(2).predates_holder);
  EXPECT_FALSE(replay_time(50).at(1).predates_holder);
}

TEST_F(ReplayTest, CrewTrailFollowsTheRosterOfTheTime) {
  context.has_permanent_numbers = true;
  record_until(35);
  set_roster({{"Post", "", ""}, {"Anne", "Bravo", ""}, {"Bo", "Alpha", ""}});
  record_until(60);
  const std::vector<Track> tracks = read_tracks({.people = {.crew = "Alpha"}});
  EXPECT_EQ(tracks.at(0).segments.at(0).back().time_unix_s, start_unix_s + 30);
  EXPECT_THAT(read_segments(2), ElementsAre(Pair(10, 60)));
  EXPECT_FALSE(replay_time(37).at(1).predates_holder);
  EXPECT_THAT(read_events(), ElementsAre("1 recording_started", "36 roster_changed"));
}

TEST_F(ReplayTest, EmergencyLastsFromItsRaiseToItsClear) {
  record_until(20);
  entries[1].has_emergency = true;
  record_until(1300);
  restart_post(1400);
  record_until(1410);
  entries[1].has_emergency = false;
  entries[2].has_emergency = true;
  record_until(1420);
  restart_post(1500);
  entries[2].has_emergency = false;
  record_until(1510);
  for (const auto& [replay_s, is_expected] : std::map<int, bool>{
           {20, false}, {21, true}, {1300, true}, {1401, true}, {1410, true}, {1411, false}}) {
    EXPECT_EQ(replay_time(replay_s).at(1).entry.has_emergency, is_expected) << replay_s;
  }
  EXPECT_FALSE(replay_time(1501).at(2).entry.has_emergency);
}

TEST_F(ReplayTest, RequestsBetweenTwoViewsAreLogged) {
  const auto set_flag = [this](bool is_raised, std::uint64_t flag_time_s) {
    entries[1].has_emergency = is_raised;
    entries[1].flag_version = flag_time_s << 17U | (is_raised ? 1U : 0U);
    record_until(time_s + 1);
  };
  record_until(10);
  set_flag(true, 1);
  // The full notice of the raise that a report had only flagged.
  set_flag(true, 9);
  set_flag(true, 12);
  set_flag(false, 13);
  set_flag(false, 14);
  EXPECT_THAT(read_events(),
              ElementsAre("1 recording_started", "11 emergency_raised", "13 emergency_raised",
                          "14 emergency_cleared", "15 emergency_cleared"));
}

TEST_F(ReplayTest, ReceiptKeepsItsFirstTimeAfterARestart) {
  record_until(10);
  events = {{event_kinds::order_delivered, 1, "", 77}};
  record_until(20);
  restart_post(30);
  events = {{event_kinds::order_delivered, 1, "", 77}, {event_kinds::order_delivered, 2, "", 77}};
  record_until(40);
  const FileReader reader(get_path());
  const auto read_receipts = [&](std::int64_t replay_s) {
    return reader.read_receipts(77, event_kinds::order_delivered,
                                *find_period(reader, start_unix_s + replay_s),
                                start_unix_s + replay_s);
  };
  EXPECT_THAT(read_receipts(10), IsEmpty());
  EXPECT_THAT(read_receipts(11), ElementsAre(1));
  EXPECT_THAT(read_receipts(31), ElementsAre(1, 2));
}

}  // namespace
}  // namespace ridgeline::history
