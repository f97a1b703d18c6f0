#include "import_support.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

bool is_aboard(const ImportResult& result, double time_s) {
  return result.scenario.get_track_state(0, time_s).is_aboard;
}

TEST(ImportNames, ReportsANameInAnUndeclaredEncodingInsteadOfTruncatingIt) {
  const std::string text =
      format_file("<trk><name>Jos\xE9 Doe</name><trkseg>" + format_point(0, 0) +
                  format_point(10, 10) + "</trkseg></trk>");
  const ImportResult result = import_texts({text});
  EXPECT_EQ(result.scenario.roster.at(0).name, "file0");
  EXPECT_THAT(result.summary, HasSubstr("name \"Jos\\xe9 Doe\" is not UTF-8"));
  const std::string declaration = "<?xml version='1.0' encoding='ISO-8859-1'?>";
  EXPECT_EQ(import_texts({declaration + text}).scenario.roster.at(0).name, "José Doe");
}

TEST(Import, KeepsTheLocationAndJoinsSegmentsAcrossAGap) {
  const ImportResult result = import_points(format_point(0, 0) + format_point(10, 10) +
                                            "</trkseg><trkseg/><trkseg>" + format_point(110, 210));
  const Vector2 start_m = result.scenario.get_track_state(0, 0).position_m;
  EXPECT_LT(get_geodesic_distance_m(LocalProjection(result.scenario.origin).to_geodetic(start_m),
                                    {39.5, -121}),
            0.02);
  EXPECT_EQ(result.scenario.duration_s, 210);
  EXPECT_NEAR(get_progress_m(result, 110), 60, 0.02);
  EXPECT_THAT(result.summary, HasSubstr("straight line (longest 200 s): 1"));
}

TEST(Import, ReadsEveryFormOfTheSameInstant) {
  for (const std::string time :
       {"2027-08-14T06:00:10Z", "2027-08-14T11:30:10+05:30", "2027-08-13T23:00:10-0700",
        "2027-08-14T05:30:10-00:30", "2027-08-14T06:00:09.9999999999Z", " 2027-08-14 06:00:10 "}) {
    const ImportResult result =
        import_points(format_point({0, 0}, "2027-08-14T06:00:00Z") + format_point({20, 0}, time));
    EXPECT_EQ(result.scenario.duration_s, 10) << time;
    EXPECT_NEAR(get_progress_m(result, 5), 10, 0.02) << time;
  }
}

TEST(Import, AssignsMissingRepeatedAndImplausibleTimesByDistance) {
  const ImportResult result = import_points(
      format_point({-12, 0}, "1980-01-06T00:00:00Z") + format_point(0, 100) + format_point(5, 100) +
      format_point({10, 0}) + format_point(20, 140) + format_point({44, 0}));
  EXPECT_NEAR(result.scenario.duration_s, 70, 1);
  EXPECT_NEAR(get_progress_m(result, 10), 12, 0.05);
  EXPECT_NEAR(get_progress_m(result, 30), 22, 0.05);
  EXPECT_THAT(result.summary, HasSubstr("missing times assigned: 2"));
  EXPECT_THAT(result.summary, HasSubstr("repeated times replaced: 1"));
  EXPECT_THAT(result.summary, HasSubstr("from the others replaced: 1"));
}

TEST(Import, SortsPointsByTime) {
  const ImportResult result =
      import_points(format_point(30, 20) + format_point(10, 10) + format_point(0, 0));
  EXPECT_NEAR(get_progress_m(result, 15), 20, 0.02);
}

TEST(Import, DropsOutliersAtAnyPosition) {
  for (const int first_s : {0, 1, 2, 30, 59}) {
    const ImportResult result = import_points(format_points(60, [&](int time_s) {
      return time_s + (time_s == first_s || time_s == first_s + 1 ? 500 : 0);
    }));
    EXPECT_THAT(result.summary, HasSubstr("position outliers dropped: 2")) << first_s;
    EXPECT_NEAR(get_progress_m(result, 40), 40, 0.02) << first_s;
    EXPECT_FALSE(is_aboard(result, 30)) << first_s;
  }
}

TEST(Import, FollowsALastingShiftWithinTheLimits) {
  const ImportResult result =
      import_points(format_points(100, [](int time_s) { return time_s < 30 ? 0 : 100; }));
  EXPECT_NEAR(get_progress_m(result, 39), 50, 0.2);
  EXPECT_NEAR(get_progress_m(result, 60), 100, 0.02);
  EXPECT_FALSE(is_aboard(result, 35));
  EXPECT_THAT(result.summary, HasSubstr("displaced to keep the motion limits (by at most 95 m)"));
}

TEST(Import, BoardsBeforeADriveAndStaysAboardDuringAShortStop) {
  const ImportResult result = import_points(format_points(600, [](int time_s) {
    return 8 * (std::clamp(time_s - 100, 0, 100) + std::clamp(time_s - 260, 0, 100));
  }));
  EXPECT_FALSE(is_aboard(result, 60));
  EXPECT_TRUE(is_aboard(result, 80));
  EXPECT_TRUE(is_aboard(result, 230));
  EXPECT_FALSE(is_aboard(result, 380));
  EXPECT_NEAR(get_progress_m(result, 150), 400, 0.02);
}

