#include "scenario/tracks.hpp"

#include <fmt/format.h>

#include "scenario/text_file.hpp"
#include "scenario/track_stepper.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

const std::string header = "time_s,radio,east_m,north_m,aboard\n";

Tracks parse_tracks(const std::string& text, const MotionLimits& limits = {}) {
  return read_tracks(TemporaryDirectory().write_file("tracks.csv", text), limits);
}

void expect_error(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { parse_tracks(text); }, throws_input_error(message)) << text.substr(0, 200);
}

void expect_state(const Track& track, double time_s, const TrackState& expected) {
  const TrackState state = track.get_state(time_s);
  EXPECT_EQ(state.position_m, expected.position_m) << "time_s=" << time_s;
  EXPECT_EQ(state.velocity_mps, expected.velocity_mps) << "time_s=" << time_s;
  EXPECT_EQ(state.is_aboard, expected.is_aboard) << "time_s=" << time_s;
}

TEST(Track, InterpolatesAcrossWholeAndFractionalRows) {
  const Track track = parse_tracks(header + "0,0,0,0,0\n1,0,2,0,1\n1.5,0,2,1,0\n9.5,0,10,1,1\n")[0];
  expect_state(track, 0, {{0, 0}, {0, 0}, false});
  expect_state(track, 0.25, {{0.5, 0}, {2, 0}, false});
  expect_state(track, 1, {{2, 0}, {2, 0}, true});
  expect_state(track, 1.25, {{2, 0.5}, {0, 2}, true});
  expect_state(track, 1.5, {{2, 1}, {0, 2}, false});
  expect_state(track, 9, {{9.5, 1}, {1, 0}, false});
  expect_state(track, 9.5, {{10, 1}, {1, 0}, true});
  expect_state(track, 1e6, {{10, 1}, {0, 0}, true});
}

TEST(Track, RepeatedTimeReplacesTheAboardFlag) {
  const Track track = parse_tracks(header + "0,0,1,1,0\n0,0,1,1,1\n2.5,0,1,1,1\n2.5,0,1,1,0\n")[0];
  EXPECT_EQ(track.get_row_count(), 2U);
  EXPECT_TRUE(track.get_state(0).is_aboard);
  EXPECT_FALSE(track.get_state(2.5).is_aboard);
}

