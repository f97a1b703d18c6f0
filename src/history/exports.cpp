#include "history/exports.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "scenario/csv_writer.hpp"
#include "scenario/utc_time.hpp"
#include "xml/xml.hpp"

namespace ridgeline::history {
namespace {

using Json = nlohmann::ordered_json;

/// A report that was confirmed in the range can arrive after it, and is live for this long.
constexpr std::int64_t max_delivery_s = stale_age_ms / 1000;

class SinkWriter : public pugi::xml_writer {
 public:
  explicit SinkWriter(const TextSink& sink) : sink_(sink) {}
  void write(const void* data, std::size_t size) override {
    sink_({static_cast<const char*>(data), size});
  }

 private:
  const TextSink& sink_;
};

GeodeticPosition to_geodetic(const LocalProjection& projection, Position position) {
  return projection.to_geodetic({position.east_cm / 100.0, position.north_cm / 100.0});
}

void append_track(pugi::xml_node parent, const Track& track, const LocalProjection& projection) {
  const Holder& holder = track.holder;
  std::vector labels = {holder.division, holder.crew, holder.role};
  std::erase(labels, "");
  // The GPX 1.1 schema fixes this order.
  const pugi::xml_node element = append_element(parent, "trk");
  append_element(element, "name", {}, holder.name);
  append_element(element, "cmt", {}, fmt::to_string(fmt::join(labels, ", ")));
  append_element(element, "number", {}, fmt::to_string(holder.radio));
  for (const std::vector<TrackPoint>& points : track.segments) {
    const pugi::xml_node segment = append_element(element, "trkseg");
    for (const TrackPoint& point : points) {
      const pugi::xml_node waypoint =
          append_gpx_waypoint(segment, to_geodetic(projection, point.position), "trkpt");
      append_element(waypoint, "time", {}, format_utc_time(point.time_unix_s * 1000));
      append_element(waypoint, "desc", {},
                     fmt::format("radius {} m", (point.radius_cm + 99) / 100));
    }
  }
}

/// The arrays hold no user text and are large, so they bypass the JSON library.
std::string format_feature(const Holder& holder, std::span<const TrackPoint> points,
                           const LocalProjection& projection) {
  std::string coordinates;
  std::string times;
  std::string radii_m;
  for (const TrackPoint& point : points) {
    const char* separator = times.empty() ? "" : ",";
    const GeodeticPosition position = to_geodetic(projection, point.position);
    fmt::format_to(std::back_inserter(coordinates), "{}[{},{}]", separator,
                   round_degrees(position.longitude_deg), round_degrees(position.latitude_deg));
    fmt::format_to(std::back_inserter(times), "{}\"{}\"", separator,
                   format_utc_time(point.time_unix_s * 1000));
    fmt::format_to(std::back_inserter(radii_m), "{}{}", separator, point.radius_cm / 100.0);
  }
  std::string properties = Json({{"radio", holder.radio},
                                 {"name", holder.name},
                                 {"crew", holder.crew},
                                 {"role", holder.role},
                                 {"division", holder.division}})
                               .dump();
  properties.pop_back();
  const bool is_line = points.size() > 1;
  return fmt::format(R"({{"type":"Feature","properties":{},"times":[{}],"radii_m":[{}]}},)"
                     R"("geometry":{{"type":"{}","coordinates":{}}}}})",
                     properties, times, radii_m, is_line ? "LineString" : "Point",
                     is_line ? "[" + coordinates + "]" : coordinates);
}

std::string format_row(const StoredPeriod& period, const StoredEvent& event, const Holder* holder,
                       const LocalProjection& projection) {
  const std::string person =
      holder == nullptr
          ? ",,,"
          : fmt::format("{},{},{},{}", holder->radio, quote_csv_text(holder->name),
                        quote_csv_text(holder->crew), quote_csv_text(holder->division));
  std::string position = ",,,";
  // A position from before the number was reissued is another person's.
  if (event.position && holder != nullptr &&
      event.time_unix_s - (std::int64_t{event.position->age_ms} + 999) / 1000 >=
          holder->reissue_unix_s) {
    const GeodeticPosition geodetic = to_geodetic(projection, event.position->position);
    position = fmt::format("{:.7f},{:.7f},{},{}", geodetic.latitude_deg, geodetic.longitude_deg,
                           event.position->radius_cm / 100.0, event.position->age_ms / 1000.0);
  }
  return fmt::format("{},{},{},{},{},{},{}\r\n", format_utc_time(event.time_unix_s * 1000),
                     period.has_gnss_time ? "gnss" : "host", quote_csv_text(event.kind), person,
                     event.order_id ? fmt::to_string(*event.order_id) : "",
                     quote_csv_text(event.detail), position);
}

}  // namespace

void write_gpx(FileReader& reader, const Selection& selection, const TextSink& write) {
  const LocalProjection projection(reader.get_identity().origin);
  pugi::xml_document document;
  append_element(append_element(append_gpx_root(document), "metadata"), "name", {},
                 fmt::format("History of radio {}", reader.get_identity().observer));
  const std::string empty_file = serialize_xml(document, pugi::format_indent);
  const std::size_t end_tag_index = empty_file.rfind("</");
  write(empty_file.substr(0, end_tag_index));
  SinkWriter writer(write);
  visit_tracks(reader, selection, selection.range.to_unix_s + max_delivery_s, [&](Track& track) {
    document.reset();
    append_track(document.root(), track, projection);
    document.first_child().print(writer, "", pugi::format_raw);
    write("\n");
  });
  if (reader.get_damaged_block_count() > 0) {
    write(fmt::format("<!-- damaged_block_count={} -->\n", reader.get_damaged_block_count()));
  }
  write(empty_file.substr(end_tag_index));
}

void write_geojson(FileReader& reader, const Selection& selection, const TextSink& write) {
  const LocalProjection projection(reader.get_identity().origin);
  write(fmt::format(R"({{"type":"FeatureCollection","version":1,"observer":{},"features":[)",
                    reader.get_identity().observer));
  const char* separator = "\n";
  visit_tracks(reader, selection, selection.range.to_unix_s + max_delivery_s, [&](Track& track) {
    for (const std::vector<TrackPoint>& points : track.segments) {
      write(std::exchange(separator, ",\n"));
      write(format_feature(track.holder, points, projection));
    }
  });
  write(fmt::format("\n],\"damaged_block_count\":{}}}\n", reader.get_damaged_block_count()));
}

void write_events_csv(FileReader& reader, const Selection& selection, const TextSink& write) {
  const LocalProjection projection(reader.get_identity().origin);
  // Spreadsheets take a file without a byte order mark for a legacy encoding.
  write(
      "\xEF\xBB\xBFtime,clock,event,radio,name,crew,division,order,detail,latitude_deg,"
      "longitude_deg,radius_m,position_age_s\r\n");
  for (const StoredPeriod& period : reader.get_periods()) {
    if (!period.overlaps_range(selection.range)) {
      continue;
    }
    for (const StoredEvent& event : reader.read_events(period)) {
      const Holder* holder = event.radio ? &reader.get_holder(period, *event.radio) : nullptr;
      // A person's log also needs the gaps, and the orders that its receipts refer to.
      const bool is_general = holder == nullptr || event.kind == event_kinds::order_given ||
                              event.kind == event_kinds::order_ended;
      if (event.time_unix_s >= selection.range.from_unix_s &&
          event.time_unix_s <= selection.range.to_unix_s &&
          (is_general || selection.people.matches_holder(*holder))) {
        write(format_row(period, event, holder, projection));
      }
    }
  }
}

}  // namespace ridgeline::history
