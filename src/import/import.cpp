#include "import/import.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <span>

#include "import/gpx_reader.hpp"
#include "import/join.hpp"
#include "import/parallel_map.hpp"
#include "import/repair.hpp"
#include "import/resample.hpp"
#include "import/timestamp.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr IncidentTimeS max_import_duration_s = 7 * 24 * 3600;

std::string describe_source(const Recording& recording) {
  return recording.name.empty()
             ? recording.path
             : fmt::format("{}, track {}", recording.path, quote_text(recording.name));
}

std::string format_changes(const Recording& recording) {
  std::string text;
  for (const std::string& change : recording.changes) {
    text += fmt::format("  {}\n", change);
  }
  return text;
}

void check_track_count(std::size_t track_count, const std::filesystem::path& path) {
  if (track_count > max_radio_count) {
    throw InputError(fmt::format("{}: with this file, the import exceeds the limit of {} tracks",
                                 path.string(), max_radio_count));
  }
}

/// Repairs `recording`, and keeps the points whose repaired times are in `window`.
void repair_within_window(Recording& recording, const TimeWindow& window,
                          const MotionLimits& limits) {
  // Finding a clock step needs the points on both sides of it. Those of other weeks could make the
  // selected times count as wrong.
  std::size_t dropped_count = crop_recording(
      recording, {window.since_s - max_import_duration_s, window.until_s + max_import_duration_s});
  if (!recording.points.empty()) {
    repair_recording(recording, window, limits);
    dropped_count += recording.has_clock ? crop_recording(recording, window) : 0;
  }
  recording.add_change("points outside --since and --until dropped", dropped_count);
}

/// Appends a paragraph to `omissions` for each track that has no point to import.
std::vector<Recording> read_recordings(const std::vector<std::filesystem::path>& paths,
                                       const ImportOptions& options, const MotionLimits& limits,
                                       std::string& omissions) {
  check_track_count(paths.size(), paths.back());
  std::vector<std::string> omissions_by_file(paths.size());
  auto recordings_by_file = map_in_parallel(paths.size(), [&](std::size_t index) {
    std::vector<Recording> file_recordings = read_gpx_file(paths[index]);
    check_track_count(file_recordings.size(), paths[index]);
    for (Recording& recording : file_recordings) {
      repair_within_window(recording, options.window, limits);
      if (recording.points.empty()) {
        omissions_by_file[index] +=
            fmt::format("no radio: {} has no point to import\n{}", describe_source(recording),
                        format_changes(recording));
      }
    }
    std::erase_if(file_recordings,
                  [](const Recording& recording) { return recording.points.empty(); });
    return join_consecutive_recordings(std::move(file_recordings), options.ignores_track_names);
  });
  std::vector<Recording> recordings;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    std::move(recordings_by_file[index].begin(), recordings_by_file[index].end(),
              std::back_inserter(recordings));
    check_track_count(recordings.size(), paths[index]);
    omissions += omissions_by_file[index];
  }
  if (recordings.empty()) {
    throw InputError("no file has a point between --since and --until");
  }
  return recordings;
}

/// A rectangle that contains the origin.
struct BoundingBox {
  Vector2 low_m;
  Vector2 high_m;

  void add_point(Vector2 position_m) {
    low_m = {std::min(low_m.east, position_m.east), std::min(low_m.north, position_m.north)};
    high_m = {std::max(high_m.east, position_m.east), std::max(high_m.north, position_m.north)};
  }
};

/// Returns the center of the bounding box of all points, to about 0.1 m.
GeodeticPosition find_center(std::span<const Recording> recordings) {
  const LocalProjection projection(recordings.front().points.front().position);
  const auto find_box = [&](std::size_t index) {
    BoundingBox box;
    for (const RecordedPoint& point : recordings[index].points) {
      box.add_point(projection.to_local(point.position));
    }
    return box;
  };
  BoundingBox total;
  for (const BoundingBox& box : map_in_parallel(recordings.size(), find_box)) {
    total.add_point(box.low_m);
    total.add_point(box.high_m);
  }
  const GeodeticPosition center = projection.to_geodetic((total.low_m + total.high_m) / 2);
  return {std::round(center.latitude_deg * 1e6) / 1e6,
          std::round(center.longitude_deg * 1e6) / 1e6};
}

