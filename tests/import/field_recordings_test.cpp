#include <algorithm>
#include <numeric>

#include "import/timestamp.hpp"
#include "import_support.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int noon_s = 12 * 3600;

/// Returns a track that starts at `east_m` and moves 60 m east in a minute.
std::string format_named_track(const std::string& name, double east_m, int start_s) {
  return fmt::format("<trk><name>{}</name><trkseg>{}{}</trkseg></trk>", name,
                     format_point(east_m, start_s), format_point(east_m + 60, start_s + 60));
}

/// Returns 12 points a minute apart from noon, in file order, with the given errors in time.
std::vector<std::string> format_walk(double speed_mps, const std::function<int(int)>& get_error_s) {
  std::vector<std::string> points;
  points.reserve(12);
  for (int index = 0; index < 12; ++index) {
    points.push_back(
        format_point(speed_mps * 60 * index, noon_s + 60 * index + get_error_s(index)));
  }
  return points;
}

ImportResult import_walk(const std::vector<std::string>& points) {
  return import_points(std::accumulate(points.begin(), points.end(), std::string()));
}

TEST(ImportJoining, KeepsInterleavedTeamsApart) {
  for (const auto& [first, second] : {std::pair("Team 1", "Team 2"), std::pair("", "")}) {
    const ImportResult result = import_texts({format_file(
        format_named_track(first, 0, 0) + format_named_track(second, 2500, 0) +
        format_named_track(second, 2560, 3600) + format_named_track(first, 60, 3660))});
    ASSERT_EQ(result.scenario.get_radio_count(), 2U);
    EXPECT_NEAR(get_progress_m(result, 4000, 0), 120, 0.05);
    EXPECT_NEAR(get_progress_m(result, 4000, 1), 120, 0.05);
  }
}

TEST(ImportJoining, FollowsTheNamesOfTeamsThatExchangeLocations) {
  const ImportResult result = import_texts(
      {format_file(format_named_track("A", 0, 0) + format_named_track("B", 500, 0) +
                   format_named_track("B", 60, 3600) + format_named_track("A", 560, 3600))});
  ASSERT_EQ(result.scenario.get_radio_count(), 2U);
  EXPECT_EQ(result.scenario.roster[0].name, "A");
  EXPECT_NEAR(get_progress_m(result, 4000, 0), 620, 0.05);
}

TEST(ImportJoining, IgnoresCaseAndWhitespaceInNames) {
  const std::string text =
      format_file(format_named_track("Team\u00A01", 0, 0) + format_named_track("TEAM 1", 60, 600));
  EXPECT_EQ(import_texts({text}).scenario.get_radio_count(), 1U);
}

TEST(ImportJoining, JoinsDifferentNamesOnlyOnRequest) {
  const std::string text =
      format_file(format_named_track("Day 1", 0, 0) + format_named_track("Day 2", 60, 600));
  const ImportResult result = import_texts({text});
  EXPECT_EQ(result.scenario.get_radio_count(), 2U);
  EXPECT_THAT(result.summary, HasSubstr("--ignore-track-names"));
  EXPECT_EQ(import_texts({text}, {.ignores_track_names = true}).scenario.get_radio_count(), 1U);
}

void expect_one_replaced_time(int wrong_index, int error_s, double speed_mps) {
  SCOPED_TRACE(fmt::format("index {}, error {} s, {} m/s", wrong_index, error_s, speed_mps));
  std::vector<std::string> points =
      format_walk(speed_mps, [&](int index) { return index == wrong_index ? error_s : 0; });
  for (int order_index = 0; order_index < 2; ++order_index) {
    const ImportResult result = import_walk(points);
    EXPECT_NEAR(result.scenario.duration_s, 660, speed_mps == 0 ? 60 : 1);
    EXPECT_NEAR(get_progress_m(result, 300), 300 * speed_mps, 0.1);
    EXPECT_THAT(result.summary, HasSubstr("neighboring points replaced: 1\n"));
    std::reverse(points.begin(), points.end());
  }
}

TEST(ImportTimes, OneWrongTimeDoesNotStretchARecording) {
  for (int wrong_index = 0; wrong_index < 12; ++wrong_index) {
    for (const int error_s : {-40'000, -3600, 3600, 40'000}) {
      expect_one_replaced_time(wrong_index, error_s, 1.2);
      expect_one_replaced_time(wrong_index, error_s, 0);
    }
  }
  expect_one_replaced_time(1, -600, 1.2);
  expect_one_replaced_time(3, 270, 1.2);
}

TEST(ImportTimes, ReplacesAShortRunOfWrongTimes) {
  const ImportResult result =
      import_walk(format_walk(1, [](int index) { return index >= 4 && index < 8 ? 7200 : 0; }));
  EXPECT_EQ(result.scenario.duration_s, 660);
  EXPECT_NEAR(get_progress_m(result, 330), 330, 0.05);
}

TEST(ImportTimes, KeepsTheTimesOfUnsortedPoints) {
  for (std::size_t first = 0; first < 12; ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      std::vector<std::string> points = format_walk(1, [](int) { return 0; });
      std::swap(points[first], points[second]);
      const ImportResult result = import_walk(points);
      EXPECT_EQ(result.scenario.duration_s, 660) << first << ' ' << second;
      EXPECT_THAT(result.summary, Not(HasSubstr("replaced"))) << first << ' ' << second;
    }
  }
}

