#include "daemon/order_draft.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "daemon/order_text.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::array<std::string_view, 9> parameter_names = {
    "kind", "audience", "name", "radios", "point", "east_m", "north_m", "supersedes", "revision"};

template <typename Choice>
Choice parse_choice(const Query& query, const std::string& parameter,
                    std::span<const std::string_view> names) {
  const std::string text = find_parameter(query, parameter).value_or("");
  const auto name = std::ranges::find(names, text);
  if (name == names.end()) {
    throw InputError(
        fmt::format("{}={} is not one of {}", parameter, quote_text(text), fmt::join(names, ", ")));
  }
  return static_cast<Choice>(name - names.begin());
}

Position locate_named_point(const IncidentInfo& incident, const std::string& name) {
  std::optional<Position> point;
  for (const Feature& landmark : incident.landmarks) {
    const auto position =
        landmark.name == name ? find_point_position(incident, landmark) : std::nullopt;
    if (position && std::exchange(point, position).value_or(*position) != *position) {
      throw InputError(
          fmt::format("several points are named {}; use east_m and north_m", quote_text(name)));
    }
  }
  if (!point) {
    throw InputError(fmt::format("no point is named {}; see /api/landmarks", quote_text(name)));
  }
  return *point;
}

void parse_point(const Query& query, const IncidentInfo& incident, OrderContent& content) {
  const std::optional<std::string> name = find_parameter(query, "point");
  if (query.contains("east_m") || query.contains("north_m")) {
    const auto east_m = parse_number(find_parameter(query, "east_m").value_or(""));
    const auto north_m = parse_number(find_parameter(query, "north_m").value_or(""));
    if (!east_m || !north_m) {
      throw InputError("east_m and north_m must both be numbers");
    }
    content.point = round_order_point({*east_m, *north_m});
  } else if (name) {
    content.point = locate_named_point(incident, *name);
  } else if (content.kind == OrderKind::go_to_point) {
    throw InputError("kind=go_to_point needs point, or east_m and north_m");
  }
  if (content.point && std::max(std::abs(content.point->east_cm),
                                std::abs(content.point->north_cm)) > max_coordinate_cm) {
    throw InputError(fmt::format("the point is over {} km from the origin along an axis",
                                 max_coordinate_cm / 100'000));
  }
  content.point_label = name ? hash_label(*name) : 0;
}

void address_zone(const std::string& id, ZoneMonitor& zones, OrderDraft& draft) {
  const auto get_label = [](const ZoneStatus& status) {
    return hash_label(status.projected->zone.name);
  };
  const ZoneReport report = zones.create_report();
  for (const ZoneStatus& status : report.zones) {
    if (status.projected->zone.id == id) {
      draft.content.audience_label = get_label(status);
      draft.has_ambiguous_label =
          std::ranges::count(report.zones, get_label(status), get_label) > 1;
      for (const ZoneRelation relation : {ZoneRelation::inside, ZoneRelation::possibly_inside}) {
        for (const RadioId radio_id : status.radios.at(static_cast<std::size_t>(relation))) {
          draft.receipts.at(radio_id) = Receipt::pending;
        }
      }
      return;
    }
  }
  throw InputError(fmt::format("no zone has the ID {}", quote_text(id)));
}

void address_group(const std::string& name, const IncidentInfo& incident, OrderDraft& draft) {
  const bool is_crew = draft.content.audience == Audience::crew;
  draft.content.audience_label = hash_label(name);
  draft.has_ambiguous_label = !find_audience_name(incident, {}, draft.content);
  for (std::size_t radio_id = 0; radio_id < incident.roster.size(); ++radio_id) {
    const RosterEntry& person = incident.roster[radio_id];
    if ((is_crew ? person.crew : person.division) == name) {
      draft.receipts[radio_id] = Receipt::pending;
    }
  }
  if (draft.list_addressees().empty()) {
    throw InputError(fmt::format("the roster has no {} named {}", is_crew ? "crew" : "division",
                                 quote_text(name)));
  }
}

void parse_audience(const Query& query, const IncidentInfo& incident, ZoneMonitor& zones,
                    OrderDraft& draft) {
  draft.content.audience = parse_choice<Audience>(query, "audience", audience_names);
  const std::string name = find_parameter(query, "name").value_or("");
  const bool is_everyone = draft.content.audience == Audience::everyone;
  if (name.empty() != is_everyone) {
    throw InputError(is_everyone ? "audience=everyone takes no name"
                                 : "name must be that of the division or crew, or the zone's ID");
  }
  draft.receipts.assign(incident.roster.size(),
                        is_everyone ? Receipt::pending : Receipt::not_addressed);
  if (draft.content.audience == Audience::zone) {
    address_zone(name, zones, draft);
  } else if (!is_everyone) {
    address_group(name, incident, draft);
  }
}

void address_radios(const std::string& list, OrderDraft& draft) {
  draft.content.audience = Audience::crew;
  draft.content.audience_label = unnamed_group_label;
  draft.has_ambiguous_label = true;
  std::istringstream stream(list);
  for (std::string text; std::getline(stream, text, ',');) {
    draft.receipts.at(parse_radio_id("radios", text, draft.receipts.size())) = Receipt::pending;
  }
}

void copy_audience(std::span<const OrderSnapshot> orders, OrderDraft& draft) {
  const auto order = std::ranges::find(orders, draft.superseded_id, &Order::id);
  draft.has_audience = order != orders.end();
  if (draft.has_audience) {
    draft.content.audience = order->content.audience;
    draft.content.audience_label = order->content.audience_label;
    std::ranges::transform(order->receipts, draft.receipts.begin(),
                           [](Receipt receipt) { return std::min(receipt, Receipt::pending); });
  }
}

}  // namespace

std::vector<RadioId> OrderDraft::list_addressees() const {
  std::vector<RadioId> addressees;
  for (std::size_t radio_id = 0; radio_id < receipts.size(); ++radio_id) {
    if (receipts[radio_id] == Receipt::pending) {
      addressees.push_back(static_cast<RadioId>(radio_id));
    }
  }
  return addressees;
}

std::uint64_t parse_identifier(std::string_view parameter, const std::string& text) {
  std::uint64_t value = 0;
  if (!parse_integer(text, 10, value)) {
    throw InputError(
        fmt::format("{}={} is not a non-negative integer", parameter, quote_text(text)));
  }
  return value;
}

RadioId parse_radio_id(std::string_view parameter, const std::string& text,
                       std::size_t radio_count) {
  const std::uint64_t radio_id = parse_identifier(parameter, text);
  if (radio_id >= radio_count) {
    throw InputError(
        fmt::format("{}={} must be below the roster size {}", parameter, radio_id, radio_count));
  }
  return static_cast<RadioId>(radio_id);
}

OrderDraft parse_order_draft(const Query& query, const IncidentInfo& incident, ZoneMonitor& zones,
                             std::span<const OrderSnapshot> orders) {
  check_parameter_names(query, parameter_names);
  OrderDraft draft;
  draft.content.kind = parse_choice<OrderKind>(query, "kind", order_kind_names);
  parse_point(query, incident, draft.content);
  if (const auto text = find_parameter(query, "supersedes")) {
    draft.superseded_id = parse_identifier("supersedes", *text);
  }
  const bool has_group = query.contains("audience") || query.contains("name");
  const std::optional<std::string> radios = find_parameter(query, "radios");
  if (has_group && radios) {
    throw InputError("radios excludes audience and name");
  }
  draft.receipts.resize(incident.roster.size());
  if (draft.superseded_id != no_order && !has_group && !radios) {
    copy_audience(orders, draft);
  } else if (radios) {
    address_radios(*radios, draft);
  } else {
    parse_audience(query, incident, zones, draft);
  }
  draft.receipts.at(incident.observer) = Receipt::not_addressed;
  return draft;
}

}  // namespace ridgeline
