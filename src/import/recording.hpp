#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/geodesy.hpp"

namespace ridgeline {

/// The speed at which points without a time are assumed to follow each other.
inline constexpr double walking_speed_mps = 1.2;
/// A longer run of deviating points is not treated as an error of the receiver.
inline constexpr std::size_t max_outlier_run_length = 5;

struct RecordedPoint {
  GeodeticPosition position;
  /// Unix time. Unset if the file gives none.
  std::optional<double> time_s;
  /// Equal for the points of one `trkseg` of a track.
  std::size_t segment_index = 0;
};

/// The points of one carrier, on their way from a file to a radio's track.
struct Recording {
  std::string path;
  std::string name;
  std::vector<RecordedPoint> points;
  /// False if no point had a time, so that all times were assigned, from 0.
  bool has_clock = true;
  /// What the import changed, one sentence fragment each.
  std::vector<std::string> changes;

  /// Adds "description: count" to `changes`, unless `count` is 0.
  void add_change(std::string_view description, std::size_t count) {
    if (count != 0) {
      changes.push_back(std::string(description).append(": ").append(std::to_string(count)));
    }
  }
  /// These two require that the first and the last point have times.
  [[nodiscard]] double get_start_s() const { return points.front().time_s.value(); }
  [[nodiscard]] double get_end_s() const { return points.back().time_s.value(); }
};

}  // namespace ridgeline
