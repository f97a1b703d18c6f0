#include "daemon/view_formats.hpp"

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "daemon/fixtures.hpp"
#include "daemon/monitoring.hpp"
#include "protocol/state/notice.hpp"

namespace ridgeline {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(ViewSnapshotTest, RoundTripsEveryField) {
  ViewSnapshot view = make_view();
  view.observer = 2;
  view.entries[2].has_emergency = true;
  view.entries[2].flag_version = 0x1234'5678'9ABC;
  const std::optional<ViewSnapshot> decoded = decode_view_snapshot(encode_view_snapshot(view));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(format_view_json(make_incident(), *decoded), format_view_json(make_incident(), view));
  EXPECT_EQ(decoded->uptime_us, view.uptime_us);
  EXPECT_EQ(decoded->host_boot_time_us, view.host_boot_time_us);
  EXPECT_TRUE(decoded->is_relay);
}

TEST(ViewSnapshotTest, RefusesAWrongLengthVersionOrStatus) {
  const std::string bytes = encode_view_snapshot(make_view());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_view_snapshot(bytes.substr(0, size))) << "size=" << size;
  }
  EXPECT_FALSE(decode_view_snapshot(bytes + '\0'));
  for (const std::size_t index :
       {std::size_t{3}, bytes.size() - 2 - sizeof(MapEntry::flag_version)}) {
    std::string changed_bytes = bytes;
    ++changed_bytes[index];
    EXPECT_FALSE(decode_view_snapshot(changed_bytes)) << "index=" << index;
  }
}

