#include "import/gpx_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <pugixml.hpp>
#include <utility>

#include "import/gpx_elements.hpp"
#include "import/interrupted_gpx.hpp"
#include "import/timestamp.hpp"
#include "import/xml_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

pugi::xml_node find_child(pugi::xml_node parent, std::string_view name) {
  return parent.find_child([&](pugi::xml_node child) { return get_local_name(child) == name; });
}

std::string_view get_child_text(pugi::xml_node parent, std::string_view name) {
  return trim_whitespace(find_child(parent, name).text().get());
}

bool has_points(const std::vector<Recording>& recordings) {
  return std::ranges::any_of(recordings,
                             [](const Recording& recording) { return !recording.points.empty(); });
}

/// False if the times of `route` can be times of arrival, as in a converted track with the usual
/// errors of a recording. An editor writes the time at which it created each point.
bool has_creation_times(const Recording& route) {
  constexpr double max_speed_mps = 70;
  constexpr double max_interval_s = 86'400;
  std::vector<double> times_s;
  std::size_t backward_count = 0;
  std::size_t fast_count = 0;
  const RecordedPoint* start = nullptr;
  for (const RecordedPoint& end : route.points) {
    if (!end.time_s || (start != nullptr && *end.time_s == times_s.back())) {
      continue;
    }
    if (start != nullptr) {
      const double interval_s = *end.time_s - times_s.back();
      const double distance_m = get_geodesic_distance_m(start->position, end.position);
      backward_count += interval_s < 0 ? 1 : 0;
      fast_count += distance_m > max_speed_mps * std::abs(interval_s) ? 1 : 0;
    }
    times_s.push_back(*end.time_s);
    start = &end;
  }
  if (times_s.size() < 2) {
    return false;
  }
  std::ranges::sort(times_s);
  // The first or the last time alone may be an outlier.
  std::size_t gap_count = 0;
  for (std::size_t index = 2; index + 1 < times_s.size(); ++index) {
    gap_count += times_s[index] - times_s[index - 1] > max_interval_s ? 1 : 0;
  }
  const std::size_t leg_count = times_s.size() - 1;
  const std::size_t unsorted_count = std::min(backward_count, leg_count - backward_count);
  return 2 * fast_count > leg_count || 10 * gap_count > leg_count ||
         (unsorted_count > 1 && 4 * unsorted_count > leg_count);
}

void clear_creation_times(Recording& route) {
  if (has_creation_times(route)) {
    route.changes.emplace_back("the route's times cannot be times of arrival, and are ignored");
    for (RecordedPoint& point : route.points) {
      point.time_s.reset();
    }
  }
}

class GpxReader {
 public:
  explicit GpxReader(const std::filesystem::path& path)
      : path_(path.string()), text_(read_xml_text(path)) {}

  std::vector<Recording> read_recordings() {
    pugi::xml_document document;
    const bool is_well_formed = parse_text(document) && !has_torn_section(text_);
    if (get_local_name(document.document_element()) != "gpx") {
      const bool is_nmea = text_.starts_with("$G") || text_.find("\n$G") != std::string::npos;
      throw_error(
          0, fmt::format(
                 "expected a GPX file with the root element <gpx>, found {}{}",
                 quote_text(text_.substr(0, text_.find('\n'))),
                 is_nmea ? "; convert an NMEA log with `gpsbabel -i nmea -f LOG -o gpx -F FILE.gpx`"
                         : ""));
    }
    const CompletedGpx completion = is_well_formed ? CompletedGpx{} : complete_document(document);
    const GpxElements elements = find_gpx_elements(document);
    const pugi::xml_node root = document.document_element();
    std::vector<Recording> recordings;
    read_paths(elements.tracks, recordings);
    const bool has_tracks = has_points(recordings);
    if (!has_tracks) {
      read_paths(elements.routes, recordings);
      std::ranges::for_each(recordings, clear_creation_times);
    }
    if (!has_points(recordings)) {
      throw_error(root.offset_debug(),
                  is_well_formed ? "the file has no track points and no route points"
                                 : "the file is truncated before its first complete point");
    }
    recordings.back().add_change("interrupted writes skipped", completion.resume_count);
    if (completion.is_truncated) {
      recordings.back().changes.push_back(
          fmt::format("the file is truncated at line {}; its complete points are kept",
                      get_line_number(completion.text, completion.text.size() - 1)));
    }
    recordings.front().add_change("waypoints ignored", elements.waypoint_count);
    recordings.front().add_change(has_tracks ? "routes ignored" : "routes read as tracks",
                                  elements.routes.size());
    return recordings;
  }

