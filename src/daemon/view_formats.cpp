#include "daemon/view_formats.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <iterator>
#include <nlohmann/json.hpp>

#include "daemon/key_change.hpp"
#include "daemon/zone_formats.hpp"
#include "protocol/state/notice.hpp"
#include "xml/xml.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr int api_version = 1;

/// A recovered entry shows its last sample, which can be older than its last confirmation.
std::string format_position_time(const IncidentInfo& incident, const MapEntry& entry) {
  const IncidentTimeS time_s =
      entry.status == EntryStatus::recovered ? entry.fix_time_s : entry.estimate_time_s;
  return format_utc_time((incident.start_unix_s + time_s) * 1000);
}

/// Returns the view's time on the clock of its positions' times, since the wall clock may differ.
std::string format_view_time(const IncidentInfo& incident, const ViewSnapshot& view) {
  std::optional<std::int64_t> time_ms;
  for (const MapEntry& entry : view.entries) {
    if (entry.status != EntryStatus::unknown) {
      const std::int64_t bound_ms = (incident.start_unix_s + entry.estimate_time_s) * 1000 +
                                    (entry.status == EntryStatus::live ? 0 : entry.age_ms);
      time_ms = std::min(time_ms.value_or(bound_ms), bound_ms);
    }
    if (entry.status == EntryStatus::live) {
      break;
    }
  }
  return format_utc_time(time_ms.value_or(view.host_unix_time_us / 1000));
}

/// The view holds no user text and is rendered every second, so it bypasses the JSON library.
void append_entry_json(std::string& json, const IncidentInfo& incident, const ViewSnapshot& view,
                       std::size_t radio_id) {
  const MapEntry& entry = view.entries[radio_id];
  const auto output = std::back_inserter(json);
  fmt::format_to(output, FMT_COMPILE(R"({{"radio":{},"status":"{}","emergency":{})"), radio_id,
                 get_status_name(entry), entry.has_emergency);
  if (entry.flag_version != 0) {
    fmt::format_to(output, FMT_COMPILE(R"(,"emergency_version":{})"), entry.flag_version);
  }
  // A notice whose sender has never known the time has the least one, which is 1.
  if (const IncidentTimeS time_s = core::Notice::get_version_time_s(entry.flag_version);
      entry.has_emergency && time_s > 1) {
    fmt::format_to(output, FMT_COMPILE(R"(,"emergency_time_s":{})"), time_s);
  }
  if (view.command_acknowledgments.contains(radio_id)) {
    json += R"(,"has_command_acknowledgment":true)";
  }
  if (view.restored_clears.contains(radio_id)) {
    json += R"(,"is_clear_restored":true)";
  }
  if (view.restored_raises.contains(radio_id)) {
    json += R"(,"is_emergency_restored":true)";
  }
  if (view.withheld_positions.contains(radio_id)) {
    json += R"(,"is_position_withheld":true)";
  }
  if (view.confirmed_positions.contains(radio_id)) {
    json += R"(,"confirmed":{)";
    append_position_json(json, incident, view.confirmed_positions.at(radio_id));
    json += '}';
  }
  if (entry.status != EntryStatus::unknown) {
    json += ',';
    append_position_json(json, incident, entry.estimate);
    fmt::format_to(
        output,
        FMT_COMPILE(R"(,"radius_m":{},"age_s":{},"estimate_time_s":{},)"
                    R"("motion":{{"aboard":{},"speed_ceiling_mps":{},"foot_limit_s":{}}},)"
                    R"("{}":{{"time_s":{},"east_m":{},"north_m":{}}})"),
        entry.radius_cm / 100.0, entry.age_ms / 1000.0, entry.estimate_time_s,
        entry.motion.is_aboard, entry.motion.speed_ceiling_cmps / 100.0, entry.motion.foot_limit_s,
        entry.status == EntryStatus::recovered ? "last_known" : "fix", entry.fix_time_s,
        entry.fix_position.east_cm / 100.0, entry.fix_position.north_cm / 100.0);
  }
  json += '}';
}