TEST(ViewJsonTest, HasWhatAClientNeedsToAgeAnEntry) {
  const json view = json::parse(format_view_json(make_incident(), make_view()));
  EXPECT_EQ(view["uptime_ms"], 734'512);
  EXPECT_EQ(view["boot_id"], "00000000000000ab");
  // One degree of longitude is 86,013.4 m at this latitude.
  EXPECT_EQ(view["entries"][0], json::parse(R"({
    "radio": 0, "status": "live", "emergency": false, "east_m": 1000, "north_m": 0,
    "latitude_deg": 39.4999994, "longitude_deg": -120.9883739, "radius_m": 54.25, "age_s": 7.5,
    "estimate_time_s": 1000, "motion": {"aboard": false, "speed_ceiling_mps": 0, "foot_limit_s": 20},
    "fix": {"time_s": 970, "east_m": 990, "north_m": -0.5}})"));
  EXPECT_EQ(view["entries"][2]["motion"]["speed_ceiling_mps"], 12.5);
}

TEST(ViewJsonTest, UnknownHasNoPositionAndRecoveredHasNoFix) {
  const json entries = json::parse(format_view_json(make_incident(), make_view()))["entries"];
  EXPECT_EQ(entries[1], json::parse(R"({"radio": 1, "status": "unknown", "emergency": false})"));
  EXPECT_FALSE(entries[3].contains("fix"));
  EXPECT_EQ(entries[3]["last_known"]["time_s"], 900);
}

TEST(ViewJsonTest, StatesTheTimeOfARaiseThatHasOne) {
  const auto format_entry = [](const core::Notice& notice) {
    ViewSnapshot view = make_view();
    view.entries[1].has_emergency = notice.is_raised;
    view.entries[1].flag_version = notice.get_version();
    return json::parse(format_view_json(make_incident(), view))["entries"][1];
  };
  EXPECT_EQ(format_entry({.time_s = 930, .is_raised = true, .sequence = 3})["emergency_time_s"],
            930);
  EXPECT_FALSE(format_entry({.time_s = 930}).contains("emergency_time_s"));
  EXPECT_FALSE(format_entry(core::first_raise_notice).contains("emergency_time_s"));
}

TEST(IncidentJsonTest, KeepsRosterTextAndNamesUnlistedRadios) {
  const json incident = json::parse(format_incident_json(make_incident()));
  EXPECT_EQ(incident["roster"][0]["name"], markup_name);
  EXPECT_EQ(incident["roster"][1]["name"], "Radio 1");
  EXPECT_EQ(incident["motion"]["vehicle_speed_mps"], 35);
  EXPECT_EQ(incident["origin"]["longitude_deg"], -121);
}

TEST(GeoJsonTest, HasOneFeaturePerRadioWithLongitudeFirst) {
  ViewSnapshot view = make_view();
  view.entries[1].has_emergency = true;
  const json features = json::parse(format_view_geojson(make_incident(), view))["features"];
  ASSERT_EQ(features.size(), 4U);
  EXPECT_EQ(features[0]["geometry"]["coordinates"], json({-120.9883739, 39.4999994}));
  EXPECT_EQ(features[0]["properties"]["name"], markup_name);
  EXPECT_EQ(features[0]["properties"]["radius_m"], 54.25);
  EXPECT_TRUE(features[1]["geometry"].is_null());
  EXPECT_EQ(features[1]["properties"]["emergency"], true);
  EXPECT_EQ(features[2]["properties"]["time"], "2027-08-14T06:15:10.000Z");
  EXPECT_EQ(features[3]["properties"]["status"], "recovered");
}

TEST(GpxTest, HasOneWaypointPerPositionAndKeepsMarkupAsText) {
  IncidentInfo incident = make_incident();
  incident.roster[2].name = "a\x01z\xEF\xBF\xBF";
  pugi::xml_document document;
  ASSERT_TRUE(document.load_string(format_view_gpx(incident, make_view()).c_str()));
  const pugi::xpath_node_set waypoints = document.select_nodes("/gpx/wpt");
  ASSERT_EQ(waypoints.size(), 3U);
  EXPECT_STREQ(waypoints[0].node().child_value("name"), markup_name);
  EXPECT_STREQ(waypoints[0].node().attribute("lon").value(), "-120.9883739");
  EXPECT_STREQ(waypoints[0].node().child_value("desc"),
               "live: confirmed at most 8 s ago, radius 55 m");
  EXPECT_STREQ(waypoints[1].node().child_value("name"), "a z ");
  EXPECT_STREQ(waypoints[1].node().child_value("type"), "stale");
}

TEST(GpxTest, NamesThePeopleWithoutAPosition) {
  IncidentInfo incident = make_incident();
  incident.roster[3].name = "Lookout";
  ViewSnapshot view = make_view();
  const auto get_description = [&] {
    pugi::xml_document document;
    EXPECT_TRUE(document.load_string(format_view_gpx(incident, view).c_str()));
    return std::string(document.child("gpx").child("metadata").child_value("desc"));
  };
  view.entries[3].status = EntryStatus::unknown;
  view.entries[3].has_emergency = true;
  EXPECT_EQ(get_description(),
            "No position for 2 of 4 people: Radio 1 (radio 1); Lookout (radio 3, EMERGENCY)");
  view.entries[1] = view.entries[3] = view.entries[0];
  EXPECT_EQ(get_description(), "Everyone has a waypoint.");
}

TEST(MetricsTest, EscapesTheNameAndAccumulatesBuckets) {
  IncidentInfo incident = make_incident();
  incident.roster[0].name = "a\"} 1\nb\\";
  RadioStatistics statistics;
  statistics.timeout_delay_counts = {5, 0, 2, 0, 0, 0, 0, 1};
  statistics.refusal_counts[static_cast<std::size_t>(Refusal::authentication)] = 6;
  const std::string text = format_metrics(incident, statistics, make_view());
  for (const char* line :
       {R"(radio_info{radio="0",name="a\"} 1\nb\\",protocol="ridgeline"} 1)",
        R"(entries{status="stale"} 1)", R"(refusals_total{reason="authentication"} 6)",
        R"(timeout_delay_seconds_bucket{le="0.005"} 7)", "timeout_delay_seconds_count 8",
        "healthy 0"}) {
    EXPECT_THAT(text, HasSubstr(std::string("\nridgeline_") + line + "\n"));
  }
  EXPECT_THAT(text, HasSubstr("# TYPE ridgeline_syncs_total counter\n"));
}

TEST(HealthTest, NamesEachProblem) {
  RadioStatistics statistics;
  statistics.uptime_us = 5'000'000;
  statistics.last_gnss_sample_us = statistics.last_medium_reply_us = statistics.sync_start_us = 0;
  EXPECT_THAT(find_health_problems(statistics), ElementsAre());
  ++statistics.uptime_us;
  statistics.storage_error = "No space left on device";
  statistics.gnss_error = "no fix";
  EXPECT_THAT(find_health_problems(statistics),
              ElementsAre(HasSubstr("medium"), HasSubstr("no fix"), HasSubstr("No space left"),
                          HasSubstr("a sync has taken")));
}

TEST(HealthTest, NamesTheRemainingLockoutAfterATimeCorrection) {
  RadioStatistics statistics;
  statistics.last_gnss_sample_us = statistics.last_medium_reply_us = 0;
  statistics.visibility_fault = VisibilityFault::gnss_time_refused;
  statistics.lockout_remaining_s = 297;
  EXPECT_THAT(find_health_problems(statistics),
              ElementsAre(testing::AllOf(HasSubstr("time went back"), HasSubstr("297 s more"))));
}

}  // namespace
}  // namespace ridgeline
