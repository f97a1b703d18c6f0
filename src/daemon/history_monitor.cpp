#include "daemon/history_monitor.hpp"

#include <spdlog/spdlog.h>

#include "daemon/detached_task.hpp"

namespace ridgeline {
namespace {

constexpr std::chrono::seconds view_interval(1);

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
  do {
    record_view(false);
    const history::RecorderStatus status = get_status();
    log_changes(std::exchange(logged_status, status), status);
  } while (!wait_for_result(stop_request, view_interval));
  record_view(true);
}

void HistoryMonitor::record_view(bool is_last) {
  if (!recorder_.can_record()) {
    return;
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
}

}  // namespace ridgeline
