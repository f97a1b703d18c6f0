#pragma once

#include <functional>
#include <optional>

#include "daemon/command_secret.hpp"
#include "daemon/order_formats.hpp"
#include "daemon/zone_monitor.hpp"
#include "daemon/zone_writes.hpp"

namespace httplib {
struct Request;
}

namespace ridgeline {

/// The HTTP API of docs/orders.md, for requests that have passed the server's access checks.
class OrderEndpoints {
 public:
  using NodeCall = std::function<void(Node& node, LocalTimeUs now_us)>;
  /// Runs a call on the protocol's thread. If it returns false, the call never runs.
  using NodeCaller = std::function<bool(const NodeCall&)>;

  /// Only a radio with the command role has a `secret`. `radio` and `zones` must outlive the
  /// object.
  OrderEndpoints(RadioService& radio, NodeCaller call_node, ZoneMonitor& zones,
                 std::optional<CommandSecret> secret)
      : radio_(radio),
        call_node_(std::move(call_node)),
        zones_(zones),
        secret_(std::move(secret)) {}

  /// Returns the methods of `path` as in an `Allow` header, or nothing if it is no such endpoint.
  static std::string_view get_allowed_methods(const std::string& path);

  [[nodiscard]] bool has_command_role() const { return secret_.has_value(); }
  /// Returns the response to a request that may not act as command.
  [[nodiscard]] std::optional<JsonResponse> find_command_refusal(
      const httplib::Request& request) const;
  /// The method of `request` must be an allowed one.
  [[nodiscard]] JsonResponse serve_request(const httplib::Request& request,
                                           const IncidentInfo& incident) const;

 private:
  [[nodiscard]] JsonResponse read_resource(const httplib::Request& request,
                                           const IncidentInfo& incident) const;
  [[nodiscard]] JsonResponse serve_command(const httplib::Request& request,
                                           const IncidentInfo& incident) const;
  [[nodiscard]] JsonResponse give_order(const Query& query, const IncidentInfo& incident) const;
  /// Logs `action` if the node accepts `change`.
  [[nodiscard]] JsonResponse apply_change(
      const std::string& action,
      const std::function<OrderError(Node& node, LocalTimeUs now_us)>& change) const;

  RadioService& radio_;
  NodeCaller call_node_;
  ZoneMonitor& zones_;
  std::optional<CommandSecret> secret_;
};

}  // namespace ridgeline
