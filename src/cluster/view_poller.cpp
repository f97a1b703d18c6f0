#include "cluster/view_poller.hpp"

#include <httplib.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <thread>

#include "daemon/view_snapshot.hpp"

namespace ridgeline {
namespace {

constexpr std::int64_t first_request_us = 20'000;
constexpr std::int64_t request_interval_limit_us = 2'000;
constexpr std::int64_t request_window_us = 400'000;
constexpr std::size_t radios_per_worker = 50;

std::optional<ServedView> request_view(const RadioSecond& radio, HostTimeUs origin_us,
                                       std::size_t radio_count) {
  httplib::Client client("127.0.0.1", radio.http_port);
  client.set_connection_timeout(std::chrono::seconds(1));
  client.set_read_timeout(std::chrono::seconds(1));
  const httplib::Result response = client.Get("/api/view.bin?version=2");
  std::optional<ViewSnapshot> view = response ? decode_view_snapshot(response->body) : std::nullopt;
  if (!view || view->observer != radio.radio_id || view->entries.size() != radio_count) {
    return std::nullopt;
  }
  return ServedView{radio.radio_id, view->host_boot_time_us - origin_us, view->is_relay,
                    std::move(view->entries)};
}

struct ScheduledRequest {
  RadioSecond radio;
  HostTimeUs time_us = 0;
};

ViewsBySecond run_requests(const std::vector<ScheduledRequest>& requests, const HostSecond& second,
                           std::size_t radio_count) {
  const HostTimeUs end_us = second.origin_us + (second.time_s + 1) * microseconds_per_second;
  ViewsBySecond views_by_second;
  for (const ScheduledRequest& request : requests) {
    std::this_thread::sleep_for(std::chrono::microseconds(request.time_us - get_host_time_us()));
    if (get_host_time_us() >= end_us) {
      break;
    }
    if (std::optional<ServedView> view =
            request_view(request.radio, second.origin_us, radio_count)) {
      const auto time_s = static_cast<IncidentTimeS>(view->time_us / microseconds_per_second);
      views_by_second[time_s].push_back(std::move(*view));
    }
  }
  return views_by_second;
}

}  // namespace

ViewsBySecond poll_views(const HostSecond& second, std::size_t radio_count) {
  const std::size_t local_count = second.radios.size();
  const std::size_t worker_count = (local_count + radios_per_worker - 1) / radios_per_worker;
  const std::int64_t interval_us = std::min<std::int64_t>(
      request_interval_limit_us, request_window_us / static_cast<std::int64_t>(local_count + 1));
  const HostTimeUs start_us =
      second.origin_us + second.time_s * microseconds_per_second + first_request_us;
  std::vector<std::vector<ScheduledRequest>> requests(worker_count);
  for (std::size_t index = 0; index < local_count; ++index) {
    const std::size_t worker = index / radios_per_worker;
    const std::size_t position = index % radios_per_worker * worker_count + worker;
    if (second.radios[index].http_port != 0) {
      requests[worker].push_back(
          {second.radios[index], start_us + static_cast<std::int64_t>(position) * interval_us});
    }
  }
  std::vector<std::future<ViewsBySecond>> workers;
  workers.reserve(worker_count);
  for (const auto& worker_requests : requests) {
    workers.push_back(std::async(
        std::launch::async, [&] { return run_requests(worker_requests, second, radio_count); }));
  }
  ViewsBySecond views_by_second;
  for (std::future<ViewsBySecond>& worker : workers) {
    for (auto& [time_s, views] : worker.get()) {
      std::ranges::move(views, std::back_inserter(views_by_second[time_s]));
    }
  }
  return views_by_second;
}

}  // namespace ridgeline
