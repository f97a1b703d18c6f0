#include "daemon/cot_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "daemon/view_formats.hpp"
#include "link/datagram.hpp"
#include "protocol/reach.hpp"
#include "xml/xml.hpp"

namespace ridgeline {
namespace {

/// CoT's value for an unknown height or error.
constexpr std::string_view unknown_value = "9999999.0";
constexpr std::string_view person_type = "a-f-G-U-C";
/// Appended to a person's uid. The placeholder for an emergency without a position has its own uid,
/// so it cannot overwrite a position that a client received before this process started.
constexpr std::string_view located_alert_suffix = "-9-1-1";
constexpr std::string_view placeholder_alert_suffix = "-unlocated-9-1-1";
/// The cancellation of an alert that only an earlier process can have sent repeats at this
/// interval.
constexpr std::size_t cancellation_cycle_view_count = 60;
/// The time within which a flag reaches a connected radio.
constexpr LocalTimeUs flag_delivery_timeout_us = 120 * microseconds_per_second;
/// Clients may hold newer events than an older record: from another sender, or after a failed
/// write.
constexpr std::int64_t max_record_age_s = 60;
/// Limits the writes for an alert that does not move.
constexpr std::int64_t record_time_step_s = 10;
/// TAK Server would repeat the first event with ATAK's usual "911 Alert", and ignore its updates.
constexpr std::string_view emergency_type = "911";

constexpr std::string_view unqualified_uid_prefix = "ridgeline";

/// One map entry at the time of the view.
struct Subject {
  const IncidentInfo& incident;
  std::size_t radio_id;
  const MapEntry& entry;
  std::int64_t now_unix_ms;
  std::string_view uid_prefix;
  /// The point of an event for an `unknown` entry.
  Position placeholder_position{};