TEST(ImportTimes, KeepsALongPauseAndNamesTheOptionsThatCutIt) {
  const ImportResult result =
      import_walk(format_walk(1, [](int index) { return index >= 10 ? 7200 : 0; }));
  EXPECT_EQ(result.scenario.duration_s, 7860);
  EXPECT_THAT(result.summary,
              HasSubstr("--since 2027-08-14T14:10:00Z or --until 2027-08-14T12:09:00Z"));
}

TEST(ImportTimes, SinceAndUntilSelectOneSideOfAnOldSegment) {
  const std::string text = format_file(format_track(
      format_point({0, 0}, "2027-07-11T10:00:00Z") + format_point({50, 0}, "2027-07-11T10:01:00Z") +
      "</trkseg><trkseg>" + format_point(0, 0) + format_point({50, 0}) + format_point(100, 120) +
      format_point(200, 240)));
  const auto import_window = [&](std::string_view since, std::string_view until) {
    return import_texts({text}, {.window = parse_time_window(since, until)}).scenario.duration_s;
  };
  EXPECT_THAT([&] { import_window("", ""); },
              throws_input_error("--since 2027-08-14T00:00:00Z or --until 2027-07-11T10:01:00Z"));
  EXPECT_EQ(import_window("2027-08-14T00:00:00Z", ""), 240);
  EXPECT_EQ(import_window("", "2027-07-11T10:01:00Z"), 60);
  EXPECT_EQ(import_window("2027-08-14", "2027-08-14"), 240);
  EXPECT_THAT([&] { import_window("2027-08-15", ""); }, throws_input_error("no file has a point"));
  EXPECT_THAT([&] { import_window("2027-08-15", "2027-08-14"); }, throws_input_error("is later"));
}

TEST(ImportTimes, RefusesATimestampWithoutSeconds) {
  for (const char* text : {"2027-08-14", "2027-08-14T", "2027-08-14T10:00",
                           "2027-08-14T10:00:", "2027-08-14T10:00:Z", "2027-08-14T10:00+02:00"}) {
    EXPECT_FALSE(parse_timestamp(text)) << text;
  }
}

TEST(ImportTimes, KeepsThePointOfALeapSecond) {
  const std::string points =
      format_point({0, 0}, "2016-12-31T23:59:59Z") + format_point({1, 0}, "2016-12-31T23:59:60Z") +
      format_point({2, 0}, "2017-01-01T00:00:00Z") + format_point({3, 0}, "2017-01-01T00:00:01Z");
  EXPECT_THAT(import_points(points).summary, HasSubstr("4 points over 2 s"));
  EXPECT_FALSE(parse_timestamp("2016-12-31T23:59:61Z"));
}

TEST(ImportFile, KeepsTheCompletePointsAtEveryTruncationOffset) {
  const std::string two_points = "<gpx><trk><trkseg>" + format_point(0, 0) + format_point(10, 10);
  const std::string three_points = two_points + format_point(20, 30);
  const std::string text = three_points + "</trkseg></trk></gpx>";
  for (std::size_t size = two_points.size(); size < text.size(); ++size) {
    const ImportResult result = import_texts({text.substr(0, size)});
    EXPECT_EQ(result.scenario.duration_s, size + 1 < three_points.size() ? 10 : 30) << size;
    EXPECT_THAT(result.summary, HasSubstr("the file is truncated at line")) << size;
  }
  EXPECT_EQ(import_texts({two_points + std::string(512, '\0')}).scenario.duration_s, 10);
  EXPECT_THAT([&] { import_texts({text.substr(0, 30)}); },
              throws_input_error("truncated before its first complete point"));
  EXPECT_THAT([&] { import_texts({two_points + "</trk>" + format_point(20, 30)}); },
              throws_input_error("file0.gpx:3: invalid XML"));
}

TEST(ImportFile, ConvertsTheDeclaredEncoding) {
  const auto import_name = [](const std::string& encoding, const std::string& name,
                              const std::string& byte_order_mark = "") {
    return import_texts({byte_order_mark + "<?xml version='1.0' encoding='" + encoding + "'?>\n" +
                         format_file(format_named_track(name, 0, 0))})
        .scenario.roster.at(0)
        .name;
  };
  EXPECT_EQ(import_name("windows-1252",
                        "N\xFA\xF1"
                        "ez \x80"),
            "Núñez €");
  EXPECT_EQ(import_name("Windows-1250", "\xA3ukasz"), "Łukasz");
  EXPECT_EQ(import_name("windows-1252", "Núñez", "\uFEFF"), "Núñez");
  EXPECT_EQ(import_name("utf-16", "Núñez"), "Núñez");
  EXPECT_THAT([&] { import_name("US-ASCII", "Núñez"); },
              throws_input_error("file0.gpx:2: the text is not valid US-ASCII"));
  EXPECT_THAT([&] { import_name("none", "A"); }, throws_input_error("unknown encoding \"none\""));
}

}  // namespace
}  // namespace ridgeline
