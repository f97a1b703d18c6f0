#pragma once

#include <fmt/format.h>

#include <functional>

#include "import/import.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {

inline std::string format_point(Vector2 position_m, const std::string& time = "") {
  const GeodeticPosition position = LocalProjection({39.5, -121}).to_geodetic(position_m);
  return fmt::format("<trkpt lat='{}' lon='{}'><time>{}</time></trkpt>\n", position.latitude_deg,
                     position.longitude_deg, time);
}

inline std::string format_point(double east_m, int time_s) {
  return format_point({east_m, 0}, fmt::format("2027-08-14T{:02}:{:02}:{:02}Z", time_s / 3600,
                                               time_s / 60 % 60, time_s % 60));
}

/// Returns one point for each second from 0 to `duration_s`.
inline std::string format_points(int duration_s, const std::function<double(int)>& get_east_m) {
  std::string text;
  for (int time_s = 0; time_s <= duration_s; ++time_s) {
    text += format_point(get_east_m(time_s), time_s);
  }
  return text;
}

inline std::string format_track(const std::string& points) {
  return fmt::format("<trk><trkseg>{}</trkseg></trk>", points);
}

inline std::string format_file(const std::string& content) {
  return fmt::format("<gpx>{}</gpx>", content);
}

/// Also checks that the written scenario loads, which applies the motion limits.
inline ImportResult import_texts(const std::vector<std::string>& texts,
                                 const ImportOptions& options = {}) {
  TemporaryDirectory directory;
  std::vector<std::filesystem::path> paths;
  paths.reserve(texts.size());
  for (const std::string& text : texts) {
    paths.push_back(directory.write_file(fmt::format("file{}.gpx", paths.size()), text));
  }
  ImportResult result = import_gpx_files(paths, options);
  const Scenario loaded = load_scenario(write_scenario(result.scenario, directory.get_path()));
  EXPECT_EQ(loaded.roster, result.scenario.roster);
  return result;
}

inline ImportResult import_points(const std::string& points) {
  return import_texts({format_file(format_track(points))});
}

/// Returns how far east of its start a radio is.
inline double get_progress_m(const ImportResult& result, double time_s, std::size_t radio_id = 0) {
  return result.scenario.get_track_state(radio_id, time_s).position_m.east -
         result.scenario.get_track_state(radio_id, 0).position_m.east;
}

}  // namespace ridgeline
