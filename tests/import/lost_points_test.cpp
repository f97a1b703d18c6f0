#include <gtest/gtest-spi.h>

#include "import/import_support.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string format_walk(int start_s, int end_s) {
  std::string text;
  for (int time_s = start_s; time_s < end_s; ++time_s) {
    text += format_point(time_s, time_s);
  }
  return text;
}

TEST(ImportFile, KeepsARecordingThatResumesAfterAPowerLoss) {
  const std::string first_part = "<gpx><trk><trkseg>" + format_walk(0, 10);
  const std::string points = format_walk(20, 100);
  const std::string document = "<?xml version='1.0'?>" + format_file(format_track(points));
  for (const std::string& second_part :
       {document, format_track(points), "<trkseg>" + points + "</trkseg>",
        std::string(512, '\0') + document, "<trkpt lat='1' lon='2'><time>2027-0" + document,
        "</trkseg></trk></gpx>" + points, "</trkseg></trk></gpx>" + std::string(9, '\0') + document,
        "</trkseg></trk><trk>" + points + "</trk></gpx>"}) {
    EXPECT_THAT(import_texts({first_part + second_part}).summary, HasSubstr("90 points over 99 s"))
        << second_part.substr(0, 40);
  }
}

TEST(ImportFile, KeepsARecordingThatResumesAfterACutAtAnyOffsetOfAPoint) {
  const std::string first_part = "<gpx><trk><trkseg>" + format_walk(0, 10);
  const std::string point = format_point(10, 10);
  const std::string track = format_track(format_walk(20, 100));
  for (const std::string& second_part :
       {format_walk(20, 100), format_walk(20, 100) + "</trkseg></trk></gpx>",
        "\n<trkseg>" + format_walk(20, 100) + "</trkseg></trk></gpx>", track + "</gpx>",
        std::string(9, '\0') + "<?xml version='1.0'?>" + format_file(track),
        "</trkseg></trk>" + track + "</gpx>"}) {
    for (std::size_t size = 1; size <= point.rfind('>'); ++size) {
      const std::string text = (first_part + point.substr(0, size)).append(second_part);
      const std::string summary = import_texts({text}).summary;
      EXPECT_THAT(summary, HasSubstr("90 points over 99 s")) << text.substr(first_part.size(), 150);
      EXPECT_THAT(summary, HasSubstr("interrupted writes skipped: 1"));
    }
  }
}

TEST(ImportFile, KeepsARecordingThatResumesAfterACutInACommentOrCdata) {
  for (const std::string section : {"<!-- a <b>c</b> -->", "<![CDATA[a <b>c</b>]]>"}) {
    const std::string rest =
        format_walk(20, 90) + section + format_walk(90, 100) + "</trkseg></trk></gpx>";
    for (std::size_t size = 1; size < section.size(); ++size) {
      const std::string first_part =
          "<gpx><trk><trkseg>" + format_walk(0, 10) + section.substr(0, size);
      EXPECT_THAT(import_texts({first_part + rest}).summary, HasSubstr("90 points over 99 s"))
          << section.substr(0, size);
    }
  }
}

TEST(ImportFile, KeepsAllPointsAfterADocumentTypeWithDeclarations) {
  EXPECT_THAT(import_texts({"<!DOCTYPE gpx [<!ENTITY a 'b'>]>" +
                            format_file(format_track(format_walk(0, 10)))})
                  .summary,
              testing::AllOf(HasSubstr("10 points"), Not(HasSubstr("interrupted"))));
}

TEST(ImportFile, ReportsAnotherSyntaxErrorAfterAnInterruptionWithItsLine) {
  const std::string start =
      "<gpx><trk><trkseg>" + format_walk(0, 2) + "<trkpt\nlat='1" + format_walk(5, 6);
  for (const std::string error :
       {"<trkpt lat='1' lon='2'><ele>1</e></trkpt>", "<desc>a < b</desc>"}) {
    EXPECT_THAT([&] { import_texts({start + error + format_walk(7, 9)}); },
                throws_input_error("file0.gpx:5: invalid XML"));
  }
}