/// Returns the recording in the plane around `origin`, with its first point at time 0.
Track project_recording(const Recording& recording, GeodeticPosition origin,
                        std::string_view remedy) {
  const double duration_s = recording.get_end_s() - recording.get_start_s();
  if (duration_s > max_import_duration_s) {
    const std::string suggestion = suggest_time_window(recording);
    throw InputError(
        fmt::format("{}: the track lasts {:.0f} s, which exceeds the limit of {} s; {}",
                    describe_source(recording), duration_s, max_import_duration_s,
                    suggestion.empty() ? "select a part with --since and --until" : suggestion));
  }
  const LocalProjection projection(origin);
  Track track;
  for (const RecordedPoint& point : recording.points) {
    const Vector2 position_m = projection.to_local(point.position);
    if (std::max(std::abs(position_m.east), std::abs(position_m.north)) > max_coordinate_m) {
      throw InputError(fmt::format(
          "{}: the point at lat = {}, lon = {} is {:.0f} km from the center of the tracks, and the "
          "limit is {} km east or north{}",
          describe_source(recording), point.position.latitude_deg, point.position.longitude_deg,
          get_length(position_m) / 1000, max_coordinate_m / 1000, remedy));
    }
    track.append_row({point.time_s.value() - recording.get_start_s(), position_m, false});
  }
  return track;
}

/// Returns the time from the earliest recording's start to each recording's start.
std::vector<double> get_start_offsets_s(const std::vector<Recording>& recordings) {
  const Recording& earliest = *std::min_element(
      recordings.begin(), recordings.end(), [](const Recording& first, const Recording& second) {
        return std::pair(!first.has_clock, first.get_start_s()) <
               std::pair(!second.has_clock, second.get_start_s());
      });
  std::vector<double> offsets_s;
  for (const Recording& recording : recordings) {
    offsets_s.push_back(recording.has_clock ? recording.get_start_s() - earliest.get_start_s() : 0);
    if (offsets_s.back() > 0 &&
        recording.get_end_s() - earliest.get_start_s() > max_import_duration_s) {
      throw InputError(fmt::format(
          "{} starts at {} and {} ends at {}, which exceeds the limit of {} s; pass --align-starts "
          "to start all tracks together, or select a part with --since and --until",
          describe_source(earliest), format_timestamp(earliest.get_start_s()),
          describe_source(recording), format_timestamp(recording.get_end_s()),
          max_import_duration_s));
    }
  }
  return offsets_s;
}

/// Returns the scenario time of each recording's first point.
std::vector<double> get_delays_s(const std::vector<Recording>& recordings, const Tracks& recorded,
                                 const ImportOptions& options, const MotionLimits& limits) {
  std::vector<double> delays_s = options.aligns_starts ? std::vector<double>(recordings.size())
                                                       : get_start_offsets_s(recordings);
  double row_count = 0;
  double lead_s = 0;
  for (std::size_t index = 0; index < recordings.size(); ++index) {
    row_count += delays_s[index] + recordings[index].get_end_s() - recordings[index].get_start_s();
    if (row_count > max_generated_row_count) {
      throw InputError(fmt::format("{}: with this track, the import exceeds the limit of {} rows",
                                   describe_source(recordings[index]), max_generated_row_count));
    }
    lead_s = std::max(lead_s, get_boarding_lead_s(recorded[index], limits) - delays_s[index]);
  }
  for (double& delay_s : delays_s) {
    delay_s += std::ceil(lead_s);
  }
  return delays_s;
}

