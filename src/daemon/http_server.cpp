#include "daemon/http_server.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>
#include <strings.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/history_endpoints.hpp"
#include "daemon/http_codec.hpp"
#include "daemon/monitoring.hpp"
#include "daemon/view_formats.hpp"
#include "scenario/input_error.hpp"
#include "web_assets/terrain_json.hpp"
#include "web_assets/web_assets.hpp"

namespace ridgeline {
namespace {

/// The hash is that of the inline script in web/index.html.
constexpr const char* content_security_policy =
    "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; "
    "script-src 'self' 'sha256-AvCQ2PTsx8PHRg2K7rVpM/2FIv1S+4uKNieoMhcIuFs='";
constexpr const char* json_type = "application/json";
constexpr const char* unread_state_cause = "the radio has not read its state yet";

void set_body(httplib::Response& response, std::string body, const std::string& content_type,
              int status = 200) {
  response.status = status;
  response.body = std::move(body);
  response.set_header("Content-Type", content_type);
}

void set_result(httplib::Response& response, JsonResponse result) {
  if (result.status == 401) {
    response.set_header("WWW-Authenticate", "Bearer");
  }
  set_body(response, std::move(result.body), json_type, result.status);
}

void set_error(httplib::Response& response, int status, const std::string& cause) {
  const nlohmann::json body = {{"error", cause}};
  set_body(response, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), json_type,
           status);
}

std::optional<RequestDeadline> parse_deadline(const httplib::Request& request) {
  std::uint64_t boot_id = 0;
  std::int64_t uptime_ms = 0;
  if (!parse_integer(request.get_param_value("boot_id"), 16, boot_id) ||
      !parse_integer(request.get_param_value("deadline_uptime_ms"), 10, uptime_ms) ||
      uptime_ms < 0) {
    return std::nullopt;
  }
  return RequestDeadline{boot_id, std::min(uptime_ms, no_timeout / 1000) * 1000};
}

void refuse_method(const httplib::Request& request, httplib::Response& response,
                   const std::string& allowed_methods) {
  response.set_header("Allow", allowed_methods);
  set_error(response, 405,
            fmt::format("method {} is not one of {}", request.method, allowed_methods));
}

/// Unlike the library's accessor, it does not end the value at a decoded NUL.
std::string get_header(const httplib::Request& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

/// Under DNS rebinding, the `Host` header carries the attacker's DNS name.
bool is_allowed_host(std::string host, const std::vector<std::string>& host_names) {
  // The library decodes percent escapes, and the comparisons below end at a NUL.
  if (host.find('\0') != std::string::npos) {
    return false;
  }
  const std::size_t port_index = host.find_last_not_of("0123456789");
  if (port_index != std::string::npos && host[port_index] == ':') {
    host.resize(port_index);
  }
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  asio::error_code parse_error;
  asio::ip::make_address(host, parse_error);
  const auto is_equal = [&](const std::string& name) {
    return strcasecmp(name.c_str(), host.c_str()) == 0;
  };
  return !parse_error || is_equal("localhost") ||
         std::any_of(host_names.begin(), host_names.end(), is_equal);
}

/// Browsers name the requesting page in `Origin`. HTTPS is for a reverse proxy.
bool is_cross_origin(const httplib::Request& request) {
  const std::string origin = get_header(request, "Origin");
  const std::string host = get_header(request, "Host");
  return request.has_header("Origin") && origin != "http://" + host && origin != "https://" + host;
}

/// Gives a JSON body to the errors of the library's parser.
void describe_parser_error(const httplib::Request& /*request*/, httplib::Response& response) {
  if (response.body.empty()) {
    set_error(response, response.status,
              "the request is incomplete or malformed, has an unknown method, or exceeds 8 KiB in "
              "a line or 32 KiB in total");
  }
}

void describe_exception(const httplib::Request& /*request*/, httplib::Response& response,
                        const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    set_error(response, 500, error.what());
  }
}

void set_emergency_response(httplib::Response& response, EmergencyResult result, bool is_raised) {
  const std::string prefix = "the request was not applied: ";
  switch (result) {
    case EmergencyResult::applied:
      set_body(response, nlohmann::json({{"emergency", is_raised}}).dump(), json_type, 202);
      break;
    case EmergencyResult::expired:
      set_error(response, 409,
                prefix +
                    "deadline_uptime_ms has passed, boot_id is not that of the running radio, or "
                    "the radio stalled for 5 s");
      break;
    case EmergencyResult::superseded:
      set_error(response, 409, prefix + "the flag has been raised since the request began");
      break;
    case EmergencyResult::stopping:
      set_error(response, 503, prefix + "the radio is shutting down");
      break;
  }
}

void serve_vehicle_signal(const httplib::Request& request, httplib::Response& response,
                          RadioService& radio) {
  if (request.method != "PUT" && request.method != "DELETE") {
    refuse_method(request, response, "PUT, DELETE");
    return;
  }
  std::optional kind = request.method == "PUT" ? RadioKind::vehicle : RadioKind::foot;
  if (request.has_param("kind")) {
    kind = find_radio_kind(request.get_param_value("kind"));
    if (request.method != "PUT" || !kind || *kind < RadioKind::vehicle) {
      set_error(response, 400, "kind must be vehicle or aircraft, and needs the method PUT");
      return;
    }
  }
  radio.set_kind(*kind);
  set_body(response, nlohmann::json({{"kind", get_kind_name(*kind)}}).dump(), json_type);
}

}  // namespace