TEST(ImportTimes, KeepsEveryPointAcrossABackwardStepOfTheClock) {
  for (const int step_s : {18, 300, 3600, 43'200}) {
    for (const int step_index : {100, 700}) {
      std::string points;
      for (int index = 0; index < 800; ++index) {
        points += format_point(index, 50'000 + index - (index < step_index ? 0 : step_s));
      }
      const std::string summary = import_points(points).summary;
      EXPECT_THAT(summary, HasSubstr("800 points over 799 s"));
      EXPECT_THAT(summary,
                  HasSubstr(fmt::format("ambiguous: the time steps back by {} s", step_s)));
      EXPECT_THAT(summary,
                  HasSubstr("wrong either in the shorter part (assumed) or in the longer"));
      EXPECT_THAT(summary, HasSubstr(fmt::format("shifted by {:+} s: 100\n",
                                                 step_index == 100 ? -step_s : step_s)));
    }
  }
}

/// Imports a walk of 800 s at 1 m/s whose points from 300 to `end_index` are `error_s` off.
ImportResult import_temporary_error(int error_s, int end_index) {
  std::string points;
  for (int index = 0; index < 800; ++index) {
    points += format_point(index, 7200 + index + (index >= 300 && index < end_index ? error_s : 0));
  }
  return import_points(points);
}

TEST(ImportTimes, KeepsTheTimesAroundATemporaryClockError) {
  for (const int error_s : {-3600, -100, 100, 3600}) {
    for (const int end_index : {310, 330, 350, 380, 520, 700, 790}) {
      const ImportResult result = import_temporary_error(error_s, end_index);
      SCOPED_TRACE(result.summary);
      EXPECT_THAT(result.summary, HasSubstr("800 points over 799 s from 2027-08-14T02:00:00Z"));
      for (int time_s = 0; time_s < 800; time_s += 50) {
        EXPECT_NEAR(get_progress_m(result, time_s), time_s, 0.1);
      }
    }
  }
}

TEST(ImportTimes, NamesBothCausesOfStepsThatCancelAndTheShiftedPoints) {
  // These points are also those of a clock that is 100 s ahead at first, and a pause of 100 s.
  EXPECT_THAT(
      import_temporary_error(-100, 700).summary,
      HasSubstr(
          "  ambiguous: the time steps back by 100 s after 2027-08-14T02:04:59Z; an "
          "equal step forward is either the same clock error (assumed) or a pause of the logger\n"
          "  points recorded from 2027-08-14T02:03:20Z to 2027-08-14T02:09:59Z "
          "shifted by +100 s: 400\n"));
}

TEST(ImportTimes, KeepsTheTimesOfRoundTripsInDescendingOrder) {
  // These points are also those of two consecutive round trips with a clock step between them.
  std::string points;
  for (const int start_s : {7200, 3600}) {
    for (int index = 0; index < 400; ++index) {
      points += format_point(std::min(index, 400 - index), start_s + index);
    }
  }
  const std::string summary = import_points(points).summary;
  EXPECT_THAT(summary, HasSubstr("800 points over 3999 s"));
  EXPECT_THAT(summary, HasSubstr("ambiguous: the time steps back by 4000 s after "
                                 "2027-08-14T02:06:39Z; either the order of the points is wrong"));
  EXPECT_THAT(summary, Not(HasSubstr("shifted")));
}

TEST(ImportTimes, KeepsTheTimesOfSegmentsInDescendingOrder) {
  // The morning leads from camp to 600 m, and the afternoon from 900 m back to camp.
  std::string afternoon;
  for (int index = 0; index <= 900; ++index) {
    afternoon += format_point(900 - index, 20'000 + index);
  }
  const std::string summary =
      import_points(afternoon + "</trkseg><trkseg>" + format_walk(0, 600)).summary;
  EXPECT_THAT(summary, HasSubstr("1501 points over 20900 s"));
  EXPECT_THAT(summary, HasSubstr("either the order of the points is wrong (assumed)"));
}

TEST(ImportTimes, TakesNoDuplicatesDuringARestAndAnEqualPauseForAClockError) {
  std::string points;
  for (const auto& [start_s, end_s] : {std::pair{0, 300}, {240, 700}, {760, 900}}) {
    for (int time_s = start_s; time_s < end_s; ++time_s) {
      points += format_point(std::min(time_s, 200) + std::clamp(time_s - 400, 0, 200), time_s);
    }
  }
  const std::string summary = import_points(points).summary;
  EXPECT_THAT(summary, HasSubstr("840 points over 899 s"));
  EXPECT_THAT(summary, Not(HasSubstr("shifted")));
}

TEST(ImportTimes, TakesNoClockStepDuringARestForDuplicates) {
  // The rest lasts from 300 to 620 s, and the clock steps back by 300 s at 610 s.
  std::string points;
  for (int time_s = 0; time_s < 1000; ++time_s) {
    points += format_point(time_s - std::clamp(time_s - 300, 0, 320),
                           time_s < 610 ? time_s : time_s - 300);
  }
  const std::string summary = import_points(points).summary;
  EXPECT_THAT(summary, HasSubstr("1000 points over 999 s"));
  EXPECT_THAT(summary, HasSubstr("ambiguous: the time steps back by 300 s"));
}

TEST(ImportTimes, KeepsEveryPointOfAShortClockErrorThatEndsInAGap) {
  std::string points = format_walk(0, 300);
  for (int index = 300; index < 330; ++index) {
    points += format_point(index, index - 100);
  }
  const std::string summary = import_points(points + format_walk(380, 800)).summary;
  EXPECT_THAT(summary, HasSubstr("750 points"));
  EXPECT_THAT(summary, HasSubstr("ambiguous: the time steps back by 100 s"));
}

TEST(ImportTimes, KeepsEveryPointIfAForwardStepIsSlightlyShorterThanTheBackwardOne) {
  for (const int forward_step_s : {3570, 3599}) {
    std::string points = format_walk(7000, 7300);
    for (int time_s = 7300; time_s < 7800; ++time_s) {
      points += format_point(time_s, time_s - 3600 + (time_s < 7400 ? 0 : forward_step_s));
    }
    EXPECT_THAT(import_points(points).summary, HasSubstr("800 points")) << forward_step_s;
  }
}

TEST(ImportTimes, TakesNoGapOrOtherPauseForAForwardClockStep) {
  // The first 200 points are 30 s ahead. The walker continues during the gap, but not the pause.
  for (const auto& [gap_s, gap_m] : {std::pair{30, 30}, {40, 0}}) {
    std::string points;
    for (int index = 0; index < 800; ++index) {
      points += index < 300 ? format_point(index, index + (index < 200 ? 30 : 0))
                            : format_point(index + gap_m, index + gap_s);
    }
    EXPECT_THAT(import_points(points).summary,
                HasSubstr(fmt::format("over {} s from 2027-08-14T00:00:00Z", 799 + gap_s)));
  }
}

TEST(ExpectedFailureImportTest, TakesNoPauseOfTheLengthOfAStepForAForwardClockStep) {
  // The first 200 points are 30 s ahead. A temporary error of -30 s gives the same points.
  std::string points;
  for (int index = 0; index < 800; ++index) {
    points += format_point(index, index + (index < 200 || index >= 700 ? 30 : 0));
  }
  const std::string summary = import_points(points).summary;
  EXPECT_THAT(summary, HasSubstr("or a pause of the logger"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(summary, HasSubstr("over 829 s from 2027-08-14T00:00:00Z")),
                          "summary");
}

TEST(ImportTimes, ReportsNoAmbiguityForRepeatedOrUnsortedPoints) {
  for (const std::string& points :
       {format_walk(0, 500) + format_walk(300, 800), format_walk(400, 800) + format_walk(0, 400),
        format_walk(0, 400) + format_walk(401, 402) + format_walk(400, 401) +
            format_walk(402, 800)}) {
    EXPECT_THAT(import_points(points).summary, Not(HasSubstr("ambiguous")));
  }
}

TEST(ImportTimes, TakesNoRepeatedUnsortedOrBrieflyMisdatedPartForAClockStep) {
  const auto format_misdated = [](int offset_s) {
    std::string points = format_walk(0, 400);
    for (int index = 400; index < 420; ++index) {
      points += format_point(index, index + offset_s);
    }
    return points + format_walk(420, 800);
  };
  for (const std::string& points :
       {format_walk(0, 500) + format_walk(300, 800), format_walk(400, 800) + format_walk(0, 400),
        format_misdated(300), format_misdated(-300)}) {
    EXPECT_THAT(import_points(points).summary, HasSubstr("points over 799 s"));
  }
}

/// Returns a walk at 1.2 m/s, with a clock that is `error_s` off.
std::string format_sparse_walk(int start_s, int end_s, int interval_s, int error_s) {
  std::string text;
  for (int time_s = start_s; time_s < end_s; time_s += interval_s) {
    text += format_point(1.2 * time_s, 7200 + time_s + error_s);
  }
  return text;
}

TEST(ImportTimes, KeepsAPauseOfTheLoggerDuringWhichItsClockStepsBack) {
  for (const int pause_s : {600, 2400, 3500}) {
    const ImportResult result =
        import_points(format_sparse_walk(0, 7200, 5, 0) + "</trkseg><trkseg>" +
                      format_sparse_walk(7200 + pause_s, 14'400, 5, -3600));
    SCOPED_TRACE(result.summary);
    EXPECT_THAT(result.summary, HasSubstr(fmt::format("{} points over", (14'400 - pause_s) / 5)));
    EXPECT_THAT(result.summary, HasSubstr("assumed a pause of"));
    EXPECT_NEAR(get_progress_m(result, 14'000), 1.2 * 14'000, 5);
  }
}

TEST(ImportTimes, TakesNoDriveInAPauseForAWalkBeyondAStepOfAWholeHour) {
  std::string points = format_sparse_walk(0, 7200, 5, 0) + "</trkseg><trkseg>";
  for (int time_s = 7800; time_s < 12'000; time_s += 5) {
    points += format_point(1.2 * time_s + 3000, 3600 + time_s);
  }
  EXPECT_THAT(import_points(points).summary, HasSubstr("shifted by +3600 s"));
}

TEST(ImportTimes, FindsAClockStepInAnIntervalThatIsLongerThanItsNeighbors) {
  const ImportResult result =
      import_points(format_sparse_walk(0, 1800, 4, 0) + format_sparse_walk(1816, 3000, 4, -3600));
  EXPECT_THAT(result.summary, HasSubstr("746 points over 2996 s from 2027-08-14T02:00:00Z"));
  EXPECT_THAT(result.summary, HasSubstr("ambiguous"));
}

TEST(ImportTimes, NamesAPossibleClockStepInAPauseIfTheTimesCanBeRight) {
  const std::string summary =
      import_points(format_sparse_walk(0, 1200, 5, 0) + format_sparse_walk(1800, 3000, 5, -3600))
          .summary;
  EXPECT_THAT(summary, HasSubstr("either the order of the points is wrong (assumed)"));
}

TEST(ImportTimes, TakesNoOverlapOfTwoLoggersOfOneCarrierForAClockStep) {
  std::string points = format_sparse_walk(0, 2000, 5, 0);
  for (int time_s = 1002; time_s < 3000; time_s += 5) {
    points += format_point(1.2 * time_s + 10, 7200 + time_s);
  }
  EXPECT_THAT(import_points(points).summary, Not(HasSubstr("shifted")));
}

TEST(ImportTimes, SinceAndUntilApplyToTheShiftedTimes) {
  const std::string text = format_file(
      format_track(format_sparse_walk(0, 9000, 5, 0) + format_sparse_walk(9000, 14'400, 5, -3600)));
  const auto import_window = [&](std::string_view since, std::string_view until) {
    return import_texts({text}, {.window = parse_time_window(since, until)}).summary;
  };
  EXPECT_THAT(import_window("2027-08-14T04:00:00Z", ""),
              HasSubstr("1440 points over 7195 s from 2027-08-14T04:00:00Z"));
  EXPECT_THAT(import_window("", "2027-08-14T04:00:00Z"), HasSubstr("1441 points over 7200 s"));
  EXPECT_THAT(import_window("", "2027-08-14T04:00:00Z"), Not(HasSubstr("another dropped")));
}

TEST(Import, KeepsTheShortIntervalsOfASparseDrive) {
  // Each drive begins at `start_s`, lasts 90 s at 28 m/s, and is preceded and followed by a rest.
  for (const auto& [start_s, times_s] : std::vector<std::pair<int, std::vector<int>>>{
           {0, {0, 30, 58, 60, 90, 110, 130, 150, 170, 190, 210, 230}},
           {0, {0, 2, 30, 32, 90, 110, 130, 150, 170, 190, 210, 230}},
           {200, {0, 20, 40, 60, 80, 100, 210, 212, 240, 242, 290, 310}},
           {200, {0, 20, 40, 60, 80, 100, 120, 140, 160, 210, 212, 240}}}) {
    std::string points;
    for (const int time_s : times_s) {
      points += format_point(28 * std::clamp(time_s - start_s, 0, 90), time_s);
    }
    EXPECT_THAT(import_points(points).summary, HasSubstr("12 points over"))
        << testing::PrintToString(times_s);
  }
}

TEST(ImportTimes, ARouteKeepsOnlyTimesThatCanBeArrivals) {
  const auto import_route = [](const std::vector<std::string>& times) {
    std::string points;
    for (std::size_t index = 0; index < times.size(); ++index) {
      points += fmt::format("<rtept lat='{}' lon='0'><time>2027-08-{}Z</time></rtept>",
                            1 + 0.005 * static_cast<double>(index), times[index]);
    }
    return import_texts({format_file("<rte>" + points + "</rte>")}).summary;
  };
  // In order, reversed, with a repeated time, and with a wrong one.
  for (const std::vector<std::string>& times : std::vector<std::vector<std::string>>{
           {"10T09:00:00", "10T09:10:00", "10T09:20:00", "10T09:30:00", "10T09:40:00"},
           {"10T09:40:00", "10T09:30:00", "10T09:20:00", "10T09:10:00", "10T09:00:00"},
           {"10T09:00:00", "10T09:10:00", "10T09:10:00", "10T09:30:00", "10T09:40:00"},
           {"10T09:00:00", "10T09:10:00", "01T09:20:00", "10T09:30:00", "10T09:40:00"}}) {
    EXPECT_THAT(import_route(times), HasSubstr("5 points over 2400 s"));
  }
  for (const std::vector<std::string>& times : std::vector<std::vector<std::string>>{
           {"10T09:00:00", "10T09:01:00", "12T17:00:00", "12T17:01:00", "12T17:02:00"},
           {"10T09:20:00", "10T09:00:00", "10T09:40:00", "10T09:10:00", "10T09:30:00"},
           {"10T09:00:00", "10T09:00:02", "10T09:00:04", "10T09:00:06", "10T09:00:08"}}) {
    EXPECT_THAT(import_route(times), HasSubstr("5 points over 1843 s\n"));
  }
}

TEST(ImportTimes, AssumesNoPauseForOutliersOrADriveAtAClockStep) {
  for (const int step_s : {3600, 2500}) {
    std::string outliers;
    for (int time_s = 9000; time_s < 9015; time_s += 5) {
      outliers += format_point(1.2 * time_s + 800, 7200 + time_s - step_s);
    }
    const ImportResult result = import_points(format_sparse_walk(0, 9000, 5, 0) + outliers +
                                              format_sparse_walk(9015, 14'400, 5, -step_s));
    EXPECT_THAT(result.summary, HasSubstr("2877 points over 14395 s")) << step_s;
    std::string points = format_sparse_walk(0, 18'000, 120, 0);
    for (int time_s = 18'000; time_s < 28'800; time_s += 120) {
      points += format_point(1.2 * time_s + 1200, 7200 + time_s - step_s);
    }
    EXPECT_THAT(import_points(points).summary, HasSubstr("240 points over 28680 s")) << step_s;
  }
}

TEST(ImportTimes, ShiftsNeitherASecondLoggerWithAnOffsetNorAReversedRoundTrip) {
  std::string return_trip;
  for (int time_s = 0; time_s < 5790; time_s += 5) {
    return_trip += format_point(7000 - 1.2 * time_s, 40'000 + time_s);
  }
  for (const std::string& points : {format_sparse_walk(0, 7200, 5, 0) + "</trkseg><trkseg>" +
                                        format_sparse_walk(3600, 9000, 5, 120),
                                    return_trip + format_sparse_walk(0, 7200, 5, 0)}) {
    EXPECT_THAT(import_points(points).summary,
                testing::AllOf(HasSubstr("ambiguous"), Not(HasSubstr("shifted"))));
  }
}

TEST(ImportTimes, AWindowOnOneSideOfAClockStepKeepsItsTimes) {
  const std::string text = format_file(
      format_track(format_sparse_walk(0, 9000, 5, 0) + format_sparse_walk(9000, 14'400, 5, -3600)));
  EXPECT_THAT(
      import_texts({text}, {.window = parse_time_window("2027-08-14T04:40:00Z", "")}).summary,
      HasSubstr("240 points over 1195 s from 2027-08-14T04:40:00Z"));
}

TEST(Import, DropsConvergingFirstFixes) {
  EXPECT_THAT(import_points(format_point(210, 7200) + format_point(104, 7203) +
                            format_sparse_walk(6, 300, 3, 0))
                  .summary,
              HasSubstr("98 points"));
}

TEST(ImportFile, NamesEachTrackThatGetsNoRadio) {
  const std::string text = format_file(
      "<trk><name>Birch</name><trkseg><trkpt lat='0' lon='0'/></trkseg></trk>"
      "<trk><name>Cedar</name><trkseg>" +
      format_walk(0, 10) + "</trkseg></trk>" + format_track(format_walk(60, 70)));
  const ImportResult result =
      import_texts({text}, {.window = parse_time_window("2027-08-14T00:00:30Z", "")});
  EXPECT_EQ(result.scenario.roster.size(), 1U);
  EXPECT_THAT(result.summary,
              HasSubstr("\"Birch\" has no point to import\n  points without a fix dropped: 1"));
  EXPECT_THAT(result.summary, HasSubstr("\"Cedar\" has no point to import"));
}

TEST(ImportFile, SurvivesDeepNestingInATruncatedPoint) {
  std::string text = "<gpx><trk><trkseg>" + format_walk(0, 10) + "<trkpt lat='1' lon='2'>";
  for (int depth = 0; depth < 500'000; ++depth) {
    text += "<a>";
  }
  EXPECT_EQ(import_texts({text}).scenario.duration_s, 9);
}

TEST(Import, DropsDistantEndPointsThatAreScatteredOrHaveAWrongTime) {
  const std::string walk = format_walk(3, 100);
  const std::string misdated = format_point({30'000, 0}, "1987-08-14T00:00:00Z");
  for (const std::string& points :
       {format_point(9000, 1) + format_point(3000, 2) + walk, misdated + walk, walk + misdated}) {
    EXPECT_THAT(import_points(points).summary, HasSubstr("97 points over 96 s"));
  }
  const std::string near_misdated = format_point({2, 0}, "1987-08-14T00:00:00Z");
  EXPECT_THAT(import_points(near_misdated + walk).summary, HasSubstr("98 points"));
}

}  // namespace
}  // namespace ridgeline