TEST(Import, DelaysARecordingThatStartsAtSpeed) {
  const ImportResult result =
      import_points(format_points(100, [](int time_s) { return 25 * time_s; }));
  EXPECT_TRUE(is_aboard(result, 0));
  EXPECT_EQ(result.scenario.duration_s, 130);
  EXPECT_NEAR(get_progress_m(result, 80), 1250, 0.05);
  EXPECT_THAT(result.summary, testing::Not(HasSubstr("outliers")));
}

TEST(Import, ASprintIsOnFoot) {
  const ImportResult result = import_points(
      format_points(120, [](int time_s) { return 5.5 * std::clamp(time_s - 50, 0, 20); }));
  EXPECT_FALSE(is_aboard(result, 60));
}

TEST(Import, ConcurrentTracksAreRadiosAndConsecutiveTracksAreJoined) {
  const std::string text = format_file(format_track(format_point(0, 0) + format_point(50, 50)) +
                                       format_track(format_point(0, 20) + format_point(40, 60)) +
                                       format_track(format_point(60, 70) + format_point(90, 100)));
  const ImportResult result = import_texts({text});
  ASSERT_EQ(result.scenario.get_radio_count(), 2U);
  EXPECT_NEAR(get_progress_m(result, 100, 0), 90, 0.02);
  EXPECT_NEAR(get_progress_m(result, 30, 1), 10, 0.02);
  EXPECT_NEAR(get_progress_m(import_texts({text}, {.aligns_starts = true}), 30, 1), 30, 0.02);
}

TEST(Import, DistantRecordingsNeedTheAlignOptions) {
  const std::vector<std::string> texts = {
      format_file(format_track(format_point(0, 0))),
      format_file(format_track(format_point({900'000, 0}, "2020-01-01T00:00:00Z")))};
  EXPECT_THAT([&] { import_texts(texts); }, throws_input_error("--align-centers"));
  EXPECT_THAT([&] { import_texts(texts, {false, true}); }, throws_input_error("--align-starts"));
  EXPECT_LT(get_length(import_texts(texts, {true, true}).scenario.get_track_state(1, 0).position_m),
            1);
}

TEST(Import, ScalesTheBatteryForARecordingLongerThanAShift) {
  const Budget budget = import_points(format_point(0, 0) + format_point(9, 75'000)).scenario.budget;
  EXPECT_EQ(budget.shift_s, 75'000);
  EXPECT_EQ(budget.battery_wh, 6.6);
}

TEST(Import, ReadsPrefixesRoutesAndNamesAndSkipsPointsWithoutAFix) {
  const ImportResult result = import_texts(
      {"<g:gpx xmlns:g='x'><g:rte><g:name>=&lt;b&gt;\n\"Zoë\"</g:name><g:rtept lat='0' lon='0'/>"
       "<g:rtept lat='1' lon='179.9999'/><g:rtept lat='5' lon='5'><g:fix>none</g:fix></g:rtept>"
       "<g:rtept lat='1' lon='-179.9999'/></g:rte></g:gpx>"});
  EXPECT_EQ(result.scenario.roster, (Roster{{"=<b> \"Zoë\"", "file0", ""}}));
  EXPECT_NEAR(get_progress_m(result, 100), 22.26, 0.02);
  EXPECT_THAT(result.summary, HasSubstr("points without a fix dropped: 2"));
}

TEST(Import, NamesTheLineAndCauseOfEachError) {
  const auto expect_error = [](const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { import_texts({text}); }, throws_input_error(message)) << text;
  };
  const auto expect_point_error = [&](const std::string& points, const std::string& message) {
    expect_error(format_file(format_track(points)), message);
  };
  expect_error("$GPGGA,123519", "file0.gpx:1: expected a GPX file");
  expect_error("# receiver\n$GNRMC,123519", "convert an NMEA log with `gpsbabel");
  expect_error("<kml/>", "expected a GPX file");
  expect_error("<gpx>\n<trk>\n</gpx>", "file0.gpx:3: invalid XML");
  expect_error("<gpx><wpt lat='1' lon='1'/></gpx>", "no track points");
  expect_point_error("\n<trkpt lat='91' lon='0'/>", "file0.gpx:2: lat = \"91\"");
  expect_point_error("<trkpt lat='1'/>", "lon = \"\"");
  for (const std::string time :
       {"14/08/2027 06:00", "2027-02-30T00:00:00Z", "2027-08-14T06:00:00 PDT", "14-08-27T06:00:00Z",
        "2027-08-14T06:00:00.1.2Z"}) {
    expect_point_error(format_point({0, 0}, time), "expected ISO 8601");
  }
  expect_point_error(format_point(0, 0) + format_point({0, 0}, "2027-09-14T00:00:00Z"),
                     "exceeds the limit of 604800 s");
}

}  // namespace
}  // namespace ridgeline
