#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "daemon/bounded_http_server.hpp"
#include "daemon/incident_info.hpp"
#include "daemon/network_address.hpp"
#include "daemon/order_endpoints.hpp"
#include "daemon/radio_service.hpp"
#include "daemon/zone_endpoints.hpp"

namespace httplib {
struct Request;
struct Response;
}  // namespace httplib

namespace ridgeline {

class HistoryEndpoints;
class HttpCodec;

struct HttpOptions {
  /// Port 0 selects a free port.
  NetworkAddress address{"127.0.0.1", 8080};
  /// DNS names that a `Host` header may carry. IP addresses and `localhost` are always allowed.
  std::vector<std::string> host_names;
};

/// Serves the HTTP API of docs/http-api.md on its own thread, from construction to destruction.
class HttpServer {
 public:
  static constexpr int max_event_stream_count = 4;

  /// `radio` and the endpoints must outlive the server. The endpoints are null while the radio
  /// cannot read its state, and `history` unless it records. Throws `InputError` if the bind fails.
  HttpServer(HttpOptions options, IncidentInfo incident, RadioService& radio,
             const ZoneEndpoints* zones = nullptr, const OrderEndpoints* orders = nullptr,
             const HistoryEndpoints* history = nullptr);
  ~HttpServer();

  /// Returns the address with the port that was bound.
  [[nodiscard]] const NetworkAddress& get_address() const { return options_.address; }

 private:
  void bind_socket();
  void handle_request(const httplib::Request& request, httplib::Response& response);
  void serve_resource(const httplib::Request& request, httplib::Response& response);
  void serve_events(const httplib::Request& request, httplib::Response& response);
  void serve_zones(const httplib::Request& request, httplib::Response& response);
  [[nodiscard]] std::optional<JsonResponse> find_zone_write_refusal(
      const httplib::Request& request) const;
  void serve_orders(const httplib::Request& request, httplib::Response& response);
  /// Answers the current request once `poll_result` has a result.
  void defer_response(ZoneEndpoints::ResponsePoller poll_result);
  [[nodiscard]] ZoneReport create_zone_report() const;
  void serve_history(const httplib::Request& request, httplib::Response& response);
  void serve_health(httplib::Response& response);
  void serve_emergency(const httplib::Request& request, httplib::Response& response);

  HttpOptions options_;
  IncidentInfo incident_;
  RadioService& radio_;
  const ZoneEndpoints* zones_;
  const OrderEndpoints* orders_;
  const HistoryEndpoints* history_;
  std::unique_ptr<HttpCodec> codec_;
  /// The request that `codec_` is processing, and its response.
  BoundedHttpServer::Request current_request_;
  BoundedHttpServer::Response current_response_;
  /// Set while `codec_` processes a deferred request again, to give it this result.
  std::optional<JsonResponse> deferred_result_;
  /// The highest `connection_number` of an applied raise.
  std::uint64_t raise_connection_number_ = 0;
  /// Its thread uses the other members, so it is the last one.
  std::optional<BoundedHttpServer> server_;
};

}  // namespace ridgeline