Json make_status_json(const ViewSnapshot& view) {
  const NodeStatus& status = view.own_status;
  return {
      {"visibility_fault",
       visibility_fault_names.at(static_cast<std::size_t>(status.visibility_fault))},
      {"is_emergency_requested", status.is_emergency_requested},
      {"is_emergency_acknowledged", status.is_emergency_acknowledged},
      {"emergency_delivery",
       emergency_delivery_names.at(static_cast<std::size_t>(status.emergency_delivery))},
      {"raise_count", view.raise_count},
      {"kind", get_kind_name(view.kind)},
      {"time_source", time_source_names.at(static_cast<std::size_t>(status.time_source))},
      {"time_error_s", status.time_source == TimeSource::none
                           ? Json()
                           : Json(static_cast<double>(status.time_error_us) / 1e6)},
      {"is_battery_low", status.is_battery_low},
      {"battery_runtime_s", status.battery_runtime_s ? Json(*status.battery_runtime_s) : Json()}};
}

Json make_mismatches_json(const std::vector<MismatchGroup>& groups) {
  Json array = Json::array();
  for (const MismatchGroup& group : groups) {
    array.push_back({{"setting", group.setting},
                     {"value", group.value},
                     {"own_value", group.own_value},
                     {"radio_count", group.radio_count},
                     {"radios", group.radios},
                     {"emergency_radios", group.emergency_radios}});
  }
  return array;
}

Json make_person_json(const IncidentInfo& incident, std::size_t radio_id) {
  const RosterEntry& person = incident.roster.at(radio_id);
  Json object = {{"radio", radio_id},
                 {"name", incident.get_name(radio_id)},
                 {"crew", person.crew},
                 {"role", person.role}};
  if (person.duty != Duty::on_shift) {
    object["duty"] = get_duty_name(person.duty);
  }
  return object;
}

/// It is a field of its own in every format, so that no client takes it for a fix.
void add_surveyed_position(const IncidentInfo& incident, std::size_t radio_id, Json& object) {
  if (const auto& position = incident.roster.at(radio_id).surveyed_position) {
    const Vector2 local_m = LocalProjection(incident.origin).to_local(*position);
    object["surveyed"] = {{"east_m", std::round(local_m.east * 100) / 100},
                          {"north_m", std::round(local_m.north * 100) / 100},
                          {"latitude_deg", position->latitude_deg},
                          {"longitude_deg", position->longitude_deg}};
  }
}

Json make_feature(const IncidentInfo& incident, std::size_t radio_id, const MapEntry& entry) {
  Json properties = make_person_json(incident, radio_id);
  properties["status"] = get_status_name(entry);
  properties["emergency"] = entry.has_emergency;
  add_surveyed_position(incident, radio_id, properties);
  Json geometry = nullptr;
  if (entry.status != EntryStatus::unknown) {
    const GeodeticPosition position = incident.to_geodetic(entry.estimate);
    geometry = {{"type", "Point"},
                {"coordinates",
                 {round_degrees(position.longitude_deg), round_degrees(position.latitude_deg)}}};
    properties["radius_m"] = entry.radius_cm / 100.0;
    properties["age_s"] = entry.age_ms / 1000.0;
    properties["aboard"] = entry.motion.is_aboard;
    properties["time"] = format_position_time(incident, entry);
  }
  return {
      {"type", "Feature"}, {"id", radio_id}, {"geometry", geometry}, {"properties", properties}};
}

/// Returns `object` with the array `key` added. Only one element's tree exists at a time, because
/// the tree of a whole roster would take several times the memory of its text.
template <typename MakeElement>
std::string dump_with_array(const Json& object, std::string_view key, std::size_t element_count,
                            const MakeElement& make_element) {
  std::string json = object.dump();
  json.back() = ',';
  json += fmt::format("\"{}\":[", key);
  for (std::size_t index = 0; index < element_count; ++index) {
    json += index == 0 ? "" : ",";
    json += make_element(index).dump();
  }
  return json + "]}";
}

void append_waypoint(pugi::xml_node gpx, const IncidentInfo& incident, std::size_t radio_id,
                     const MapEntry& entry) {
  const GeodeticPosition position = incident.to_geodetic(entry.estimate);
  const pugi::xml_node waypoint = append_gpx_waypoint(gpx, position);
  const RosterEntry& person = incident.roster.at(radio_id);
  std::vector labels = {person.crew, person.role,
                        person.duty == Duty::on_shift ? "" : describe_duty(person.duty)};
  std::erase(labels, "");
  // The GPX 1.1 schema fixes this order.
  append_element(waypoint, "time", {}, format_position_time(incident, entry));
  append_element(waypoint, "name", {}, incident.get_name(radio_id));
  append_element(waypoint, "cmt", {}, fmt::to_string(fmt::join(labels, ", ")));
  append_element(waypoint, "desc", {}, describe_entry(entry));
  append_element(waypoint, "type", {}, get_status_name(entry));
}

