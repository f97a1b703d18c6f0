#pragma once

#include "daemon/bounded_http_server.hpp"
#include "daemon/history_monitor.hpp"
#include "daemon/zone_writes.hpp"

namespace httplib {
struct Request;
struct Response;
}  // namespace httplib

namespace ridgeline {

/// The HTTP API of docs/history.md, for requests that have passed the server's access checks. The
/// file is read on detached threads, so that it never delays a view or an emergency request.
class HistoryEndpoints {
 public:
  /// Exports have their own limit, so that they never keep a replay from opening.
  static constexpr long max_export_count = 2;
  static constexpr long max_query_count = 4;

  using OutputPoller = decltype(BoundedHttpServer::Response::poll_output);
  /// Returns the bytes of a response that replaces the request's first one.
  using ErrorFormatter = std::function<std::string(JsonResponse)>;

  /// `monitor` must outlive the object.
  explicit HistoryEndpoints(const HistoryMonitor& monitor) : monitor_(monitor) {}

  static bool is_endpoint(const std::string& path);

  [[nodiscard]] const HistoryMonitor& get_monitor() const { return monitor_; }
  /// Answers a `GET` or a `HEAD`. If the result is not null, `response` has only the head.
  OutputPoller serve_request(const httplib::Request& request, httplib::Response& response,
                             ErrorFormatter format_error) const;

 private:
  const HistoryMonitor& monitor_;
  /// Each request in progress holds a copy of one.
  const std::shared_ptr<int> export_token_ = std::make_shared<int>();
  const std::shared_ptr<int> query_token_ = std::make_shared<int>();
};

}  // namespace ridgeline