 private:
  [[noreturn]] void throw_error(std::ptrdiff_t offset, std::string_view cause) const {
    throw InputError(fmt::format("{}:{}: {}", path_,
                                 get_line_number(text_, static_cast<std::size_t>(offset)), cause));
  }

  pugi::xml_parse_result parse_text(pugi::xml_document& document) const {
    return document.load_buffer(text_.data(), text_.size(), pugi::parse_default,
                                pugi::encoding_utf8);
  }

  /// Swaps the result's text with `text_`, and parses that. Throws for a syntax error that no
  /// interrupted write explains.
  CompletedGpx complete_document(pugi::xml_document& document) {
    CompletedGpx completion = complete_interrupted_gpx(text_);
    text_.swap(completion.text);
    const pugi::xml_parse_result result = parse_text(document);
    if (!result && result.status != pugi::status_no_document_element) {
      throw_error(result.offset, fmt::format("invalid XML: {}", result.description()));
    }
    return completion;
  }

  void read_paths(const std::vector<GpxPath>& paths, std::vector<Recording>& recordings) const {
    for (const GpxPath& path : paths) {
      recordings.push_back(read_path(path));
    }
  }

  [[nodiscard]] Recording read_path(const GpxPath& path) const {
    Recording recording;
    recording.path = path_;
    if (const std::string_view name = get_child_text(path.element, "name"); is_valid_utf8(name)) {
      recording.name = name;
    } else {
      recording.changes.push_back(fmt::format(
          "name {} is not UTF-8 and is ignored; save the file as UTF-8", quote_text(name)));
    }
    std::size_t zoneless_count = 0;
    std::size_t no_fix_count = 0;
    std::size_t segment_index = 0;
    pugi::xml_node segment;
    for (const pugi::xml_node point : path.points) {
      segment_index += std::exchange(segment, point.parent()) != point.parent() ? 1 : 0;
      const GeodeticPosition position{read_coordinate(point, "lat", 90),
                                      read_coordinate(point, "lon", 180)};
      if (position == GeodeticPosition{} || get_child_text(point, "fix") == "none") {
        ++no_fix_count;
        continue;
      }
      const std::optional<Timestamp> time = read_time(point);
      zoneless_count += time && !time->has_zone ? 1 : 0;
      recording.points.push_back(
          {position, time ? std::optional(time->unix_time_s) : std::nullopt, segment_index});
    }
    recording.add_change("segments joined", path.segment_count > 1 ? path.segment_count : 0);
    recording.add_change("points without a fix dropped", no_fix_count);
    recording.add_change("times without a zone read as UTC", zoneless_count);
    return recording;
  }

  [[nodiscard]] double read_coordinate(pugi::xml_node point, const char* name,
                                       double limit_deg) const {
    const std::string_view text = trim_whitespace(point.attribute(name).value());
    const std::optional<double> value_deg = parse_number(text);
    if (!value_deg || std::abs(*value_deg) > limit_deg) {
      throw_error(point.offset_debug(),
                  fmt::format("{} = {}: expected decimal degrees from {} to {}", name,
                              quote_text(text), -limit_deg, limit_deg));
    }
    return *value_deg;
  }

  [[nodiscard]] std::optional<Timestamp> read_time(pugi::xml_node point) const {
    const std::string_view text = get_child_text(point, "time");
    if (text.empty()) {
      return std::nullopt;
    }
    const std::optional<Timestamp> time = parse_timestamp(text);
    if (!time) {
      throw_error(find_child(point, "time").offset_debug(),
                  fmt::format("time = {}: expected ISO 8601, such as 2027-08-14T06:00:00Z",
                              quote_text(text)));
    }
    return time;
  }

  std::string path_;
  std::string text_;
};

}  // namespace

std::vector<Recording> read_gpx_file(const std::filesystem::path& path) {
  return GpxReader(path).read_recordings();
}

}  // namespace ridgeline