void append_surveyed_waypoint(pugi::xml_node gpx, const IncidentInfo& incident,
                              std::size_t radio_id) {
  if (const auto& position = incident.roster.at(radio_id).surveyed_position) {
    const pugi::xml_node waypoint = append_gpx_waypoint(gpx, *position);
    append_element(waypoint, "name", {}, incident.get_name(radio_id) + " (surveyed)");
    append_element(waypoint, "desc", {}, "Surveyed position from the roster, not a fix");
    append_element(waypoint, "type", {}, "surveyed");
  }
}

/// Returns all radios but the unused spares.
std::vector<std::size_t> list_exported_radios(const IncidentInfo& incident,
                                              const ViewSnapshot& view) {
  std::vector<std::size_t> radio_ids;
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    if (!incident.is_unused_spare(radio_id, view.entries[radio_id])) {
      radio_ids.push_back(radio_id);
    }
  }
  return radio_ids;
}

/// A GPX waypoint needs coordinates, so the people without a position are listed in the metadata.
std::string describe_unknown_entries(const IncidentInfo& incident, const ViewSnapshot& view) {
  std::vector<std::string> names;
  std::size_t person_count = 0;
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    const MapEntry& entry = view.entries[radio_id];
    if (!incident.is_expected(radio_id, entry)) {
      continue;
    }
    ++person_count;
    if (entry.status == EntryStatus::unknown) {
      names.push_back(fmt::format("{} (radio {}{}{})", incident.get_name(radio_id), radio_id,
                                  view.withheld_positions.contains(radio_id)
                                      ? ", withheld until this radio has caught up"
                                      : "",
                                  entry.has_emergency ? ", EMERGENCY" : ""));
    }
  }
  if (names.empty()) {
    return "Everyone has a waypoint.";
  }
  return fmt::format("No position for {} of {} people: {}", names.size(), person_count,
                     fmt::join(names, "; "));
}

}  // namespace

std::string describe_entry(const MapEntry& entry) {
  const char* prefix = entry.has_emergency ? "EMERGENCY. " : "";
  if (entry.status == EntryStatus::unknown) {
    return fmt::format("{}unknown: no position", prefix);
  }
  return fmt::format("{}{}: confirmed at most {:.0f} s ago, radius {:.0f} m", prefix,
                     get_status_name(entry), std::ceil(entry.age_ms / 1000.0),
                     std::ceil(entry.radius_cm / 100.0));
}

void append_position_json(std::string& json, const IncidentInfo& incident, Position position) {
  const GeodeticPosition geodetic = incident.to_geodetic(position);
  fmt::format_to(std::back_inserter(json),
                 FMT_COMPILE(R"("east_m":{},"north_m":{},"latitude_deg":{},"longitude_deg":{})"),
                 position.east_cm / 100.0, position.north_cm / 100.0,
                 round_degrees(geodetic.latitude_deg), round_degrees(geodetic.longitude_deg));
}

std::string format_incident_json(const IncidentInfo& incident) {
  Json object = {{"version", api_version},
                 {"observer", incident.observer},
                 {"radio_count", incident.roster.size()},
                 {"protocol", incident.protocol_name},
                 {"incident_start_unix_s", incident.start_unix_s},
                 {"incident_duration_s", incident.duration_s},
                 {"origin",
                  {{"latitude_deg", incident.origin.latitude_deg},
                   {"longitude_deg", incident.origin.longitude_deg}}},
                 {"motion",
                  {{"foot_speed_mps", incident.motion.foot_speed_mps},
                   {"vehicle_speed_mps", incident.motion.vehicle_speed_mps},
                   {"vehicle_acceleration_mps2", incident.motion.vehicle_acceleration_mps2},
                   {"boarding_s", incident.motion.boarding_s}}},
                 {"command_post", incident.command_post ? Json(*incident.command_post) : Json()},
                 {"stale_age_s", stale_age_ms / 1000},
                 {"has_terrain", incident.terrain != nullptr}};
  if (incident.has_history) {
    object["has_history"] = true;
  }
  if (!incident.fingerprint.empty()) {
    object["fingerprint"] = incident.fingerprint;
    object["roster_id"] = incident.roster_id;
  }
  return dump_with_array(object, "roster", incident.roster.size(), [&](std::size_t radio_id) {
    Json person = make_person_json(incident, radio_id);
    add_surveyed_position(incident, radio_id, person);
    if (const RadioKind kind = incident.roster[radio_id].kind; kind != RadioKind::unspecified) {
      person["kind"] = get_kind_name(kind);
    }
    if (is_repeater(incident.roster[radio_id])) {
      person["is_repeater"] = true;
    }
    person["division"] = incident.roster[radio_id].division;
    return person;
  });
}

