#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {

/// A square perimeter of about 3.4 by 4.4 km, with DP-1 at its west side and DP-2 at its east side.
class IncidentFiles : public testing::Test {
 protected:
  static constexpr std::string_view square =
      R"({"type": "Polygon", "coordinates": [[[-120.52, 40.48], [-120.48, 40.48], [-120.48, 40.52],
          [-120.52, 40.52], [-120.52, 40.48]]]})";

  IncidentFiles() {
    write_features("perimeter.geojson", {format_feature("Fire", square)});
    write_features("points.geojson",
                   {format_point("ICP", 40.45, -120.5), format_point("DP-1", 40.5, -120.52),
                    format_point("DP-2", 40.5, -120.48)});
    directory.write_file("crews.csv",
                         "crew,division,head_count,location\nWest,A,8,DP-1\nEast,B,3,DP-2\n"
                         "Staff,,2,ICP\n");
  }

  static std::string format_feature(std::string_view name, std::string_view geometry) {
    return fmt::format(R"({{"type": "Feature", "properties": {{"name": "{}"}}, "geometry": {}}})",
                       name, geometry);
  }

  static std::string format_point(std::string_view name, double latitude_deg,
                                  double longitude_deg) {
    return format_feature(name, fmt::format(R"({{"type": "Point", "coordinates": [{}, {}]}})",
                                            longitude_deg, latitude_deg));
  }

  void write_features(std::string_view name, const std::vector<std::string>& features) {
    directory.write_file(name, fmt::format(R"({{"type": "FeatureCollection", "features": [{}]}})",
                                           fmt::join(features, ",")));
  }

  std::filesystem::path write_scenario_file() {
    return directory.write_file("incident.toml",
                                "duration_s = 10\n[incident]\nperimeter = \"perimeter.geojson\"\n"
                                "points = \"points.geojson\"\ncrews = \"crews.csv\"\n"
                                "command_post = \"ICP\"\n");
  }

  Scenario load_incident(const std::vector<std::string>& overrides = {}) {
    return load_scenario(write_scenario_file(), overrides);
  }

  static std::size_t find_radio(const Scenario& scenario, std::string_view name) {
    return std::ranges::find(scenario.roster, name, &RosterEntry::name) - scenario.roster.begin();
  }

  static double get_start_error_m(const Scenario& scenario, std::string_view name,
                                  GeodeticPosition expected) {
    return get_length(scenario.tracks->at(find_radio(scenario, name)).get_state(0).position_m -
                      LocalProjection(scenario.origin).to_local(expected));
  }

  TemporaryDirectory directory;
};

}  // namespace ridgeline
