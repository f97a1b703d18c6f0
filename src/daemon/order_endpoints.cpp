#include "daemon/order_endpoints.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemon/order_draft.hpp"
#include "daemon/order_text.hpp"
#include "daemon/zone_formats.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view order_prefix = "/api/orders/";
constexpr std::string_view emergency_prefix = "/api/emergencies/";
constexpr std::string_view acknowledgment_suffix = "/acknowledgment";

JsonResponse make_error(int status, std::string_view code, std::string_view cause) {
  return {status, dump_json({{"error", cause}, {"code", code}})};
}

JsonResponse make_error(OrderError error) {
  const auto index = static_cast<std::size_t>(error);
  const int status = error == OrderError::no_command_role                               ? 403
                     : error == OrderError::unknown_order                               ? 404
                     : error == OrderError::no_time || error == OrderError::catching_up ? 503
                                                                                        : 409;
  return make_error(status, order_error_names.at(index), order_error_messages.at(index));
}

JsonResponse make_stall_error() {
  return make_error(503, "stalled", "the radio is shutting down, or has stalled for 5 s");
}

/// Returns the segment that follows `prefix` in `path`.
std::string get_path_segment(std::string_view path, std::string_view prefix) {
  path.remove_prefix(prefix.size());
  if (path.ends_with(acknowledgment_suffix)) {
    path.remove_suffix(acknowledgment_suffix.size());
  }
  return std::string(path);
}

OrderId parse_order_id(std::string_view path) {
  return parse_identifier("ID", get_path_segment(path, order_prefix));
}

std::size_t compute_quorum_count(const IncidentInfo& incident) {
  return std::ranges::count(incident.roster, Duty::on_shift, &RosterEntry::duty) / 2 + 1;
}

bool has_same_addressees(const Node& node, OrderId id, const OrderDraft& draft) {
  std::vector<Receipt> receipts(draft.receipts.size());
  const auto is_addressed = [](Receipt receipt) { return receipt != Receipt::not_addressed; };
  return node.get_roll_call(id, receipts) &&
         std::ranges::equal(receipts, draft.receipts, {}, is_addressed, is_addressed);
}

/// Returns the order that an earlier attempt with the same `draft` has given: the newest own one.
/// Another client's order with the same revision and text must not pass for it.
std::optional<OrderId> find_earlier_attempt(const Node& node, LocalTimeUs now_us, RadioId issuer,
                                            const OrderDraft& draft) {
  const bool is_replacement = draft.superseded_id != no_order;
  if (is_replacement && !node.get_order_status(now_us).has_ended(draft.superseded_id)) {
    return std::nullopt;
  }
  std::vector<Order> orders = list_orders(node);
  std::erase_if(orders, [&](const Order& order) { return order.issuer != issuer; });
  for (const Order& order : orders) {
    OrderContent content = draft.content;
    if (!draft.has_audience) {
      content.audience = order.content.audience;
      content.audience_label = order.content.audience_label;
    }
    if (order.time_s == orders.front().time_s && order.content == content && order.is_active &&
        order.is_replacement == is_replacement &&
        (!draft.has_ambiguous_label || has_same_addressees(node, order.id, draft))) {
      return order.id;
    }
  }
  return std::nullopt;
}

}  // namespace

// An HTML form can set no `Authorization` header, and sends neither PUT nor DELETE.
std::string_view OrderEndpoints::get_allowed_methods(const std::string& path) {
  const bool is_acknowledgment = path.ends_with(acknowledgment_suffix);
  if (path.starts_with(order_prefix)) {
    return is_acknowledgment ? "PUT" : "GET, HEAD, DELETE";
  }
  if (path.starts_with(emergency_prefix) && is_acknowledgment) {
    return "PUT";
  }
  if (path == "/api/orders") {
    return "GET, HEAD, POST";
  }
  return path == "/api/order-preview" || path == "/api/command" ? "GET, HEAD" : "";
}

std::optional<JsonResponse> OrderEndpoints::find_command_refusal(
    const httplib::Request& request) const {
  if (!secret_) {
    return make_error(OrderError::no_command_role);
  }
  constexpr std::string_view scheme = "bearer ";
  const std::string header = request.get_header_value("Authorization");
  if (to_lowercase(header.substr(0, scheme.size())) != scheme) {
    return make_error(401, "no_secret", "this needs the header `Authorization: Bearer SECRET`");
  }
  if (CommandSecret::parse_text(header.substr(scheme.size())) != secret_) {
    return make_error(401, "wrong_secret", "that is not the command secret of this radio");
  }
  return std::nullopt;
}