  [[nodiscard]] std::string get_uid() const {
    return fmt::format("{}-{}-{}", uid_prefix, incident.start_unix_s, radio_id);
  }
};

/// `ce` is the radius at the end of the event's validity, so it holds for all of it.
void append_point(pugi::xml_node event, const Subject& subject, std::uint32_t validity_ms) {
  const MapEntry& entry = subject.entry;
  GeodeticPosition position = subject.incident.to_geodetic(subject.placeholder_position);
  std::string circular_error_m(unknown_value);
  if (entry.status != EntryStatus::unknown) {
    const ReachModel reach(subject.incident.motion);
    const std::uint32_t growth_cm = reach.get_reach_cm(entry.motion, entry.age_ms + validity_ms) -
                                    reach.get_reach_cm(entry.motion, entry.age_ms);
    position = subject.incident.to_geodetic(entry.estimate);
    circular_error_m = fmt::format("{:.2f}", entry.radius_cm / 100.0 + growth_cm / 100.0);
  }
  append_element(event, "point",
                 {{"lat", fmt::format("{:.7f}", position.latitude_deg)},
                  {"lon", fmt::format("{:.7f}", position.longitude_deg)},
                  {"hae", unknown_value},
                  {"ce", circular_error_m},
                  {"le", unknown_value}});
}

std::string_view get_how(const MapEntry& entry) {
  if (entry.status == EntryStatus::unknown) {
    return "m-r";
  }
  return entry.estimate == entry.fix_position ? "m-g" : "m-p";
}

/// Appends an event that no client shows as fresh for more than `validity_ms`, and returns its
/// `detail` element. ATAK keeps a marker fresh for 1.5 * (`stale` - `start`) from its receipt.
pugi::xml_node append_event(pugi::xml_document& document, const Subject& subject,
                            std::string_view uid, std::string_view type,
                            std::uint32_t validity_ms) {
  const std::int64_t stale_offset_ms = std::int64_t{validity_ms} * 2 / 3;
  const pugi::xml_node event =
      append_element(document.root(), "event",
                     {{"version", "2.0"},
                      {"uid", uid},
                      {"type", type},
                      {"how", get_how(subject.entry)},
                      {"time", format_utc_time(subject.now_unix_ms)},
                      {"start", format_utc_time(subject.now_unix_ms)},
                      {"stale", format_utc_time(subject.now_unix_ms + stale_offset_ms)}});
  append_point(event, subject, validity_ms);
  return append_element(event, "detail");
}

std::string encode_position(const Subject& subject, std::uint32_t validity_ms) {
  const std::int64_t age_ms = subject.entry.age_ms;
  const auto live_duration_ms =
      static_cast<std::uint32_t>(std::clamp<std::int64_t>(stale_age_ms - age_ms, 0, validity_ms));
  pugi::xml_document document;
  const pugi::xml_node detail =
      append_event(document, subject, subject.get_uid(), person_type,
                   subject.entry.status == EntryStatus::live ? live_duration_ms : 0);
  const RosterEntry& person = subject.incident.roster.at(subject.radio_id);
  std::string remarks = describe_entry(subject.entry);
  remarks += person.crew.empty() ? "" : "; crew: " + person.crew;
  remarks += person.role.empty() ? "" : "; role: " + person.role;
  remarks += person.duty == Duty::on_shift ? "" : "; " + describe_duty(person.duty);
  append_element(detail, "contact", {{"callsign", subject.incident.get_name(subject.radio_id)}});
  append_element(detail, "remarks", {}, remarks);
  return serialize_xml(document, pugi::format_raw);
}

/// Returns the alert if `is_raised`, and otherwise its cancellation.
std::string encode_alert(const Subject& subject, std::string_view uid_suffix, bool is_raised,
                         std::uint32_t validity_ms) {
  const std::string name = subject.incident.get_name(subject.radio_id);
  pugi::xml_document document;
  const pugi::xml_node detail =
      append_event(document, subject, subject.get_uid().append(uid_suffix),
                   is_raised ? "b-a-o-tbl" : "b-a-o-can", validity_ms);
  if (is_raised) {
    append_element(detail, "emergency", {{"type", emergency_type}}, name);
    append_element(detail, "link",
                   {{"uid", subject.get_uid()}, {"type", person_type}, {"relation", "p-p"}});
    const char* suffix =
        subject.entry.status == EntryStatus::unknown ? " (POSITION UNKNOWN)-Alert" : "-Alert";
    append_element(detail, "contact", {{"callsign", name + suffix}});
    append_element(detail, "remarks", {}, describe_entry(subject.entry));
  } else {
    append_element(detail, "emergency", {{"cancel", "true"}}, name);
  }
  return serialize_xml(document, pugi::format_raw);
}

/// Clients can hold alerts from before an upgrade of the sender, or a change of the key.
void cancel_legacy_uids(Subject subject, std::set<std::string> prefixes, std::uint32_t validity_ms,
                        std::vector<std::string>& events) {
  prefixes.emplace(unqualified_uid_prefix);
  prefixes.insert(format_uid_prefix(subject.incident, {}));
  for (const std::string& prefix : prefixes) {
    subject.uid_prefix = prefix;
    for (const std::string_view uid_suffix : {located_alert_suffix, placeholder_alert_suffix}) {
      events.push_back(encode_alert(subject, uid_suffix, false, validity_ms));
    }
  }
}

/// True if `record` is a raise that the radio has lost, so that `entry` has an older request or
/// none.
bool is_lost_raise(const CotAlertRecord& record, const MapEntry& entry) {
  return record.state == CotAlertRecord::State::raised && entry.flag_version < record.flag_version;
}

bool is_recent(const CotAlertRecord& record, std::int64_t now_unix_s) {
  return record.time_unix_s <= now_unix_s && record.time_unix_s >= now_unix_s - max_record_age_s;
}

/// Returns the origin if the radio holds no position of `radio_id`.
Position get_withheld_position(const ViewSnapshot& view, std::size_t radio_id) {
  const auto position = view.withheld_positions.find(radio_id);
  return position != view.withheld_positions.end() ? position->second : Position{};
}

std::string format_origin_and_count(const IncidentInfo& incident) {
  return fmt::format("{:.7f} {:.7f} {}", incident.origin.latitude_deg,
                     incident.origin.longitude_deg, incident.roster.size());
}

}  // namespace

std::string format_incident_id(const IncidentInfo& incident) {
  return fmt::format("{} {}", incident.start_unix_s, format_origin_and_count(incident));
}

std::string format_uid_prefix(const IncidentInfo& incident, const IncidentKey& key) {
  const DerivedKey digest = derive_key(key, format_origin_and_count(incident));
  return fmt::format("{}.{:02x}", unqualified_uid_prefix,
                     fmt::join(std::span(digest).first(4), ""));
}

CotEncoder::CotEncoder(const IncidentInfo& incident, std::uint32_t validity_ms, CotHistory history)
    : incident_(incident),
      validity_ms_(validity_ms),
      history_(std::move(history)),
      alert_states_(incident.roster.size()) {}

std::string CotEncoder::encode_ping(const ViewSnapshot& view, std::string_view uid_suffix) const {
  const MapEntry unknown_entry{};
  const Subject subject{incident_, view.observer, unknown_entry, view.host_unix_time_us / 1000,
                        history_.uid_prefix};
  pugi::xml_document document;
  const pugi::xml_node detail = append_event(
      document, subject, subject.get_uid().append(uid_suffix), "t-x-c-t", stale_age_ms);
  append_element(detail, "contact", {{"callsign", "Ridgeline"}});
  return serialize_xml(document, pugi::format_raw);
}

CotAlertRecord* CotEncoder::find_record(std::size_t radio_id, CotAlertRecord::State state) {
  const auto record = history_.alerts.find(radio_id);
  return record != history_.alerts.end() && record->second.state == state ? &record->second
                                                                          : nullptr;
}

bool CotEncoder::has_unrecorded_clear(std::size_t radio_id, const MapEntry& entry) {
  const CotAlertRecord* record = find_record(radio_id, CotAlertRecord::State::superseded);
  return entry.flag_version > (record != nullptr ? record->flag_version : 0);
}

std::optional<Position> CotEncoder::merge_with_history(std::size_t radio_id, MapEntry& entry,
                                                       std::int64_t now_unix_s) {
  CotAlertRecord* raise = find_record(radio_id, CotAlertRecord::State::raised);
  if (raise == nullptr) {
    return std::nullopt;
  }
  entry.has_emergency = entry.has_emergency || is_lost_raise(*raise, entry);
  if (!entry.has_emergency) {
    *raise = {CotAlertRecord::State::cancelled, entry.flag_version};
  } else if (entry.status != EntryStatus::unknown) {
    raise->position = entry.estimate;
  } else if (!raise->position || !is_recent(*raise, now_unix_s)) {
    raise->position.reset();
    return std::nullopt;
  }
  raise->time_unix_s = now_unix_s - now_unix_s % record_time_step_s;
  return raise->position;
}

bool CotEncoder::is_flag_raised(const ViewSnapshot& view, std::size_t radio_id) const {
  const MapEntry& entry = view.entries[radio_id];
  const auto record = history_.alerts.find(radio_id);
  const bool has_later_clear = record != history_.alerts.end() &&
                               record->second.state != CotAlertRecord::State::raised &&
                               record->second.flag_version > entry.flag_version;
  return entry.has_emergency && !(has_later_clear && view.restored_raises.contains(radio_id));
}

std::vector<bool> CotEncoder::list_flags(const ViewSnapshot& view) const {
  std::vector<bool> flags;
  for (const MapEntry& entry : view.entries) {
    const auto record = history_.alerts.find(flags.size());
    flags.push_back(is_flag_raised(view, flags.size()) ||
                    (record != history_.alerts.end() && is_lost_raise(record->second, entry)));
  }
  return flags;
}

void CotEncoder::resume_history(const ViewSnapshot& view) {
  const std::int64_t now_unix_s = view.host_unix_time_us / microseconds_per_second;
  const bool has_new_key = std::exchange(history_.has_new_key, false);
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    const CotAlertRecord* clear = find_record(radio_id, CotAlertRecord::State::cancelled);
    if (clear != nullptr && is_recent(*clear, now_unix_s)) {
      alert_states_.at(radio_id).located = AlertState::raised;
    }
    const MapEntry& entry = view.entries[radio_id];
    CotAlertRecord* raise = find_record(radio_id, CotAlertRecord::State::raised);
    if (raise != nullptr && has_new_key) {
      // The stored flag is from the previous key. Every request above it is later than the raise.
      raise->flag_version =
          std::min(raise->flag_version, entry.flag_version + (entry.has_emergency ? 0 : 1));
    }
    // An earlier release may have sent a stored raise that has no record.
    if (entry.has_emergency) {
      history_.alerts.try_emplace(
          radio_id, CotAlertRecord{.flag_version = entry.flag_version, .has_earlier_uid = true});
    }
  }
}