TEST(TracksFile, RoundTripIsLossless) {
  const std::vector<TrackRow> rows = {{0, {99'999.9999, -0.01}, true},
                                      {1, {99'999 + 1.0 / 3, 1e-9}, true},
                                      {2, {99'999, 0}, false},
                                      {2.1 + 0.2, {99'999, 0.1 + 0.2}, false}};
  Tracks tracks(1);
  for (const TrackRow& row : rows) {
    tracks[0].append_row(row);
  }
  const TemporaryDirectory directory;
  write_text_file(directory.get_path() / "tracks.csv",
                  [&](std::ostream& stream) { write_tracks(tracks, stream); });
  const Track loaded = read_tracks(directory.get_path() / "tracks.csv", {})[0];
  ASSERT_EQ(loaded.get_row_count(), rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    EXPECT_EQ(loaded.get_row(index), rows[index]);
  }
}

TEST(MotionLimits, AcceptsMovementExactlyAtEachLimit) {
  // Foot speed through boarding, then 3 m/s more each second up to 35 m/s, then a U-turn.
  std::string text = header + "0,0,0.1,0,1\n20,0,100.1,0,1\n";
  double east_m = 100.1;
  for (int second = 1; second <= 12; ++second) {
    east_m += std::min(35, 5 + 3 * second);
    text += fmt::format("{},0,{:.1f},0,1\n", 20 + second, east_m);
  }
  text += fmt::format("33,0,{:.1f},0,0\n", east_m - 35);
  EXPECT_NEAR(parse_tracks(text)[0].get_state(33).velocity_mps.east, -35, 1e-9);
}

TEST(MotionLimits, NamesRadioTimeAndSpeedOfEachViolation) {
  expect_error(header + "0,0,0,0,0\n0,1,0,0,0\n2,1,6,8.1,0\n",
               "tracks.csv:4: radio 1: speed 5.040089 m/s from time_s = 0 to 2 exceeds 5 m/s");
  expect_error(header + "0,0,0,0,1\n19.9,0,0,0,1\n20.9,0,6,0,1\n", "boarding_s = 20");
  expect_error(header + "0,0,0,0,1\n30,0,0,0,0\n31,0,0,0,1\n40,0,0,0,1\n41,0,6,0,1\n",
               "after boarding at time_s = 31");
  expect_error(header + "0,0,0,0,1\n20,0,0,0,1\n120,0,810,0,1\n", "exceeds 8 m/s (vehicle_accel");
  expect_error(header + "0,0,0,0,1\n20,0,0,0,1\n20.5,0,3.3,0,1\n", "exceeds 6.5 m/s");
  expect_error(header + "0,0,0,0,1\n20,0,0,0,1\n21,0,8,0,0\n22,0,16,0,0\n", "while not aboard");
  expect_error(header + "0,0,0,0,0\n0,0,1,0,0\n", "speed inf m/s");
  const MotionLimits limits{.vehicle_acceleration_mps2 = 100, .boarding_s = 0};
  EXPECT_THAT([&] { parse_tracks(header + "0,0,0,0,1\n1,0,35.1,0,1\n", limits); },
              throws_input_error("exceeds 35 m/s (vehicle_speed_mps)"));
}

TEST(MotionLimits, AppliesToTracksInMemory) {
  Tracks tracks(1);
  EXPECT_THAT([&] { validate_tracks(tracks, {}); }, throws_input_error("radio 0 has no rows"));
  tracks[0].append_row({0, {0, 0}, false});
  tracks[0].append_row({1, {6, 0}, false});
  EXPECT_THAT([&] { validate_tracks(tracks, {}); }, throws_input_error("radio 0: speed 6 m/s"));
}

TEST(TrackStepper, ReachesTheVehicleSpeedWithoutExceedingAnyLimit) {
  TrackStepper stepper({}, {0.123, 0}, true);
  for (int second = 0; second < 40; ++second) {
    stepper.step_toward({30'000, 17'000}, true);
  }
  const Tracks tracks = {stepper.take_track()};
  EXPECT_NO_THROW(validate_tracks(tracks, {}));
  EXPECT_NEAR(get_length(tracks[0].get_state(20).velocity_mps), 5, 0.02);
  EXPECT_NEAR(get_length(tracks[0].get_state(40).velocity_mps), 35, 0.02);
}

TEST(TracksFile, NamesTheLineAndCauseOfMalformedRows) {
  expect_error("", "tracks.csv:1: expected a header");
  expect_error("time_s,radio,east_m,aboard\n0,0,0,0\n", "time_s,radio,east_m,north_m,aboard");
  expect_error("time_s,radio,east_m,east_m,north_m,aboard\n", "more than one east_m");
  expect_error(header, "no rows");
  expect_error(header + "0,0,abc,0,0\n", "tracks.csv:2: east_m = \"abc\"");
  expect_error(header + "0,0,nan,0,0\n", "east_m = \"nan\"");
  expect_error(header + "0,0,0,0\n", "aboard = \"\"");
  expect_error(header + "0,0,0,0,2\n", "aboard = \"2\"");
  expect_error(header + "0,0.5,0,0,0\n", "radio = \"0.5\"");
  expect_error(header + "0,8192,0,0,0\n", "from 0 to 8191");
  expect_error(header + "0,0,100001,0,0\n", "within 100000 m");
  expect_error(header + "1,0,0,0,0\n", "must start at 0");
  expect_error(header + "0,0,0,0,0\n5,0,0,0,0\n4,0,0,0,0\n", "tracks.csv:4: radio 0: time_s = 4");
  expect_error(header + "0,0,0,0,0\n0,2,0,0,0\n", "radio 1 has none");
  expect_error(header + "0,0,1,5,0,0\n", "6 cells, but the header has 5");
  expect_error(header + "0,0,\"1,0,0\n", "tracks.csv:2: a quoted cell has no closing quote");
  expect_error(std::string("\xFF\xFEt\0i", 5), "tracks.csv:1: the text is not valid UTF-16");
  expect_error(header + "0,0,1\240234,0,0\n", "tracks.csv:2: east_m = \"1\\xa0234\": not UTF-8");
  expect_error(header + std::string("0,\0", 3), "tracks.csv:2: a NUL character is not text");
  expect_error(header + std::string(3U << 20U, 'x'), "limit of 1 MiB");
}

TEST(TracksFile, SpreadsheetFormsGiveTheSameTracks) {
  const Tracks expected = parse_tracks(header + "0,0,-1234.5,7,0\n1.5,0,-1234,7.25,1\n");
  const std::string displayed_rows =
      "0\t0\t\u22121\u202F234.5\t7\tFALSE\tnote\n\t\t\t\n0\t1.5\t-1234\t 7.25 \tTrue\n";
  for (const std::string& text : std::vector<std::string>{
           "\uFEFFtime_s,radio,east_m,north_m,aboard\r\n0,0,-1234.5,7,0\r\n1.5,0,-1234,7.25,1",
           "time_s,radio,east_m,north_m,aboard\r0,0,-1234.5,7,0\r1.5,0,-1234,7.25,1\r",
           "sep=;\ntime_s;radio;east_m;north_m;aboard\n0;0;-1.234,5;7;0\n1,5;0;-1.234;7,25;1\n",
           "Day 1\t\t\n\nRadio\tTime (s)\tEast (m)\tNorth (m)\tAboard\t\n" + displayed_rows,
           fmt::format("{0}{1}{0}{2}", header, "\"0\",0.0,\"-1,234.5\",+7,0.0\n",
                       "1.5E+00,0,\"-1,234\",7.25,1,,\n"),
       }) {
    EXPECT_EQ(parse_tracks(text), expected) << text;
  }
}

TEST(TracksFile, RefusesNumbersThatCouldBeThousandsOrDecimals) {
  const std::string semicolon_header = "time_s;radio;east_m;north_m;aboard\n";
  expect_error(header + "0,0,\"1,234\",0,0\n", "east_m = \"1,234\": ambiguous");
  expect_error(semicolon_header + "0;0;1.234;0;0\n", "ambiguous");
  expect_error(semicolon_header + "0;0;1,5;2.5;0\n", "north_m = \"2.5\"");
  EXPECT_EQ(parse_tracks(header + "0,0,1.234,0,0\n")[0].get_row(0).position_m.east, 1.234);
}

TEST(TracksFile, CountsLinesAcrossBlocksAndReportsTheFirstError) {
  constexpr std::size_t row_count = 100'000;
  std::string text = "time_s,radio,east_m,north_m,aboard,note\r\n";
  for (std::size_t index = 0; index < row_count; ++index) {
    text += fmt::format("{},{},1.25,2,0,\"two\r\nlines\"\r\n", index / 2, index % 2);
  }
  EXPECT_EQ(parse_tracks(text)[1].get_row_count(), row_count / 2);
  expect_error(text + "0,0,1.25,2,0\r\n" + text + "x,0,0,0,0\r\n",
               fmt::format("tracks.csv:{}: radio 0: time_s = 0 follows", 2 * row_count + 2));
}

}  // namespace
}  // namespace ridgeline