RosterEntry make_roster_entry(const Recording& recording) {
  const auto to_roster_text = [](std::string_view text) {
    return to_single_line(trim_whitespace(get_utf8_prefix(text.substr(0, max_roster_text_bytes))));
  };
  const std::string file_name = std::filesystem::path(recording.path).stem().string();
  return {to_roster_text(recording.name.empty() ? file_name : recording.name),
          to_roster_text(file_name), ""};
}

std::string summarize_radio(std::size_t radio_id, const Recording& recording, double delay_s) {
  std::string text = fmt::format(
      "radio {}: {}\n  {} points over {:.0f} s{}\n", radio_id, describe_source(recording),
      recording.points.size(), recording.get_end_s() - recording.get_start_s(),
      recording.has_clock ? fmt::format(" from {}", format_timestamp(recording.get_start_s()))
                          : "");
  if (delay_s >= 1) {
    text += fmt::format("  stands at its first point until time_s = {:.0f}\n", delay_s);
  }
  text += format_changes(recording);
  if (const std::string suggestion = suggest_time_window(recording); !suggestion.empty()) {
    text += fmt::format("  {}\n", suggestion);
  }
  return text;
}

/// Sets the duration to that of the longest track, and a battery that lasts as long.
void fit_duration(ImportResult& result) {
  Scenario& scenario = result.scenario;
  std::size_t duration_s = 1;
  for (const Track& track : *scenario.tracks) {
    duration_s = std::max(duration_s, track.get_row_count() - 1);
  }
  if (duration_s > max_import_duration_s) {
    result.summary += fmt::format("duration_s cut from {} to the limit\n", duration_s);
  }
  scenario.duration_s = std::min(static_cast<IncidentTimeS>(duration_s), max_import_duration_s);
  Budget& budget = scenario.budget;
  if (scenario.duration_s > budget.shift_s) {
    budget.battery_wh =
        std::ceil(10 * budget.battery_wh * scenario.duration_s / budget.shift_s) / 10;
    budget.shift_s = scenario.duration_s;
    result.summary += fmt::format("the tracks outlast a shift: shift_s = {}, battery_wh = {}\n",
                                  budget.shift_s, budget.battery_wh);
  }
}

}  // namespace

ImportResult import_gpx_files(const std::vector<std::filesystem::path>& paths,
                              const ImportOptions& options) {
  ImportResult result;
  Scenario& scenario = result.scenario;
  std::string omissions;
  std::vector<Recording> recordings = read_recordings(paths, options, scenario.motion, omissions);
  scenario.origin =
      find_center(std::span(recordings).first(options.aligns_centers ? 1 : recordings.size()));
  const bool can_align = !options.aligns_centers && recordings.size() > 1;
  const Tracks recorded = map_in_parallel(recordings.size(), [&](std::size_t radio_id) {
    const Recording& recording = recordings[radio_id];
    return project_recording(
        recording, options.aligns_centers ? find_center({&recording, 1}) : scenario.origin,
        can_align ? "; pass --align-centers to move all tracks onto one site" : "");
  });
  const std::vector<double> delays_s = get_delays_s(recordings, recorded, options, scenario.motion);

  Tracks tracks = map_in_parallel(recordings.size(), [&](std::size_t radio_id) {
    return resample_track(recorded[radio_id], delays_s[radio_id], scenario.motion,
                          recordings[radio_id]);
  });
  for (std::size_t radio_id = 0; radio_id < recordings.size(); ++radio_id) {
    const Recording& recording = recordings[radio_id];
    scenario.roster.push_back(make_roster_entry(recording));
    result.summary += summarize_radio(radio_id, recording, delays_s[radio_id]);
  }
  result.summary += omissions;
  for (const std::filesystem::path& path : paths) {
    if (std::none_of(recordings.begin(), recordings.end(),
                     [&](const Recording& recording) { return recording.path == path.native(); })) {
      result.summary += fmt::format("{}: no point between --since and --until\n", path.string());
    }
  }
  scenario.tracks = std::make_shared<Tracks>(std::move(tracks));
  fit_duration(result);
  return result;
}

}  // namespace ridgeline