std::string format_view_json(const IncidentInfo& incident, const ViewSnapshot& view) {
  std::string json = fmt::format(
      R"({{"version":{},"observer":{},"boot_id":"{:016x}","uptime_ms":{},"host_unix_ms":{},)"
      R"("key_id":"{:08x}","own_status":{},"entries":[)",
      api_version, view.observer, view.boot_id, view.uptime_us / 1000,
      view.host_unix_time_us / 1000, view.key_id, make_status_json(view).dump());
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    json += radio_id == 0 ? "" : ",";
    append_entry_json(json, incident, view, radio_id);
  }
  json += ']';
  if (!incident.roster_id.empty()) {
    json += fmt::format(R"(,"roster_id":"{}")", incident.roster_id);
  }
  if (!incident.roster_error.empty()) {
    json += R"(,"roster_error":)" +
            Json(incident.roster_error).dump(-1, ' ', false, Json::error_handler_t::replace);
  }
  if (view.own_status.missing_key_time_s) {
    json += R"(,"key_error":)" +
            Json(describe_missing_key(view.own_status, incident.start_unix_s)).dump();
  }
  if (!view.duplicate_numbers.empty()) {
    json += R"(,"duplicate_numbers":)" + Json(view.duplicate_numbers).dump();
  }
  if (!view.mismatch_groups.empty()) {
    json += R"(,"setting_mismatches":)" + make_mismatches_json(view.mismatch_groups).dump();
  }
  json += '}';
  return json;
}

std::string format_view_geojson(const IncidentInfo& incident, const ViewSnapshot& view,
                                std::span<const ZoneStatus> zones) {
  const Json object = {{"type", "FeatureCollection"},
                       {"version", api_version},
                       {"observer", view.observer},
                       {"time", format_view_time(incident, view)}};
  const std::vector<std::size_t> radio_ids = list_exported_radios(incident, view);
  return dump_with_array(object, "features", radio_ids.size() + zones.size(),
                         [&](std::size_t index) {
                           if (index >= radio_ids.size()) {
                             return make_zone_feature(zones[index - radio_ids.size()]);
                           }
                           const std::size_t radio_id = radio_ids[index];
                           Json feature = make_feature(incident, radio_id, view.entries[radio_id]);
                           if (view.withheld_positions.contains(radio_id)) {
                             feature["properties"]["is_position_withheld"] = true;
                           }
                           return feature;
                         });
}

std::string format_view_gpx(const IncidentInfo& incident, const ViewSnapshot& view,
                            std::span<const ZoneStatus> zones) {
  pugi::xml_document document;
  const pugi::xml_node gpx = append_gpx_root(document);
  const pugi::xml_node metadata = append_element(gpx, "metadata");
  append_element(metadata, "name", {}, "View of " + incident.get_name(view.observer));
  append_element(metadata, "desc", {}, describe_unknown_entries(incident, view));
  append_element(metadata, "time", {}, format_view_time(incident, view));
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    if (view.entries[radio_id].status != EntryStatus::unknown) {
      append_waypoint(gpx, incident, radio_id, view.entries[radio_id]);
    }
    append_surveyed_waypoint(gpx, incident, radio_id);
  }
  for (const ZoneStatus& zone : zones) {
    append_zone_track(gpx, incident, zone);
  }
  return serialize_xml(document, pugi::format_indent);
}

}  // namespace ridgeline