HttpServer::HttpServer(HttpOptions options, IncidentInfo incident, RadioService& radio,
                       const ZoneEndpoints* zones, const OrderEndpoints* orders,
                       const HistoryEndpoints* history)
    : options_(std::move(options)),
      incident_(std::move(incident)),
      radio_(radio),
      zones_(zones),
      orders_(orders),
      history_(history),
      codec_(std::make_unique<HttpCodec>()) {
  options_.host_names.push_back(options_.address.host);
  codec_->set_error_handler(describe_parser_error).set_exception_handler(describe_exception);
  codec_->set_default_headers({{"Cache-Control", "no-store"},
                               {"Content-Security-Policy", content_security_policy},
                               {"Cross-Origin-Resource-Policy", "same-origin"},
                               {"X-Content-Type-Options", "nosniff"}});
  // This hook runs before a request body is read, so the library buffers none.
  codec_->set_pre_routing_handler([this](const auto& request, auto& response) {
    handle_request(request, response);
    codec_->compress_body(response);
    return httplib::Server::HandlerResponse::Handled;
  });
  bind_socket();
}

HttpServer::~HttpServer() = default;

void HttpServer::bind_socket() {
  const asio::ip::address address = resolve_host(options_.address);
  const auto create_response = [this](const BoundedHttpServer::Request& request) {
    current_request_ = request;
    incident_.refresh_roster();
    current_response_.bytes = codec_->create_response(request.head);
    return std::exchange(current_response_, {});
  };
  try {
    options_.address.port =
        server_.emplace(asio::ip::tcp::endpoint(address, options_.address.port), create_response)
            .get_port();
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot listen on {}: {}; select another address with --http",
                                 format_network_address(options_.address), error.code().message()));
  }
  if (!address.is_loopback()) {
    spdlog::warn("anyone who reaches {} can read all positions and set this radio's emergency flag",
                 format_network_address(options_.address));
  }
}

