#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "daemon/incident_info.hpp"
#include "daemon/zone_monitor.hpp"
#include "daemon/zone_writes.hpp"

namespace httplib {
struct Request;
}

namespace ridgeline {

/// The HTTP API of docs/zones.md, for requests that have passed the server's access checks. A read
/// runs on the monitor's thread and a write on a detached one, so that neither delays a view, an
/// order or an emergency request.
class ZoneEndpoints {
 public:
  static constexpr std::size_t max_body_byte_count = 8 << 20;
  static constexpr long max_write_count = 4;

  /// Is called with the complete body, which it may take, until it returns the response.
  using ResponsePoller = std::function<std::optional<JsonResponse>(std::string& body)>;

  /// `monitor` must outlive the object.
  explicit ZoneEndpoints(ZoneMonitor& monitor) : monitor_(monitor) {}

  static bool is_endpoint(const std::string& path);
  static bool is_write(const httplib::Request& request);

  [[nodiscard]] ZoneMonitor& get_monitor() const { return monitor_; }
  /// Answers a `GET` or a `HEAD`.
  [[nodiscard]] ResponsePoller start_read(const std::string& path,
                                          const IncidentInfo& incident) const;
  /// Returns the response to a write that must not start.
  [[nodiscard]] std::optional<JsonResponse> find_refusal(const httplib::Request& request) const;
  [[nodiscard]] ResponsePoller start_write(const httplib::Request& request) const;

 private:
  ZoneMonitor& monitor_;
  /// Each write in progress holds a copy.
  const std::shared_ptr<int> write_token_ = std::make_shared<int>();
};

}  // namespace ridgeline
