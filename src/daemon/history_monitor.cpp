#include "daemon/history_monitor.hpp"

#include <spdlog/spdlog.h>

#include "daemon/detached_task.hpp"

namespace ridgeline {
namespace {

using std::chrono::milliseconds;

constexpr std::int64_t view_interval_ms = 1000;
/// A view counts for the next whole second, and the live map advances its predictions to that
/// second at the half. So a view at this phase has the largest radii of its second, even if it is
/// 0.3 s late.
constexpr std::int64_t view_phase_ms = 700;

/// Returns the time until the next view, from 0.3 to 1.3 s.
milliseconds compute_view_delay(std::int64_t time_unix_ms) {
  const std::int64_t delay_ms = view_interval_ms + view_phase_ms - time_unix_ms % view_interval_ms;
  return milliseconds(delay_ms > 1300 ? delay_ms - view_interval_ms : delay_ms);
}

void log_changes(const history::RecorderStatus& previous, const history::RecorderStatus& status) {
  if (status.notice != previous.notice) {
    spdlog::warn("history: {}", status.notice);
  }
  if (status.problem != previous.problem) {
    spdlog::log(status.problem.empty() ? spdlog::level::info : spdlog::level::err, "history: {}",
                status.problem.empty() ? "recording has resumed" : status.problem);
  }
}

}  // namespace

HistoryMonitor::HistoryMonitor(const history::StorageOptions& options, const IncidentInfo& incident,
                               ZoneMonitor& zones)
    : path_(options.directory / history::file_name),
      zones_(zones),
      observer_(incident),
      recorder_({options}, zones.create_report().view.boot_id,
                {incident.observer, incident.start_unix_s, incident.origin}, incident.motion),
      thread_(&HistoryMonitor::run_recording, this, stop_request_.get_future()) {
  spdlog::info("recording the history to {}, up to {} MB", path_.string(),
               options.limit_bytes / history::bytes_per_megabyte);
}

void HistoryMonitor::stop_recording() {
  if (thread_.joinable()) {
    stop_request_.set_value();
    thread_.join();
    recorder_.close_file();
  }
}

void HistoryMonitor::run_recording(const std::future<void>& stop_request) {
  history::RecorderStatus logged_status;
  milliseconds delay{};
  do {
    delay = compute_view_delay(record_view(false));
    const history::RecorderStatus status = get_status();
    log_changes(std::exchange(logged_status, status), status);
  } while (!wait_for_result(stop_request, delay));
  record_view(true);
}

std::int64_t HistoryMonitor::record_view(bool is_last) {
  if (!recorder_.can_record()) {
    return view_phase_ms;
  }
  if (recorder_.poll_restart()) {
    observer_.forget_events();
  }
  const ZoneReport report = zones_.create_report();
  history::Observation observation = observer_.observe_report(report);
  if (is_last) {
    observation.events.push_back({history::event_kinds::recording_stopped});
  }
  recorder_.record_view(observation);
  return observation.time_unix_ms;
}

}  // namespace ridgeline
