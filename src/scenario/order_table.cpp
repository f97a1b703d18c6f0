#include "scenario/order_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

namespace ridgeline {
namespace {

/// An order may lie beyond the scenario's end, so that a shortened run needs no other change.
constexpr double max_order_time_s = 1e9;
constexpr double max_delay_s = 86400;

std::optional<std::vector<RadioId>> find_radios(TableReader& table, const Scenario& scenario) {
  const auto numbers = table.find_numbers("radios", {0, scenario.get_radio_count() - 1.0}, true);
  if (!numbers) {
    return std::nullopt;
  }
  const std::set<RadioId> radios(numbers->begin(), numbers->end());
  return std::vector(radios.begin(), radios.end());
}

void read_command_radio(TableReader& table, std::string_view key, const Scenario& scenario,
                        RadioId& radio) {
  table.read_number(key, radio, {0, scenario.get_radio_count() - 1.0});
  if (std::ranges::count(scenario.command.radios, radio) == 0) {
    table.throw_key_error(key, "this radio is not in command.radios");
  }
}

void read_audience(TableReader& table, const Scenario& scenario, OrderEvent& order) {
  std::string_view found_key;
  const auto select_audience = [&](std::string_view key, Audience audience) {
    if (!found_key.empty()) {
      table.throw_key_error(key, "an order has at most one of division, crew, zone and radios");
    }
    found_key = key;
    order.audience = audience;
  };
  for (const Audience audience : {Audience::division, Audience::crew, Audience::zone}) {
    const std::string_view key = audience_names.at(static_cast<std::size_t>(audience));
    if (const std::optional<std::string> name = table.find_string(key)) {
      select_audience(key, audience);
      order.audience_name = *name;
    }
  }
  if (const auto radios = find_radios(table, scenario)) {
    select_audience("radios", Audience::crew);
    order.radios = *radios;
  }
  if (order.audience == Audience::zone) {
    if (std::ranges::count(scenario.zones, order.audience_name, &Zone::id) == 0) {
      table.throw_key_error(found_key, "no [[zone]] table has this ID");
    }
  } else if (!found_key.empty() && list_roster_addressees(scenario, order).empty()) {
    table.throw_key_error(found_key, fmt::format("nobody in the roster has this {}", found_key));
  }
}

OrderEvent read_order(TableReader& table, const Scenario& scenario) {
  OrderEvent order;
  table.require_key("kind");
  table.read_choice("kind", order.kind, order_kind_names);
  table.require_key("at_s");
  table.read_number("at_s", order.at_s, {0, max_order_time_s});
  order.issuer = scenario.command.radios.front();
  read_command_radio(table, "issuer", scenario, order.issuer);
  read_audience(table, scenario, order);
  if (order.kind == OrderKind::go_to_point || table.find_node("east_m") != nullptr ||
      table.find_node("north_m") != nullptr) {
    Vector2& point_m = order.point_m.emplace();
    for (const auto& [key, member] :
         {std::pair("east_m", &point_m.east), std::pair("north_m", &point_m.north)}) {
      table.require_key(key);
      table.read_number(key, *member, {-max_coordinate_m, max_coordinate_m});
    }
  }
  if (table.find_node("supersedes") != nullptr) {
    std::size_t& index = order.superseded_index.emplace();
    table.read_number("supersedes", index, {0, max_order_time_s});
    if (index >= scenario.orders.size() || scenario.orders[index].at_s > order.at_s) {
      table.throw_key_error("supersedes", "expected the index, from 0, of an earlier order");
    }
  }
  order.cancelling_radio = order.issuer;
  if (table.find_node("cancel_s") != nullptr) {
    table.read_number("cancel_s", order.cancel_s.emplace(), {1.0 * order.at_s, max_order_time_s});
    read_command_radio(table, "cancelled_by", scenario, order.cancelling_radio);
  } else if (table.find_node("cancelled_by") != nullptr) {
    table.require_key("cancel_s");
  }
  table.reject_unknown_keys();
  return order;
}

std::string format_order(const OrderEvent& order) {
  std::ostringstream text;
  text << fmt::format("\n[[order]]\nat_s = {}\nkind = \"{}\"\nissuer = {}\n", order.at_s,
                      order_kind_names.at(static_cast<std::size_t>(order.kind)), order.issuer);
  if (!order.radios.empty()) {
    text << fmt::format("radios = [{}]\n", fmt::join(order.radios, ", "));
  } else if (order.audience != Audience::everyone) {
    text << audience_names.at(static_cast<std::size_t>(order.audience)) << " = "
         << toml::value(order.audience_name) << '\n';
  }
  if (order.point_m) {
    text << fmt::format("east_m = {}\nnorth_m = {}\n", order.point_m->east, order.point_m->north);
  }
  if (order.superseded_index) {
    text << fmt::format("supersedes = {}\n", *order.superseded_index);
  }
  if (order.cancel_s) {
    text << fmt::format("cancel_s = {}\ncancelled_by = {}\n", *order.cancel_s,
                        order.cancelling_radio);
  }
  return text.str();
}

}  // namespace

void read_command_model(TableReader& root, Scenario& scenario) {
  auto table = root.find_table("command");
  if (!table) {
    return;
  }
  CommandModel& command = scenario.command;
  table->require_key("radios");
  command.radios = find_radios(*table, scenario).value_or(command.radios);
  if (command.radios.size() > max_command_post_count) {
    table->throw_key_error("radios",
                           fmt::format("expected at most {} radios", max_command_post_count));
  }
  table->read_number("acknowledge_share", command.acknowledge_share, {0, 1});
  if (const auto delays_s = table->find_numbers("acknowledge_delay_s", {0, max_delay_s}, false)) {
    if (delays_s->size() > 2 || delays_s->front() > delays_s->back()) {
      table->throw_key_error("acknowledge_delay_s", "expected a number, or [minimum, maximum]");
    }
    command.min_acknowledge_delay_s = delays_s->front();
    command.max_acknowledge_delay_s = delays_s->back();
  }
  if (table->find_node("emergency_delay_s") != nullptr) {
    table->read_number("emergency_delay_s", command.emergency_delay_s.emplace(), {0, max_delay_s});
  }
  table->reject_unknown_keys();
}

void read_orders(TableReader& root, Scenario& scenario) {
  for (TableReader& table : root.find_tables("order")) {
    if (scenario.command.radios.empty()) {
      root.throw_key_error("order", "an order needs a radio in command.radios");
    }
    scenario.orders.push_back(read_order(table, scenario));
  }
}

std::vector<RadioId> list_roster_addressees(const Scenario& scenario, const OrderEvent& order) {
  std::vector<RadioId> radios = order.radios;
  for (std::uint32_t radio = 0; radio < scenario.get_person_count(); ++radio) {
    const RosterEntry& person = scenario.roster.at(radio);
    if (!order.audience_name.empty() &&
        order.audience_name == (order.audience == Audience::crew ? person.crew : person.division)) {
      radios.push_back(static_cast<RadioId>(radio));
    }
  }
  return radios;
}

std::string format_command_model(const CommandModel& command) {
  if (command.radios.empty()) {
    return "";
  }
  return fmt::format(
      "\n[command]\nradios = [{}]\nacknowledge_share = {}\nacknowledge_delay_s = [{}, {}]\n{}",
      fmt::join(command.radios, ", "), command.acknowledge_share, command.min_acknowledge_delay_s,
      command.max_acknowledge_delay_s,
      command.emergency_delay_s
          ? fmt::format("emergency_delay_s = {}\n", *command.emergency_delay_s)
          : "");
}

std::string format_orders(const std::vector<OrderEvent>& orders) {
  std::string text;
  for (const OrderEvent& order : orders) {
    text += format_order(order);
  }
  return text;
}

}  // namespace ridgeline