void CotEncoder::observe_view(const ViewSnapshot& view) {
  if (!std::exchange(has_observed_view_, true)) {
    resume_history(view);
  }
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    const MapEntry& entry = view.entries[radio_id];
    const bool is_raised = is_flag_raised(view, radio_id);
    CotAlertRecord* raise = find_record(radio_id, CotAlertRecord::State::raised);
    // Even without a position, an earlier process may have sent the located alert.
    if (is_raised || raise != nullptr) {
      alert_states_.at(radio_id).located = AlertState::raised;
    }
    if (is_raised && raise == nullptr) {
      history_.alerts[radio_id] = {CotAlertRecord::State::raised, entry.flag_version};
    } else if (is_raised) {
      raise->flag_version = std::max(raise->flag_version, entry.flag_version);
    }
  }
  const int own_live_count = view.entries.at(view.observer).status == EntryStatus::live ? 1 : 0;
  if (std::ranges::count(view.entries, EntryStatus::live, &MapEntry::status) == own_live_count) {
    contact_start_us_.reset();
  } else if (!contact_start_us_) {
    contact_start_us_ = view.uptime_us;
  }
}

std::vector<std::string> CotEncoder::encode_view(const ViewSnapshot& view) {
  observe_view(view);
  incident_.refresh_roster();
  const bool are_flags_current =
      view.uptime_us - contact_start_us_.value_or(view.uptime_us) >= flag_delivery_timeout_us;
  ++view_count_;
  std::vector<std::string> alerts;
  std::vector<std::string> positions;
  std::vector<std::string> precautionary_cancellations;
  for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
    MapEntry entry = view.entries[radio_id];
    entry.has_emergency = is_flag_raised(view, radio_id);
    const std::optional<Position> alert_position =
        merge_with_history(radio_id, entry, view.host_unix_time_us / microseconds_per_second);
    Subject subject{incident_, radio_id, entry, view.host_unix_time_us / 1000, history_.uid_prefix};
    subject.placeholder_position = alert_position.value_or(get_withheld_position(view, radio_id));
    const bool has_position = entry.status != EntryStatus::unknown;
    const bool is_repetition_due = (view_count_ + radio_id) % cancellation_cycle_view_count == 0;
    const auto cancel_alert = [&](AlertState& state, std::string_view uid_suffix) {
      if (state == AlertState::raised) {
        alerts.push_back(encode_alert(subject, uid_suffix, false, validity_ms_));
      } else if (state == AlertState::unknown || is_repetition_due) {
        precautionary_cancellations.push_back(
            encode_alert(subject, uid_suffix, false, validity_ms_));
        state = AlertState::cancelled_as_precaution;
      }
    };
    auto& [located_state, placeholder_state, are_legacy_uids_cancelled] =
        alert_states_.at(radio_id);
    bool are_legacy_uids_obsolete = false;
    if (!entry.has_emergency) {
      // An absent flag is no evidence of a clear, and after a boot a clear may precede an active
      // raise.
      if (located_state == AlertState::raised ||
          (are_flags_current && has_unrecorded_clear(radio_id, entry))) {
        cancel_alert(located_state, located_alert_suffix);
        cancel_alert(placeholder_state, placeholder_alert_suffix);
        are_legacy_uids_obsolete = true;
      }
    } else if (alert_position) {
      alerts.push_back(encode_alert(subject, located_alert_suffix, true, validity_ms_));
      cancel_alert(placeholder_state, placeholder_alert_suffix);
      are_legacy_uids_obsolete = history_.alerts.at(radio_id).has_earlier_uid;
    } else {
      alerts.push_back(encode_alert(subject, placeholder_alert_suffix, true, validity_ms_));
      placeholder_state = AlertState::raised;
    }
    if (are_legacy_uids_obsolete &&
        (!std::exchange(are_legacy_uids_cancelled, true) || is_repetition_due)) {
      cancel_legacy_uids(subject, history_.earlier_uid_prefixes, validity_ms_,
                         precautionary_cancellations);
    }
    if (has_position &&
        (entry.status == EntryStatus::live || incident_.is_expected(radio_id, entry))) {
      positions.push_back(encode_position(subject, validity_ms_));
    }
  }
  std::vector<std::string> events = std::move(alerts);
  std::ranges::move(positions, std::back_inserter(events));
  std::ranges::move(precautionary_cancellations, std::back_inserter(events));
  return events;
}

}  // namespace ridgeline
