#include "provision/sheet.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "daemon/incident_info.hpp"
#include "xml/xml.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view style =
    "body { font: 10pt sans-serif; } table { width: 100%; border-collapse: collapse; } "
    "tbody { break-inside: avoid; } th, td { border: 1px solid; padding: 3pt 6pt; text-align: "
    "left; "
    "overflow-wrap: anywhere; } tbody th { background: #ddd; } td:first-child { font-weight: bold; "
    "} "
    "td:last-child { width: 35%; }";

/// Returns the issued numbers of each crew. The crews are in the order of their first numbers.
std::vector<std::vector<std::size_t>> group_by_crew(const Roster& roster) {
  std::vector<std::vector<std::size_t>> crews;
  std::map<std::string, std::size_t> crew_indices;
  for (std::size_t radio_id = 0; radio_id < roster.size(); ++radio_id) {
    if (roster[radio_id].duty != Duty::spare) {
      const std::size_t index =
          crew_indices.emplace(roster[radio_id].crew, crews.size()).first->second;
      crews.resize(crew_indices.size());
      crews[index].push_back(radio_id);
    }
  }
  return crews;
}

void append_row(pugi::xml_node section, const char* cell_name,
                std::initializer_list<std::string_view> texts) {
  const pugi::xml_node row = append_element(section, "tr");
  for (const std::string_view text : texts) {
    append_element(row, cell_name, {}, text);
  }
}

std::string describe_command_radios(const IncidentRecord& record) {
  std::vector<std::string> radios;
  for (std::size_t radio_id = 0; radio_id < record.assignments.size(); ++radio_id) {
    if (const Assignment& assignment = record.assignments[radio_id]; assignment.command_index) {
      radios.push_back(fmt::format("{} (radio {})", assignment.entry.name, radio_id));
    }
  }
  return fmt::format("Orders come from: {}.", fmt::join(radios, "; "));
}

}  // namespace

std::string format_incident_window(const IncidentRecord& record) {
  return fmt::format(
      "{} to {}", format_utc_second(record.start_unix_s),
      format_utc_second(record.start_unix_s +
                        parse_scenario_settings(record.scenario_text, {}).duration_s));
}

std::string describe_key_change(const IncidentRecord& record) {
  return fmt::format("From {} on, a radio that does not show both fingerprints is cut off.",
                     format_utc_second(record.start_unix_s + record.key_change_times_s.back()));
}

std::string format_sheet(const IncidentRecord& record, std::string_view fingerprint,
                         std::string_view roster_id) {
  const std::string title = fmt::format("Fingerprint {}, roster {}", fingerprint, roster_id);
  pugi::xml_document document;
  document.append_child(pugi::node_doctype).set_value("html");
  const pugi::xml_node html = append_element(document.root(), "html", {{"lang", "en"}});
  const pugi::xml_node head = append_element(html, "head");
  append_element(head, "meta", {{"charset", "utf-8"}});
  append_element(head, "title", {}, title);
  append_element(head, "style", {}, style);
  const pugi::xml_node body = append_element(html, "body");
  append_element(body, "h1", {}, "Radio assignments");
  append_element(body, "h2", {}, title);
  append_element(
      body, "p", {},
      fmt::format(
          "Valid from {}. {} of {} numbers are spare. Never give a number to another person.",
          format_incident_window(record), record.count_spares(), record.assignments.size()));
  append_element(body, "p", {}, describe_command_radios(record));
  if (!record.key_change_times_s.empty()) {
    append_element(body, "p", {}, describe_key_change(record));
  }
  const pugi::xml_node table = append_element(body, "table");
  append_row(append_element(table, "thead"), "th",
             {"Radio", "Name", "Division", "Kind", "Status", "Device, signature"});
  const Roster roster = record.make_roster();
  for (const std::vector<std::size_t>& radio_ids : group_by_crew(roster)) {
    const pugi::xml_node section = append_element(table, "tbody");
    append_element(append_element(section, "tr"), "th", {{"colspan", "6"}},
                   roster[radio_ids.front()].crew);
    for (const std::size_t radio_id : radio_ids) {
      const RosterEntry& entry = roster[radio_id];
      append_row(section, "td",
                 {fmt::to_string(radio_id), entry.name, entry.division,
                  entry.kind == RadioKind::unspecified ? "" : get_kind_name(entry.kind),
                  describe_duty(entry.duty), ""});
    }
  }
  return serialize_xml(document, pugi::format_indent | pugi::format_no_empty_element_tags);
}

}  // namespace ridgeline
