#include "daemon/http_server.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>
#include <strings.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <nlohmann/json.hpp>

#include "daemon/bounded_http_server.hpp"
#include "daemon/file_descriptor.hpp"
#include "daemon/monitoring.hpp"
#include "daemon/view_formats.hpp"
#include "scenario/input_error.hpp"
#include "web_assets/terrain_json.hpp"
#include "web_assets/web_assets.hpp"

namespace ridgeline {
namespace {

/// Each event stream occupies a thread; the others serve requests.
constexpr std::size_t thread_count = HttpServer::max_event_stream_count + 6;
constexpr const char* json_type = "application/json";

void set_body(httplib::Response& response, std::string body, const std::string& content_type,
              int status = 200) {
  response.status = status;
  response.body = std::move(body);
  response.set_header("Content-Type", content_type);
}

void set_error(httplib::Response& response, int status, const std::string& cause) {
  const nlohmann::json body = {{"error", cause}};
  set_body(response, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), json_type,
           status);
}

template <typename Integer>
bool parse_integer(const std::string& text, int base, Integer& value) {
  const char* end = std::to_address(text.end());
  const std::from_chars_result result = std::from_chars(text.data(), end, value, base);
  return result.ec == std::errc() && result.ptr == end;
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

/// Under DNS rebinding, the `Host` header carries the attacker's DNS name.
bool is_allowed_host(std::string host, const std::vector<std::string>& host_names) {
  host =
      host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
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
  const std::string origin = request.get_header_value("Origin");
  const std::string host = request.get_header_value("Host");
  return request.has_header("Origin") && origin != "http://" + host && origin != "https://" + host;
}

/// The library has no option to turn off compression or range responses. Its Brotli setting is too
/// slow for a view every second, and ranges of different views must not be combined.
void disable_content_negotiation(const httplib::Request& request) {
  auto& mutable_request = const_cast<httplib::Request&>(request);
  mutable_request.headers.erase("Accept-Encoding");
  mutable_request.ranges.clear();
}

}  // namespace

HttpServer::HttpServer(HttpOptions options, const IncidentInfo& incident, RadioService& radio)
    : options_(std::move(options)),
      incident_(incident),
      radio_(radio),
      server_(std::make_unique<BoundedHttpServer>()) {
  options_.host_names.push_back(options_.address.host);
  server_->new_task_queue = [] { return new httplib::ThreadPool(thread_count); };
  server_->set_keep_alive_timeout(1).set_tcp_nodelay(true);
  server_->set_default_headers(
      {{"Cache-Control", "no-store"},
       {"Content-Security-Policy",
        "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"},
       {"Cross-Origin-Resource-Policy", "same-origin"},
       {"X-Content-Type-Options", "nosniff"}});
  // This hook runs before a request body is read, so no body is ever buffered.
  server_->set_pre_routing_handler([this](const auto& request, auto& response) {
    handle_request(request, response);
    return httplib::Server::HandlerResponse::Handled;
  });
  bind_socket();
  accept_thread_ = std::thread([this] {
    if (!server_->listen_after_bind()) {
      spdlog::error(
          "accept failed on {}; the radio keeps running, but serves no HTTP until a restart",
          format_network_address(options_.address));
    }
  });
  // `stop` has no effect before the accept loop runs.
  while (!server_->is_running()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

HttpServer::~HttpServer() {
  {
    const std::scoped_lock lock(stop_mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_all();
  server_->stop();
  accept_thread_.join();
}

void HttpServer::bind_socket() {
  const asio::ip::address address = resolve_host(options_.address);
  // The library's default, SO_REUSEPORT, would let two radios answer on one port.
  int listener = -1;
  server_->set_socket_options([&listener](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    listener = socket;
  });
  int port = options_.address.port;
  if (port == 0) {
    port = server_->bind_to_any_port(address.to_string());
  } else if (!server_->bind_to_port(address.to_string(), port)) {
    port = -1;
  }
  if (port < 0) {
    throw InputError(fmt::format("cannot listen on {}: {}; select another address with --http",
                                 format_network_address(options_.address), get_errno_message()));
  }
  // The library's backlog of 5 overflows when a browser loads the page.
  listen(listener, SOMAXCONN);
  options_.address.port = static_cast<std::uint16_t>(port);
  if (!address.is_loopback()) {
    spdlog::warn("anyone who reaches {} can read all positions and set this radio's emergency flag",
                 format_network_address(options_.address));
  }
}

void HttpServer::handle_request(const httplib::Request& request, httplib::Response& response) {
  disable_content_negotiation(request);
  const std::string host = request.get_header_value("Host");
  if (!is_allowed_host(host, options_.host_names)) {
    set_error(response, 403, fmt::format("host '{}' is not allowed; see --http-host", host));
  } else if (is_cross_origin(request)) {
    set_error(response, 403, "cross-origin requests are not allowed");
  } else if (request.path == "/api/emergency") {
    serve_emergency(request, response);
  } else if (request.method == "GET" || request.method == "HEAD") {
    serve_resource(request.path, response);
  } else {
    refuse_method(request, response, "GET, HEAD");
  }
}

void HttpServer::serve_resource(const std::string& path, httplib::Response& response) {
  if (path == "/api/view.bin") {
    set_body(response, encode_view_snapshot(radio_.get_view()), "application/octet-stream");
  } else if (path == "/api/view") {
    set_body(response, format_view_json(incident_, radio_.get_view()), json_type);
  } else if (path == "/api/view.geojson") {
    set_body(response, format_view_geojson(incident_, radio_.get_view()), "application/geo+json");
  } else if (path == "/api/view.gpx") {
    set_body(response, format_view_gpx(incident_, radio_.get_view()), "application/gpx+xml");
  } else if (path == "/api/incident") {
    set_body(response, format_incident_json(incident_), json_type);
  } else if (path == "/api/terrain" && incident_.terrain) {
    set_body(response, format_terrain_json(*incident_.terrain), json_type);
  } else if (path == "/api/events") {
    serve_events(response);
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

void HttpServer::serve_events(httplib::Response& response) {
  if (++event_stream_count_ > max_event_stream_count) {
    --event_stream_count_;
    set_error(response, 503,
              fmt::format("{} event streams are open; poll /api/view", max_event_stream_count));
    return;
  }
  response.status = 200;
  response.set_chunked_content_provider(
      "text/event-stream",
      [this](std::size_t /*offset*/, httplib::DataSink& sink) {
        const std::string event =
            "event: view\ndata: " + format_view_json(incident_, radio_.get_view()) + "\n\n";
        if (!sink.write(event.data(), event.size())) {
          return false;
        }
        std::unique_lock lock(stop_mutex_);
        return !stop_condition_.wait_for(lock, std::chrono::seconds(1),
                                         [this] { return is_stopping_; });
      },
      [this](bool /*is_complete*/) { --event_stream_count_; });
}

void HttpServer::serve_health(httplib::Response& response) {
  const std::vector<std::string> problems = find_health_problems(radio_.get_statistics());
  const nlohmann::json body = {{"healthy", problems.empty()}, {"problems", problems}};
  set_body(response, body.dump(), json_type, problems.empty() ? 200 : 503);
}

// An HTML form can send only GET and POST, and a script needs a preflight for PUT and DELETE.
void HttpServer::serve_emergency(const httplib::Request& request, httplib::Response& response) {
  if (request.method != "PUT" && request.method != "DELETE") {
    refuse_method(request, response, "PUT, DELETE");
    return;
  }
  const bool is_raised = request.method == "PUT";
  if (!request.has_param("boot_id") && !request.has_param("deadline_uptime_ms")) {
    radio_.set_emergency(is_raised);
  } else if (const std::optional<RequestDeadline> deadline = parse_deadline(request); !deadline) {
    set_error(response, 400,
              "a deadline needs both boot_id (hexadecimal) and deadline_uptime_ms (a "
              "non-negative integer)");
    return;
  } else if (!radio_.set_emergency_before(is_raised, *deadline)) {
    set_error(response, 409,
              "the request was not applied: deadline_uptime_ms has passed, or boot_id is not that "
              "of the running radio");
    return;
  }
  set_body(response, nlohmann::json({{"emergency", is_raised}}).dump(), json_type, 202);
}

}  // namespace ridgeline