void HttpServer::handle_request(const httplib::Request& request, httplib::Response& response) {
  const std::string host = get_header(request, "Host");
  // HTTP/1.0 needs no `Host`, and a browser always sends one.
  const bool needs_host = request.version != "HTTP/1.0" || request.has_header("Host");
  if (auto result = std::exchange(deferred_result_, {})) {
    set_result(response, *std::move(result));
  } else if (needs_host && !is_allowed_host(host, options_.host_names)) {
    set_error(response, 403, fmt::format("host '{}' is not allowed; see --http-host", host));
  } else if (is_cross_origin(request)) {
    set_error(response, 403, "cross-origin requests are not allowed");
  } else if (ZoneEndpoints::is_endpoint(request.path)) {
    serve_zones(request, response);
  } else if (request.get_header_value<std::uint64_t>("Content-Length") >
             BoundedHttpServer::max_request_byte_count) {
    set_error(response, 413, "Content-Length exceeds 32 KiB; only a zone needs a body");
  } else if (!OrderEndpoints::get_allowed_methods(request.path).empty()) {
    serve_orders(request, response);
  } else if (request.path == "/api/emergency") {
    serve_emergency(request, response);
  } else if (request.path == "/api/vehicle") {
    serve_vehicle_signal(request, response, radio_);
  } else if (request.method == "GET" || request.method == "HEAD") {
    serve_resource(request, response);
  } else {
    refuse_method(request, response, "GET, HEAD");
  }
}

void HttpServer::serve_resource(const httplib::Request& request, httplib::Response& response) {
  const std::string& path = request.path;
  if (path == "/api/view.bin") {
    const std::uint8_t version = request.get_param_value("version") == "2" ? 2 : 1;
    set_body(response, encode_view_snapshot(radio_.get_view(), version),
             "application/octet-stream");
  } else if (path == "/api/view") {
    set_body(response, format_view_json(incident_, radio_.get_view()), json_type);
  } else if (path == "/api/view.geojson") {
    const ZoneReport report = create_zone_report();
    set_body(response, format_view_geojson(incident_, report.view, report.zones),
             "application/geo+json");
  } else if (path == "/api/view.gpx") {
    const ZoneReport report = create_zone_report();
    set_body(response, format_view_gpx(incident_, report.view, report.zones),
             "application/gpx+xml");
  } else if (path == "/api/incident") {
    set_body(response, format_incident_json(incident_), json_type);
  } else if (path == "/api/terrain" && incident_.terrain) {
    set_body(response, format_terrain_json(*incident_.terrain), json_type);
  } else if (path == "/api/events") {
    serve_events(request, response);
  } else if (HistoryEndpoints::is_endpoint(path)) {
    serve_history(request, response);
  } else if (path == "/health") {
    serve_health(response);
  } else if (path == "/metrics") {
    set_body(response, format_metrics(incident_, radio_.get_statistics(), radio_.get_view()),
             "text/plain; version=0.0.4; charset=utf-8");
  } else if (const std::optional<WebAsset> asset = find_web_asset(path)) {
    set_body(response, std::string(asset->content), std::string(asset->content_type));
  } else {
    set_error(response, 404, fmt::format("no resource at {}", path));
  }
}

void HttpServer::serve_events(const httplib::Request& request, httplib::Response& response) {
  if (current_request_.stream_count >= max_event_stream_count) {
    set_error(response, 503,
              fmt::format("{} event streams are open; poll /api/view", max_event_stream_count));
    return;
  }
  set_stream_head(request, response, "text/event-stream");
  if (request.method == "GET") {
    current_response_.get_next_chunk = [this, is_chunked = is_chunked_request(request)] {
      incident_.refresh_roster();
      const std::string event =
          "event: view\ndata: " + format_view_json(incident_, radio_.get_view()) + "\n\n";
      return is_chunked ? fmt::format("{:x}\r\n{}\r\n", event.size(), event) : event;
    };
  }
}

ZoneReport HttpServer::create_zone_report() const {
  return zones_ != nullptr ? zones_->get_monitor().create_report() : ZoneReport{radio_.get_view()};
}

void HttpServer::serve_zones(const httplib::Request& request, httplib::Response& response) {
  if (zones_ == nullptr) {
    set_error(response, 503, unread_state_cause);
  } else if (request.method == "GET" || request.method == "HEAD") {
    defer_response(zones_->start_read(request.path, incident_));
  } else if (!ZoneEndpoints::is_write(request)) {
    refuse_method(request, response,
                  request.path.starts_with("/api/zones/") ? "GET, HEAD, PUT, DELETE" : "GET, HEAD");
  } else if (const auto refusal = find_zone_write_refusal(request)) {
    set_result(response, *refusal);
  } else {
    current_response_.body_byte_count = request.get_header_value<std::uint64_t>("Content-Length");
    defer_response(zones_->start_write(request));
  }
}

