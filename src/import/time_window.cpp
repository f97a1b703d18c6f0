#include "import/time_window.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "import/timestamp.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

double parse_bound_s(std::string_view option, std::string_view text,
                     std::string_view default_time_of_day) {
  for (const std::string_view suffix : {std::string_view{}, default_time_of_day}) {
    if (const auto time = parse_timestamp(std::string(text).append(suffix))) {
      return time->unix_time_s;
    }
  }
  throw InputError(
      fmt::format("{} {}: expected ISO 8601, such as 2027-08-14 or 2027-08-14T06:00:00Z", option,
                  quote_text(text)));
}

}  // namespace

TimeWindow parse_time_window(std::string_view since, std::string_view until) {
  TimeWindow window;
  if (!since.empty()) {
    window.since_s = parse_bound_s("--since", since, "T00:00:00Z");
  }
  if (!until.empty()) {
    window.until_s = parse_bound_s("--until", until, "T23:59:59.999Z");
  }
  if (window.since_s > window.until_s) {
    throw InputError(fmt::format("--since {} is later than --until {}", since, until));
  }
  return window;
}

std::size_t crop_recording(Recording& recording, const TimeWindow& window) {
  const auto first_timed =
      std::find_if(recording.points.begin(), recording.points.end(),
                   [](const RecordedPoint& point) { return point.time_s.has_value(); });
  if (first_timed == recording.points.end()) {
    return 0;
  }
  double time_s = first_timed->time_s.value();
  std::vector<RecordedPoint> kept;
  for (const RecordedPoint& point : recording.points) {
    time_s = point.time_s.value_or(time_s);
    if (time_s >= window.since_s && time_s <= window.until_s) {
      kept.push_back(point);
    }
  }
  const std::size_t dropped_count = recording.points.size() - kept.size();
  recording.points = std::move(kept);
  return dropped_count;
}

std::string suggest_time_window(const Recording& recording) {
  double longest_gap_s = 3600;
  std::string suggestion;
  for (std::size_t index = 1; index < recording.points.size(); ++index) {
    const double start_s = recording.points[index - 1].time_s.value();
    const double end_s = recording.points[index].time_s.value();
    if (recording.has_clock && end_s - start_s > longest_gap_s) {
      longest_gap_s = end_s - start_s;
      suggestion = fmt::format(
          "to import only one side of its gap of {:.1f} h, pass --since {} or --until {}",
          longest_gap_s / 3600, format_timestamp(end_s), format_timestamp(std::ceil(start_s)));
    }
  }
  return suggestion;
}

}  // namespace ridgeline
