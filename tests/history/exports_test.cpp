#include "history/exports.hpp"

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "history/history_fixture.hpp"

namespace ridgeline::history {
namespace {

using testing::HasSubstr;

class ExportTest : public HistoryTest {
 protected:
  ExportTest() {
    set_roster({{"Post", "", ""}, {markup_name, "@SUM(A1)", ""}});
    record_until(42);
    restart_post(45);
    entries[1].has_emergency = true;
    events = {{event_kinds::zone_set, std::nullopt, "-1+1"}};
    record_until(55);
  }

  std::string create_export(decltype(ExportFormat::write_export) write_export,
                            TimeRange range = {start_unix_s + 20, start_unix_s + 50}) {
    FileReader reader(get_path());
    std::string text;
    write_export(reader, {range, {.radio = 1}}, [&](std::string_view part) { text += part; });
    return text;
  }

  const std::string markup_name = "=\"Zoë\",</name>&amp;";
};

TEST_F(ExportTest, GpxHasASegmentOnEachSideOfAGap) {
  pugi::xml_document document;
  ASSERT_TRUE(document.load_string(create_export(write_gpx).c_str()));
  const pugi::xml_node track = document.child("gpx").child("trk");
  EXPECT_EQ(track.child_value("name"), markup_name);
  EXPECT_EQ(track.select_nodes("trkseg[1]/trkpt").size(), 3U);
  EXPECT_EQ(track.select_nodes("trkseg[2]/trkpt").size(), 1U);
  const pugi::xml_node point = track.child("trkseg").child("trkpt");
  EXPECT_STREQ(point.child_value("time"), "2027-01-15T08:00:20.000Z");
  EXPECT_STREQ(point.child_value("desc"), "radius 9 m");
  EXPECT_NEAR(point.attribute("lat").as_double(), 39.5009, 1e-5);
  EXPECT_NEAR(point.attribute("lon").as_double(), -120.99977, 1e-5);
}

TEST_F(ExportTest, GeoJsonHasAPointForASegmentOfOnePosition) {
  const nlohmann::json features = nlohmann::json::parse(create_export(write_geojson))["features"];
  ASSERT_EQ(features.size(), 2U);
  EXPECT_EQ(features[0]["properties"]["name"], markup_name);
  EXPECT_EQ(features[0]["properties"]["radii_m"], nlohmann::json({9, 9, 9}));
  EXPECT_EQ(features[0]["geometry"]["type"], "LineString");
  EXPECT_EQ(features[1]["geometry"]["type"], "Point");
  EXPECT_NEAR(features[1]["geometry"]["coordinates"][1], 39.5009, 1e-5);
  EXPECT_EQ(features[1]["properties"]["times"][0], "2027-01-15T08:00:50.000Z");
}

TEST_F(ExportTest, CsvHasNoFormula) {
  const std::string csv = create_export(write_events_csv);
  EXPECT_THAT(csv, HasSubstr("\r\n2027-01-15T08:00:46.000Z,gnss,\"emergency_active\",1,"
                             "\" =\"\"Zoë\"\",</name>&amp;\",\" @SUM(A1)\",\"\",,\"\",39.5009"));
  EXPECT_THAT(csv, HasSubstr("\"zone_set\",,,,,,\" -1+1\",,,,\r\n"));
  EXPECT_EQ(std::ranges::count(csv, '\n'), 4);
}

TEST_F(ExportTest, CsvOmitsAPositionOfTheNumbersEarlierHolder) {
  restart_post(56);
  set_roster({{"Post", "", ""}, {"Cy", "", ""}});
  record_until(58);
  EXPECT_THAT(create_export(write_events_csv, {start_unix_s + 57, start_unix_s + 58}),
              HasSubstr("\"emergency_active\",1,\"Cy\",\"\",\"\",,\"\",,,,\r\n"));
}

TEST_F(ExportTest, EmptyRangeGivesValidFiles) {
  EXPECT_TRUE(pugi::xml_document().load_string(create_export(write_gpx, {0, 1}).c_str()));
  EXPECT_TRUE(nlohmann::json::parse(create_export(write_geojson, {0, 1}))["features"].empty());
}

}  // namespace
}  // namespace ridgeline::history
