#include "daemon/order_formats.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/order_text.hpp"
#include "daemon/view_formats.hpp"
#include "daemon/zone_formats.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr int api_version = 1;

Json convert_content(const OrderFormatter& source, const OrderContent& content) {
  Json object = {{"kind", order_kind_names.at(static_cast<std::size_t>(content.kind))},
                 {"text", describe_order(source.incident, content)},
                 {"audience", audience_names.at(static_cast<std::size_t>(content.audience))},
                 {"audience_text", describe_audience(source.incident, source.zones, content)}};
  if (const auto name = find_audience_name(source.incident, source.zones, content)) {
    object["audience_name"] = *name;
  }
  if (content.point) {
    std::string text = "{";
    append_position_json(text, source.incident, *content.point);
    object["point"] = Json::parse(text + '}');
  }
  return object;
}

Json convert_order(const OrderFormatter& source, const OrderSnapshot& order,
                   const RollCall& roll_call) {
  Json object = {{"id", order.id}, {"issuer", order.issuer}, {"time_s", order.time_s}};
  object.update(convert_content(source, order.content));
  object.update({{"is_replacement", order.is_replacement},
                 {"is_active", order.is_active},
                 {"is_saved", order.is_saved},
                 {"own_receipt", receipt_names.at(static_cast<std::size_t>(order.own_receipt))},
                 {"off_duty", roll_call.off_duty}});
  add_radio_lists(roll_call.radios, roll_call_names, object);
  return object;
}

}  // namespace

std::string OrderFormatter::format_list(bool has_command_role) const {
  Json array = Json::array();
  for (const OrderSnapshot& order : view.orders) {
    array.push_back(convert_order(*this, order, make_roll_call(incident, view, order)));
  }
  std::vector<OrderId> last_ended_ids;
  std::ranges::remove_copy(view.order_status.last_ended_ids, std::back_inserter(last_ended_ids),
                           no_order);
  return dump_json(
      {{"version", api_version},
       {"boot_id", fmt::format("{:016x}", view.boot_id)},
       {"uptime_ms", view.uptime_us / 1000},
       {"has_command_role", has_command_role},
       {"revision", std::to_string(compute_order_revision(view.orders, view.observer))},
       {"is_catching_up", view.order_status.is_catching_up},
       {"last_ended_ids", last_ended_ids},
       {"orders", std::move(array)}});
}

std::string OrderFormatter::format_order(const OrderSnapshot& order) const {
  const RollCall roll_call = make_roll_call(incident, view, order);
  Json object = convert_order(*this, order, roll_call);
  object["version"] = api_version;
  object["divisions"] = group_radio_lists(incident, roll_call.radios, roll_call_names);
  return dump_json(object);
}

std::string OrderFormatter::format_preview(const OrderSnapshot& draft) const {
  const RollCall roll_call = make_roll_call(incident, view, draft);
  Json object = convert_content(*this, draft.content);
  object["version"] = api_version;
  object["addressees"] = roll_call.radios.front();
  object["off_duty"] = roll_call.off_duty;
  object["revision"] = std::to_string(compute_order_revision(view.orders, view.observer));
  return dump_json(object);
}

}  // namespace ridgeline
