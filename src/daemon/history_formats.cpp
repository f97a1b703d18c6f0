#include "daemon/history_formats.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "daemon/view_formats.hpp"
#include "history/replay.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;
using history::FileReader;
using history::StoredPeriod;
using history::TrackPoint;
namespace event_kinds = history::event_kinds;

constexpr int api_version = 1;
constexpr std::size_t max_event_count = 200;
constexpr std::size_t max_trail_point_count = 20'000;

Json convert_holder(const history::Holder& holder) {
  Json object = {{"radio", holder.radio},
                 {"name", holder.name},
                 {"crew", holder.crew},
                 {"role", holder.role},
                 {"division", holder.division}};
  if (holder.duty != get_duty_name(Duty::on_shift)) {
    object["duty"] = holder.duty;
  }
  return object;
}

const char* get_position_state(const StoredPeriod& period) {
  if (period.has_positions) {
    return "recorded";
  }
  return period.is_pruned ? "deleted" : "not_recorded";
}

Json convert_entry(const history::ReplayEntry& replayed) {
  const MapEntry& entry = replayed.entry;
  Json object = convert_holder(replayed.holder);
  object["status"] = get_status_name(entry);
  object["emergency"] = entry.has_emergency;
  if (replayed.is_emergency_acknowledged) {
    object["is_emergency_acknowledged"] = true;
  }
  if (entry.status != EntryStatus::unknown) {
    object["east_m"] = entry.estimate.east_cm / 100.0;
    object["north_m"] = entry.estimate.north_cm / 100.0;
    object["radius_m"] = entry.radius_cm / 100.0;
    object["age_s"] = entry.age_ms / 1000.0;
    object["aboard"] = entry.motion.is_aboard;
  }
  if (replayed.predates_holder) {
    object["earlier_name"] = replayed.holder.earlier_name;
  }
  return object;
}

Json convert_orders(const FileReader& reader, const StoredPeriod& period,
                    std::int64_t time_unix_s) {
  Json orders = Json::parse(reader.read_document(period.orders_id));
  for (Json& order : orders) {
    const std::int64_t id = order.at("id");
    order["delivered"] =
        reader.read_receipts(id, event_kinds::order_delivered, period, time_unix_s);
    order["acknowledged"] =
        reader.read_receipts(id, event_kinds::order_acknowledged, period, time_unix_s);
  }
  return orders;
}

/// Keeps the first and the last point of each stay.
void remove_repeated_points(std::vector<TrackPoint>& points) {
  std::vector<TrackPoint> kept;
  for (std::size_t index = 0; index < points.size(); ++index) {
    if (index == 0 || index + 1 == points.size() ||
        points[index].position != points[index - 1].position ||
        points[index].position != points[index + 1].position) {
      kept.push_back(points[index]);
    }
  }
  points = std::move(kept);
}

/// Has every `stride`-th point of each segment, and its last.
Json convert_trail(history::Track& track, std::size_t max_point_count) {
  std::size_t point_count = 0;
  for (std::vector<TrackPoint>& points : track.segments) {
    remove_repeated_points(points);
    point_count += points.size();
  }
  const std::size_t stride = (point_count + max_point_count - 1) / max_point_count;
  Json object = convert_holder(track.holder);
  object["stride"] = stride;
  Json& segments = object["segments"];
  for (const std::vector<TrackPoint>& points : track.segments) {
    Json& segment = segments.emplace_back();
    for (std::size_t index = 0; index < points.size() + stride - 1; index += stride) {
      const TrackPoint& point = points[std::min(index, points.size() - 1)];
      segment.push_back({point.time_unix_s, point.position.east_cm / 100.0,
                         point.position.north_cm / 100.0, point.radius_cm / 100.0});
    }
  }
  return object;
}

}  // namespace

std::string format_history_index(const FileReader& reader) {
  Json spans = Json::array();
  for (const StoredPeriod& span : history::list_spans(reader)) {
    spans.push_back({{"from_unix_s", span.start_unix_s},
                     {"to_unix_s", span.end_unix_s},
                     {"clock", span.has_gnss_time ? "gnss" : "host"},
                     {"positions", get_position_state(span)}});
  }
  Json people = Json::array();
  for (const std::vector<history::Holder>& holders : reader.get_holders()) {
    std::set<std::pair<std::string, std::string>> listed;
    for (const history::Holder& holder : holders) {
      if (listed.emplace(holder.name, holder.crew).second) {
        people.push_back(convert_holder(holder));
      }
    }
  }
  return Json({{"version", api_version}, {"spans", spans}, {"people", people}}).dump();
}

std::string format_history_view(FileReader& reader, std::int64_t time_unix_s,
                                std::int64_t preferred_period_id) {
  const StoredPeriod* period = history::find_period(reader, time_unix_s, preferred_period_id);
  Json object = {{"version", api_version},           {"time_unix_s", time_unix_s},
                 {"is_recorded", period != nullptr}, {"entries", Json::array()},
                 {"orders", Json::array()},          {"zones", Json::array()}};
  if (period != nullptr) {
    object["period"] = period->id;
    object["clock"] = period->has_gnss_time ? "gnss" : "host";
    object["positions"] = get_position_state(*period);
    std::ranges::transform(history::replay_entries(reader, *period, time_unix_s),
                           std::back_inserter(object["entries"]), convert_entry);
    object["orders"] = convert_orders(reader, *period, time_unix_s);
    object["zones"] = Json::parse(reader.read_document(period->zones_id));
  }
  object["damaged_block_count"] = reader.get_damaged_block_count();
  return object.dump();
}

std::string format_history_events(const FileReader& reader, std::int64_t before_id) {
  Json array = Json::array();
  const std::vector<StoredPeriod>& periods = reader.get_periods();
  for (auto period = periods.rbegin(); period != periods.rend() && array.size() <= max_event_count;
       ++period) {
    const std::vector<history::StoredEvent> events =
        reader.read_events(*period, history::EventFilter::without_receipts);
    for (auto event = events.rbegin(); event != events.rend() && array.size() <= max_event_count;
         ++event) {
      if (event->id >= before_id) {
        continue;
      }
      Json& object = array.emplace_back(Json{{"id", event->id},
                                             {"period", period->id},
                                             {"time_unix_s", event->time_unix_s},
                                             {"kind", event->kind},
                                             {"detail", event->detail}});
      if (event->radio) {
        object["person"] = convert_holder(reader.get_holder(*period, *event->radio));
      }
    }
  }
  const bool has_more = array.size() > max_event_count;
  if (has_more) {
    array.erase(max_event_count);
  }
  return Json({{"version", api_version}, {"events", array}, {"has_more", has_more}}).dump();
}

void write_history_trails(FileReader& reader, const history::Selection& selection,
                          const history::TextSink& write) {
  const std::size_t radio_count = history::list_radios(reader, selection.people).size();
  const std::size_t max_point_count = max_trail_point_count / std::max<std::size_t>(radio_count, 1);
  write(fmt::format(R"({{"version":{},"trails":[)", api_version));
  const char* separator = "";
  history::visit_tracks(reader, selection, selection.range.to_unix_s, [&](history::Track& track) {
    write(std::exchange(separator, ",") + convert_trail(track, max_point_count).dump());
  });
  write(fmt::format(R"(],"damaged_block_count":{}}})", reader.get_damaged_block_count()));
}

}  // namespace ridgeline
