#include "daemon/fixtures.hpp"
#include "daemon/view_formats.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

class ViewExportTest : public testing::Test {
 public:
  IncidentInfo incident = make_incident();
  ViewSnapshot view = make_view();
};

TEST_F(ViewExportTest, ARecoveredPositionHasTheTimeOfItsSample) {
  view.entries[3].fix_time_s = 61;
  EXPECT_THAT(format_view_gpx(incident, view), HasSubstr("<time>2027-08-14T06:01:01.000Z"));
  EXPECT_THAT(format_view_geojson(incident, view), HasSubstr("2027-08-14T06:01:01.000Z"));
}

TEST_F(ViewExportTest, TheTimeOfAnExportIgnoresAWrongWallClock) {
  view.host_unix_time_us -= 100 * microseconds_per_second;
  view.entries[0] = view.entries[3] = {};
  EXPECT_THAT(format_view_gpx(incident, view), HasSubstr("<time>2027-08-14T06:16:40.000Z"));
  EXPECT_THAT(format_view_geojson(incident, view), HasSubstr("2027-08-14T06:16:40.000Z"));
}

TEST_F(ViewExportTest, AGpxLongitudeIsBelow180) {
  incident.origin.longitude_deg = 180;
  EXPECT_THAT(format_view_gpx(incident, view), HasSubstr("lon=\"-180.0000000\""));
}

TEST(RosterTextTest, SurrogatesAreNotUtf8) {
  EXPECT_FALSE(is_valid_utf8("Alice \xED\xA0\xBD\xED\xB4\xA5"));
  EXPECT_TRUE(is_valid_utf8("Alice \xF0\x9F\x94\xA5 \xED\x9F\xBF"));
}

}  // namespace
}  // namespace ridgeline