JsonResponse OrderEndpoints::serve_request(const httplib::Request& request,
                                           const IncidentInfo& incident) const try {
  if (request.method == "PUT" && request.path.starts_with(order_prefix)) {
    const OrderId id = parse_order_id(request.path);
    return apply_change(fmt::format("order {} acknowledged", id), [&](Node& node, auto now_us) {
      return node.acknowledge_order(now_us, id);
    });
  }
  if ((request.method == "GET" || request.method == "HEAD") && request.path != "/api/command") {
    return read_resource(request, incident);
  }
  const std::optional<JsonResponse> refusal = find_command_refusal(request);
  return refusal ? *refusal : serve_command(request, incident);
} catch (const InputError& error) {
  return make_error(400, "bad_request", error.what());
}

JsonResponse OrderEndpoints::read_resource(const httplib::Request& request,
                                           const IncidentInfo& incident) const {
  const OrderFormatter formatter{incident, radio_.get_view(), zones_.get_store()->list_zones()};
  if (request.path == "/api/orders") {
    return {200, formatter.format_list(has_command_role())};
  }
  const std::vector<OrderSnapshot>& orders = formatter.view.orders;
  if (request.path == "/api/order-preview") {
    const OrderDraft draft = parse_order_draft(request.params, incident, zones_, orders);
    return draft.has_audience ? JsonResponse{200, formatter.format_preview(draft)}
                              : make_error(OrderError::unknown_order);
  }
  const auto order = std::ranges::find(orders, parse_order_id(request.path), &Order::id);
  return order == orders.end() ? make_error(OrderError::unknown_order)
                               : JsonResponse{200, formatter.format_order(*order)};
}

JsonResponse OrderEndpoints::serve_command(const httplib::Request& request,
                                           const IncidentInfo& incident) const {
  if (request.method == "POST") {
    return give_order(request.params, incident);
  }
  if (request.method == "DELETE") {
    const OrderId id = parse_order_id(request.path);
    return apply_change(fmt::format("order {} cancelled", id),
                        [&](Node& node, auto now_us) { return node.cancel_order(now_us, id); });
  }
  if (request.method == "PUT") {
    const RadioId subject = parse_radio_id(
        "RADIO", get_path_segment(request.path, emergency_prefix), incident.roster.size());
    const std::uint64_t version =
        parse_identifier("emergency_version", request.get_param_value("emergency_version"));
    return apply_change(fmt::format("emergency of radio {} acknowledged", subject),
                        [&](Node& node, auto now_us) {
                          return node.acknowledge_emergency(now_us, subject, version);
                        });
  }
  return {200, "{}"};
}

JsonResponse OrderEndpoints::give_order(const Query& query, const IncidentInfo& incident) const {
  const OrderDraft draft = parse_order_draft(query, incident, zones_, radio_.get_view().orders);
  const std::optional<std::string> revision_text = find_parameter(query, "revision");
  if (!revision_text) {
    throw InputError("revision is missing: copy it from /api/orders, and keep it in a retry");
  }
  const std::uint64_t revision = parse_identifier("revision", *revision_text);
  const std::vector<RadioId> addressees = draft.list_addressees();
  std::optional<OrderResult> result;
  std::optional<OrderId> earlier_id;
  const bool has_run = call_node_([&](Node& node, LocalTimeUs now_us) {
    if (revision == compute_order_revision(list_orders(node), incident.observer)) {
      result = draft.has_audience
                   ? node.give_order(now_us, {draft.content, addressees, draft.superseded_id,
                                              compute_quorum_count(incident)})
                   : OrderResult{OrderError::unknown_order};
    } else {
      earlier_id = find_earlier_attempt(node, now_us, incident.observer, draft);
    }
  });
  if (!has_run) {
    return make_stall_error();
  }
  if (!result) {
    return earlier_id ? JsonResponse{200, dump_json({{"id", *earlier_id}})}
                      : make_error(409, "revision_changed",
                                   "this radio has given an order since that revision");
  }
  if (result->error != OrderError::none) {
    return result->error == OrderError::invalid_addressees
               ? make_error(409, "invalid_addressees", "the order addresses nobody")
               : make_error(result->error);
  }
  spdlog::warn("order {} given to {}: {}", result->id,
               describe_audience(incident, zones_.get_store()->list_zones(), draft.content),
               describe_order(incident, draft.content));
  return {202, dump_json({{"id", result->id}})};
}

JsonResponse OrderEndpoints::apply_change(
    const std::string& action,
    const std::function<OrderError(Node& node, LocalTimeUs now_us)>& change) const {
  OrderError error = OrderError::none;
  if (!call_node_([&](Node& node, LocalTimeUs now_us) { error = change(node, now_us); })) {
    return make_stall_error();
  }
  if (error != OrderError::none) {
    return make_error(error);
  }
  spdlog::warn("{}", action);
  return {202, "{}"};
}

}  // namespace ridgeline
