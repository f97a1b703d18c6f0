#include "cluster/scripted_users.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

namespace ridgeline {
namespace {

/// A zone's answer waits up to 5 s for the disk.
constexpr std::chrono::seconds write_timeout(10);
constexpr std::chrono::seconds read_timeout(1);

Query make_order_query(const OrderEvent& event) {
  Query query;
  query.emplace("kind", order_kind_names.at(static_cast<std::size_t>(event.kind)));
  if (!event.radios.empty()) {
    query.emplace("radios", fmt::format("{}", fmt::join(event.radios, ",")));
  } else {
    query.emplace("audience", audience_names.at(static_cast<std::size_t>(event.audience)));
    query.emplace("name", event.audience_name);
  }
  if (event.point_m) {
    query.emplace("east_m", fmt::to_string(event.point_m->east));
    query.emplace("north_m", fmt::to_string(event.point_m->north));
  }
  return query;
}

}  // namespace

ScriptedUsers::ScriptedUsers(const Scenario& scenario, CommandSecret secret, IncidentTimeS start_s)
    : scenario_(scenario),
      secret_(std::move(secret)),
      start_s_(start_s),
      orders_(scenario.orders.size()) {}

ScriptedUsers::Reply ScriptedUsers::send_request(RadioId radio, const std::string& method,
                                                 const std::string& path, const Query& query,
                                                 const std::string& body) const {
  if (!ports_.contains(radio)) {
    return {};
  }
  httplib::Client client("127.0.0.1", ports_.at(radio));
  client.set_connection_timeout(read_timeout);
  client.set_read_timeout(method == "GET" ? read_timeout : write_timeout);
  if (std::ranges::count(scenario_.command.radios, radio) > 0) {
    client.set_bearer_token_auth(secret_.get_text());
  }
  httplib::Request request;
  request.method = method;
  request.path = query.empty() ? path : httplib::append_query_params(path, query);
  request.body = body;
  const httplib::Result result = client.send(request);
  return result ? Reply{result->status, nlohmann::json::parse(result->body)} : Reply{};
}

std::optional<OrderId> ScriptedUsers::find_active_order(std::size_t index,
                                                        const nlohmann::json& orders) const {
  const OrderEvent& event = scenario_.orders[index];
  std::optional<OrderId> id;
  // If another process has given the order, it is the oldest one that fits.
  for (const nlohmann::json& order : orders) {
    const bool fits =
        order.at("issuer") == event.issuer && order.at("time_s") >= event.at_s &&
        order.at("kind") == order_kind_names.at(static_cast<std::size_t>(event.kind)) &&
        order.at("audience") == audience_names.at(static_cast<std::size_t>(event.audience));
    if (orders_[index].id ? order.at("id") == *orders_[index].id : fits) {
      id = order.at("is_active") ? std::optional(order.at("id").get<OrderId>()) : std::nullopt;
    }
  }
  return id;
}

bool ScriptedUsers::is_due(RadioId radio, std::uint64_t id, double delay_s) {
  return time_s_ >= shown_times_s_.try_emplace({radio, id}, time_s_).first->second + delay_s;
}

void ScriptedUsers::add_zones(RadioId post) {
  for (const Zone& zone : scenario_.zones) {
    if (!zone.at_s || time_s_ < *zone.at_s || added_zones_.contains({post, zone.id})) {
      continue;
    }
    const Query query = {{"name", zone.name}, {"kind", std::string(get_kind_name(zone.kind))}};
    const Reply reply =
        send_request(post, "PUT", "/api/zones/" + zone.id, query, convert_to_feature(zone).dump());
    if (reply.is_final()) {
      added_zones_.emplace(post, zone.id);
      spdlog::log(reply.is_success() ? spdlog::level::info : spdlog::level::err,
                  "zone {} at radio {}: {}", zone.id, post, reply.body.value("error", "added"));
    } else {
      busy_posts_.insert(post);
    }
  }
}

void ScriptedUsers::give_order(std::size_t index) {
  const OrderEvent& event = scenario_.orders[index];
  OrderState& state = orders_[index];
  if (state.id || event.at_s < start_s_ || time_s_ < event.at_s ||
      busy_posts_.contains(event.issuer)) {
    return;
  }
  busy_posts_.insert(event.issuer);
  if (!state.query) {
    const Reply list = send_request(event.issuer, "GET", "/api/orders");
    if (!list.is_success()) {
      return;
    }
    state.query = make_order_query(event);
    state.query->emplace("revision", list.body.at("revision"));
    if (const auto id = event.superseded_index
                            ? find_active_order(*event.superseded_index, list.body.at("orders"))
                            : std::nullopt) {
      state.query->emplace("supersedes", std::to_string(*id));
    }
  }
  const Reply reply = send_request(event.issuer, "POST", "/api/orders", *state.query);
  state.has_unanswered_attempt |= reply.status == 0 && ports_.contains(event.issuer);
  if (!reply.is_final()) {
    return;
  }
  if (reply.body.value("code", "") == "revision_changed" && !state.has_unanswered_attempt) {
    state.query.reset();
    return;
  }
  busy_posts_.erase(event.issuer);
  state.id = reply.body.value("id", no_order);
  spdlog::log(reply.is_success() ? spdlog::level::info : spdlog::level::err,
              "order {} at radio {}: {}", index, event.issuer, reply.body.value("error", "given"));
}

void ScriptedUsers::cancel_order(std::size_t index) {
  const OrderEvent& event = scenario_.orders[index];
  if (!event.cancel_s || time_s_ < *event.cancel_s || orders_[index].is_cancelled) {
    return;
  }
  const Reply list = send_request(event.cancelling_radio, "GET", "/api/orders");
  if (const auto id =
          list.is_success() ? find_active_order(index, list.body.at("orders")) : std::nullopt) {
    orders_[index].is_cancelled =
        send_request(event.cancelling_radio, "DELETE", fmt::format("/api/orders/{}", *id))
            .is_final();
  }
}

void ScriptedUsers::acknowledge_orders(RadioId radio) {
  const Reply list = send_request(radio, "GET", "/api/orders");
  if (!list.is_success()) {
    return;
  }
  const CommandModel& model = scenario_.command;
  for (const nlohmann::json& order : list.body.at("orders")) {
    if (!order.at("is_active") || order.at("own_receipt") != "delivered") {
      continue;
    }
    const OrderId id = order.at("id");
    const std::optional<double> delay_s = model.draw_acknowledge_delay_s(scenario_.seed, radio, id);
    if (delay_s && is_due(radio, id, *delay_s)) {
      std::ignore = send_request(radio, "PUT", fmt::format("/api/orders/{}/acknowledgment", id));
    }
  }
}

void ScriptedUsers::acknowledge_emergencies(RadioId post) {
  const std::optional<double> delay_s = scenario_.command.emergency_delay_s;
  const Reply view = delay_s ? send_request(post, "GET", "/api/view") : Reply{};
  if (!delay_s || !view.is_success()) {
    return;
  }
  for (const nlohmann::json& entry : view.body.at("entries")) {
    const RadioId subject = entry.at("radio");
    const auto version = entry.value<std::uint64_t>("emergency_version", 0);
    if (entry.at("emergency") && !entry.contains("has_command_acknowledgment") &&
        is_due(subject, version, *delay_s)) {
      std::ignore =
          send_request(post, "PUT", fmt::format("/api/emergencies/{}/acknowledgment", subject),
                       {{"emergency_version", std::to_string(version)}});
    }
  }
}

void ScriptedUsers::run_second(const HostSecond& second) {
  time_s_ = second.time_s;
  ports_.clear();
  busy_posts_.clear();
  for (const RadioSecond& radio : second.radios) {
    if (radio.http_port != 0) {
      ports_[radio.radio_id] = radio.http_port;
    }
  }
  for (const RadioId post : scenario_.command.radios) {
    add_zones(post);
    acknowledge_emergencies(post);
  }
  for (std::size_t index = 0; index < orders_.size(); ++index) {
    give_order(index);
    cancel_order(index);
  }
  for (const auto& [radio, port] : ports_) {
    if (radio < scenario_.get_person_count()) {
      acknowledge_orders(radio);
    }
  }
}

}  // namespace ridgeline
