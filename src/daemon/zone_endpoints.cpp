#include "daemon/zone_endpoints.hpp"

#include <fmt/format.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "daemon/detached_task.hpp"
#include "daemon/zone_formats.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view zone_prefix = "/api/zones/";

JsonResponse make_error(int status, const std::string& cause) {
  return {status, dump_json({{"error", cause}})};
}

JsonResponse read_resource(ZoneMonitor& monitor, const std::string& path,
                           const IncidentInfo& incident) try {
  if (path == "/api/landmarks") {
    return {200, format_landmarks_json(incident)};
  }
  const ZoneReport report = monitor.create_report();
  if (path == "/api/zones") {
    return {200, format_zones_json(report)};
  }
  if (path == "/api/zone-status") {
    return {200, format_zone_status_json(report)};
  }
  const std::string id = path.substr(zone_prefix.size());
  for (const ZoneStatus& status : report.zones) {
    if (status.projected->zone.id == id) {
      return {200, format_zone_people_json(incident, status)};
    }
  }
  return make_error(404, "no zone has the ID " + id);
} catch (const std::exception& error) {
  return make_error(500, error.what());
}

}  // namespace

bool ZoneEndpoints::is_endpoint(const std::string& path) {
  return path == "/api/zones" || path == "/api/zone-status" || path == "/api/landmarks" ||
         path.starts_with(zone_prefix);
}

// An HTML form can send only GET and POST, and a script needs a preflight for PUT and DELETE.
bool ZoneEndpoints::is_write(const httplib::Request& request) {
  return request.path.starts_with(zone_prefix) &&
         (request.method == "PUT" || request.method == "DELETE");
}

ZoneEndpoints::ResponsePoller ZoneEndpoints::start_read(const std::string& path,
                                                        const IncidentInfo& incident) const {
  const auto task = std::make_shared<std::packaged_task<JsonResponse()>>(
      [&monitor = monitor_, path, incident] { return read_resource(monitor, path, incident); });
  const auto result = std::make_shared<std::future<JsonResponse>>(task->get_future());
  // The request of a connection that the server has dropped costs no time.
  monitor_.post_task([weak_task = std::weak_ptr(task)] {
    if (const auto pending_task = weak_task.lock()) {
      (*pending_task)();
    }
  });
  return [task, result](std::string& /*body*/) {
    return wait_for_result(*result) ? std::optional(result->get()) : std::nullopt;
  };
}

std::optional<JsonResponse> ZoneEndpoints::find_refusal(const httplib::Request& request) const {
  if (request.has_header("Transfer-Encoding")) {
    return make_error(411, "a body needs Content-Length instead of Transfer-Encoding");
  }
  if (request.get_header_value<std::uint64_t>("Content-Length") > max_body_byte_count) {
    return make_error(413, fmt::format("Content-Length exceeds {} MiB", max_body_byte_count >> 20));
  }
  // The count includes `write_token_`.
  if (write_token_.use_count() > max_write_count) {
    return make_error(503, fmt::format("{} changes to zones are in progress", max_write_count));
  }
  return std::nullopt;
}

ZoneEndpoints::ResponsePoller ZoneEndpoints::start_write(const httplib::Request& request) const {
  ZoneWrite write{request.method == "DELETE", request.path.substr(zone_prefix.size()),
                  request.params, ""};
  return [write, store = monitor_.get_store(), token = write_token_,
          result = std::make_shared<std::future<JsonResponse>>()](std::string& body) mutable {
    if (!result->valid()) {
      write.body = std::move(body);
      *result = start_detached_task(
          [complete_write = std::move(write), store, task_token = std::move(token)]() mutable {
            const std::shared_ptr<int> held_token = std::move(task_token);
            return apply_zone_write(complete_write, *store);
          });
    }
    return wait_for_result(*result) ? std::optional(result->get()) : std::nullopt;
  };
}

}  // namespace ridgeline
