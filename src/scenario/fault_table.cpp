#include "scenario/fault_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "scenario/tracks.hpp"

namespace ridgeline {
namespace {

/// A fault may lie beyond the scenario's end, so that a shortened run needs no other change.
constexpr double max_fault_time_s = 1e9;
/// Bounds the result of repetitions.
constexpr std::size_t max_fault_count = 100'000;

bool has_offset(FaultKind kind) {
  return kind == FaultKind::gnss_jump || kind == FaultKind::helicopter_lift;
}

/// Calls `visit(key, member, range)` for each numeric key that only some kinds have.
template <typename FaultType, typename Visitor>
void visit_kind_keys(FaultType& fault, const Visitor& visit) {
  const FaultKind kind = fault.kind;
  if (has_offset(kind) || kind == FaultKind::foreign_carrier ||
      kind == FaultKind::second_incident) {
    visit("east_m", fault.offset_m.east, {-max_coordinate_m, max_coordinate_m});
    visit("north_m", fault.offset_m.north, {-max_coordinate_m, max_coordinate_m});
  }
  if (kind == FaultKind::airborne || kind == FaultKind::foreign_carrier) {
    visit("altitude_m", fault.altitude_m, {0, 5000});
  }
  if (kind == FaultKind::loss) {
    visit("loss", fault.loss, {0, 1});
  } else if (kind == FaultKind::deaf) {
    visit("attenuation_db", fault.attenuation_db, {0, 200});
  } else if (kind == FaultKind::foreign_carrier) {
    visit("power_dbm", fault.power_dbm, {-100, 90});
    visit("duty", fault.duty, {0.0001, 1});
    visit("burst_s", fault.burst_s, {0.001, 3600});
  } else if (kind == FaultKind::second_incident) {
    visit("delay_s", fault.delay_s, {1, 3600});
  }
}

void read_selection(TableReader& table, std::uint32_t radio_count, Fault& fault) {
  std::vector<std::string_view> present_keys;
  for (const std::string_view key : {"radios", "busiest", "random"}) {
    if (table.find_node(key) != nullptr) {
      present_keys.push_back(key);
    }
  }
  if (present_keys.size() != 1) {
    table.throw_key_error(present_keys.empty() ? "radios" : present_keys.back(),
                          "a fault needs exactly one of radios, busiest and random");
  }
  const std::string_view key = present_keys.front();
  if (key != "radios") {
    fault.selection = key == "busiest" ? RadioSelection::busiest : RadioSelection::random;
    table.read_number(key, fault.selection_count, {1, static_cast<double>(radio_count)});
  } else if (table.find_node(key)->is_string()) {
    if (table.find_string(key) != "all") {
      table.throw_key_error(key, "expected \"all\" or an array of radio numbers");
    }
    fault.selection = RadioSelection::all;
  } else if (const auto numbers = table.find_numbers(key, {0, radio_count - 1.0}, true)) {
    for (const double number : std::set(numbers->begin(), numbers->end())) {
      fault.radios.push_back(static_cast<RadioId>(number));
    }
  }
}

void read_duplicate_number(TableReader& table, std::uint32_t radio_count, Fault& fault) {
  constexpr std::string_view key = "duplicate_number";
  if (table.find_node(key) == nullptr) {
    return;
  }
  table.read_number(key, fault.duplicate_number.emplace(), {0, radio_count - 1.0});
  if (fault.storage != CrashStorage::empty) {
    table.throw_key_error(key, "a device that changes its number needs storage = \"empty\"");
  }
}

std::string format_selection(const Fault& fault) {
  switch (fault.selection) {
    case RadioSelection::all:
      return "radios = \"all\"\n";
    case RadioSelection::busiest:
      return fmt::format("busiest = {}\n", fault.selection_count);
    case RadioSelection::random:
      return fmt::format("random = {}\n", fault.selection_count);
    case RadioSelection::listed:
      break;
  }
  return fmt::format("radios = [{}]\n", fmt::join(fault.radios, ", "));
}

Fault read_first_occurrence(TableReader& table, std::uint32_t radio_count) {
  Fault fault;
  table.require_key("kind");
  table.read_choice("kind", fault.kind, fault_kind_names);
  table.require_key("at_s");
  table.read_number("at_s", fault.at_s, {0, max_fault_time_s});
  const bool is_lift = fault.kind == FaultKind::helicopter_lift;
  if (is_lift) {
    table.require_key("duration_s");
  }
  table.read_number("duration_s", fault.duration_s, {is_lift ? 1.0 : 0.0, max_fault_time_s});
  if (fault.kind == FaultKind::foreign_carrier) {
    fault.selection = RadioSelection::all;
  } else {
    read_selection(table, radio_count, fault);
  }
  if (fault.kind == FaultKind::crash) {
    table.read_choice("storage", fault.storage, crash_storage_names);
    read_duplicate_number(table, radio_count, fault);
    table.read_boolean("battery_change", fault.changes_battery);
  } else if (fault.kind == FaultKind::loss) {
    table.require_key("loss");
  } else if (fault.kind == FaultKind::airborne) {
    table.require_key("altitude_m");
  }
  visit_kind_keys(fault, [&](std::string_view key, double& member, ValueRange range) {
    table.read_number(key, member, range);
  });
  table.reject_unknown_keys();
  if (has_offset(fault.kind) && fault.offset_m == Vector2{}) {
    table.throw_key_error("east_m", "this kind needs a nonzero east_m or north_m");
  }
  constexpr double max_lift_speed_mps = 250;
  if (is_lift && get_length(fault.offset_m) > max_lift_speed_mps * fault.duration_s) {
    table.throw_key_error("duration_s",
                          fmt::format("a lift of {:.0f} m would exceed {} m/s",
                                      get_length(fault.offset_m), max_lift_speed_mps));
  }
  return fault;
}

}  // namespace

void read_fault(TableReader& table, std::uint32_t radio_count, IncidentTimeS scenario_duration_s,
                std::vector<Fault>& faults) {
  double period_s = 0;
  std::size_t count = 0;
  table.read_number("period_s", period_s, {1, max_fault_time_s});
  table.read_number("count", count, {1, max_fault_count});
  Fault fault = read_first_occurrence(table, radio_count);
  if (period_s == 0) {
    if (count > 0) {
      table.throw_key_error("count", "this key needs period_s");
    }
    faults.push_back(std::move(fault));
    return;
  }
  if (!(fault.duration_s < period_s)) {
    table.throw_key_error("period_s", "a repeated fault needs a duration_s below its period_s");
  }
  const double first_s = fault.at_s;
  if (count == 0) {
    count = 1 + static_cast<std::size_t>(std::max(0.0, scenario_duration_s - first_s) / period_s);
  }
  if (faults.size() + count > max_fault_count) {
    table.throw_key_error("period_s", fmt::format("{} repetitions exceed the limit of {} faults",
                                                  count, max_fault_count));
  }
  for (std::size_t index = 0; index < count; ++index) {
    fault.at_s = std::min(first_s + static_cast<double>(index) * period_s, max_fault_time_s);
    faults.push_back(fault);
  }
}

std::string format_fault(const Fault& fault) {
  std::string text =
      fmt::format("[[fault]]\nat_s = {}\nkind = \"{}\"\n{}", fault.at_s,
                  fault_kind_names.at(static_cast<std::size_t>(fault.kind)),
                  fault.kind == FaultKind::foreign_carrier ? "" : format_selection(fault));
  if (std::isfinite(fault.duration_s)) {
    text += fmt::format("duration_s = {}\n", fault.duration_s);
  }
  if (fault.kind == FaultKind::crash) {
    text += fmt::format("storage = \"{}\"\n",
                        crash_storage_names.at(static_cast<std::size_t>(fault.storage)));
  }
  if (fault.duplicate_number) {
    text += fmt::format("duplicate_number = {}\n", *fault.duplicate_number);
  }
  if (fault.changes_battery) {
    text += "battery_change = true\n";
  }
  visit_kind_keys(fault, [&](std::string_view key, double value, ValueRange /*range*/) {
    if (std::isfinite(value)) {
      text += fmt::format("{} = {}\n", key, value);
    }
  });
  return text;
}

}  // namespace ridgeline