std::optional<JsonResponse> HttpServer::find_zone_write_refusal(
    const httplib::Request& request) const {
  // A command radio's zones select the addressees of its orders.
  const auto refusal = orders_ != nullptr && orders_->has_command_role()
                           ? orders_->find_command_refusal(request)
                           : std::nullopt;
  return refusal ? refusal : zones_->find_refusal(request);
}

void HttpServer::serve_orders(const httplib::Request& request, httplib::Response& response) {
  const std::string methods(OrderEndpoints::get_allowed_methods(request.path));
  if (orders_ == nullptr) {
    set_error(response, 503, unread_state_cause);
  } else if (methods.find(request.method) == std::string::npos) {
    refuse_method(request, response, methods);
  } else {
    set_result(response, orders_->serve_request(request, incident_));
  }
}

void HttpServer::defer_response(ZoneEndpoints::ResponsePoller poll_result) {
  current_response_.poll_bytes = [this, poll_result = std::move(poll_result),
                                  head = std::string(current_request_.head)](std::string& body) {
    deferred_result_ = poll_result(body);
    return deferred_result_ ? std::optional(codec_->create_response(head)) : std::nullopt;
  };
}

void HttpServer::serve_history(const httplib::Request& request, httplib::Response& response) {
  if (history_ == nullptr) {
    set_error(response, 404, "this radio is not recording a history; see --history");
  } else {
    current_response_.poll_output = history_->serve_request(
        request, response, [this, head = std::string(current_request_.head)](JsonResponse result) {
          deferred_result_ = std::move(result);
          return codec_->create_response(head);
        });
  }
}

void HttpServer::serve_health(httplib::Response& response) {
  std::vector<std::string> problems = find_health_problems(radio_.get_statistics());
  if (const std::string problem =
          history_ == nullptr ? "" : history_->get_monitor().get_status().problem;
      !problem.empty()) {
    problems.push_back("history: " + problem);
  }
  const nlohmann::json body = {{"healthy", problems.empty()}, {"problems", problems}};
  set_body(response, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), json_type,
           problems.empty() ? 200 : 503);
}

// An HTML form can send only GET and POST, and a script needs a preflight for PUT and DELETE.
void HttpServer::serve_emergency(const httplib::Request& request, httplib::Response& response) {
  if (request.method != "PUT" && request.method != "DELETE") {
    refuse_method(request, response, "PUT, DELETE");
    return;
  }
  EmergencyRequest emergency{request.method == "PUT", parse_deadline(request)};
  if (!emergency.deadline &&
      (request.has_param("boot_id") || request.has_param("deadline_uptime_ms"))) {
    set_error(response, 400,
              "a deadline needs both boot_id (hexadecimal) and deadline_uptime_ms (a "
              "non-negative integer)");
    return;
  }
  if (request.has_param("raise_count") &&
      (!emergency.deadline || !parse_integer(request.get_param_value("raise_count"), 10,
                                             emergency.raise_count.emplace()))) {
    set_error(response, 400, "raise_count must be a non-negative integer, and needs a deadline");
    return;
  }
  // The network can delay an abandoned clear until after the client's next request.
  const bool is_superseded = !emergency.is_raised && !emergency.raise_count &&
                             current_request_.connection_number < raise_connection_number_;
  const EmergencyResult result =
      is_superseded ? EmergencyResult::superseded : radio_.set_emergency(emergency);
  if (emergency.is_raised && result == EmergencyResult::applied) {
    raise_connection_number_ =
        std::max(raise_connection_number_, current_request_.connection_number);
  }
  set_emergency_response(response, result, emergency.is_raised);
}

}  // namespace ridgeline
