#include "daemon/history_observer.hpp"

#include <fmt/format.h>

#include "daemon/zone_formats.hpp"

namespace ridgeline {
namespace {

namespace event_kinds = history::event_kinds;

/// Indexed by `ZoneAlertCause`.
constexpr std::array<std::string_view, 4> alert_descriptions = {
    "without a position, so possibly inside", "silent, and possibly inside", "possibly inside",
    "certainly inside"};

std::string describe_zone(const Zone& zone) {
  return fmt::format("{} zone {}", get_kind_name(zone.kind), zone.name);
}

}  // namespace

history::Observation HistoryObserver::observe_report(const ZoneReport& report) {
  const ViewSnapshot& view = report.view;
  std::vector<history::Event> events;
  update_roster();
  update_zones(report, events);
  for (const ZoneStatus& status : report.zones) {
    add_zone_alerts(status, events);
  }
  for (const RadioId radio_id : view.duplicate_numbers) {
    if (std::ranges::count(logged_.duplicate_numbers, radio_id) == 0) {
      events.push_back(
          {event_kinds::duplicate_number, radio_id,
           "several radios use this number, so its positions may be another person's"});
    }
  }
  context_.orders = logged_.orders.observe_orders(incident_, {0, zones_, {}}, view, events);
  logged_.duplicate_numbers = view.duplicate_numbers;
  logged_.uptime_us = view.uptime_us;
  const std::optional<std::int64_t>& time_us = view.own_status.time_us;
  return {.uptime_ms = view.uptime_us / 1000,
          .time_unix_ms = time_us ? incident_.start_unix_s * 1000 + *time_us / 1000
                                  : view.host_unix_time_us / 1000,
          .has_gnss_time = time_us.has_value(),
          .entries = view.entries,
          .confirmed_positions = view.confirmed_positions,
          .context = context_,
          .events = std::move(events)};
}

void HistoryObserver::update_roster() {
  const std::string previous_id = incident_.roster_id;
  incident_.refresh_roster();
  if (!context_.roster || incident_.roster_id != previous_id) {
    context_.roster = std::make_shared<Roster>(incident_.roster);
    context_.has_permanent_numbers = !incident_.fingerprint.empty();
  }
}

void HistoryObserver::update_zones(const ZoneReport& report, std::vector<history::Event>& events) {
  std::map<std::string, ZonePointer> zones;
  for (const ZoneStatus& status : report.zones) {
    const Zone& zone = status.projected->zone;
    zones[zone.id] = status.projected;
    const auto previous = zones_.find(zone.id);
    if (logged_.uptime_us >= 0 &&
        (previous == zones_.end() || previous->second != status.projected)) {
      events.push_back({event_kinds::zone_set, std::nullopt, describe_zone(zone)});
    }
  }
  for (const auto& [id, projected] : zones_) {
    if (!zones.contains(id)) {
      events.push_back({event_kinds::zone_removed, std::nullopt, describe_zone(projected->zone)});
    }
  }
  if (zones != zones_) {
    zones_ = std::move(zones);
    context_.zones = std::make_shared<std::string>(format_zone_outlines_json(report));
  }
}

void HistoryObserver::add_zone_alerts(const ZoneStatus& status,
                                      std::vector<history::Event>& events) const {
  const auto describe_cause = [&](ZoneAlertCause cause) {
    return fmt::format("{} {}", alert_descriptions.at(static_cast<std::size_t>(cause)),
                       describe_zone(status.projected->zone));
  };
  // After each start, these are everyone. They share one event.
  std::vector<RadioId> unknown_subjects;
  for (const ZoneAlert& alert : status.alerts) {
    if (alert.raise_time_us <= logged_.uptime_us) {
      continue;
    }
    if (alert.cause == ZoneAlertCause::no_position) {
      unknown_subjects.push_back(alert.subject);
    } else {
      events.push_back({event_kinds::zone_alert, alert.subject, describe_cause(alert.cause)});
    }
  }
  if (!unknown_subjects.empty()) {
    events.push_back({event_kinds::zone_alert, std::nullopt,
                      fmt::format("{}: radio {}", describe_cause(ZoneAlertCause::no_position),
                                  fmt::join(unknown_subjects, ", "))});
  }
}

}  // namespace ridgeline
