#pragma once

#include <future>
#include <thread>

#include "daemon/history_observer.hpp"
#include "history/recorder.hpp"

namespace ridgeline {

/// Records the radio's view once a second on its own thread, which never waits for the disk.
class HistoryMonitor {
 public:
  /// `zones` must outlive the monitor.
  HistoryMonitor(const history::StorageOptions& options, const IncidentInfo& incident,
                 ZoneMonitor& zones);
  ~HistoryMonitor() { stop_recording(); }

  /// Records a last view, and waits up to 2 s for the disk. Later calls do nothing.
  void stop_recording();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Thread-safe.
  [[nodiscard]] history::RecorderStatus get_status() const { return recorder_.get_status(); }

 private:
  void run_recording(const std::future<void>& stop_request);
  /// Returns the time of the view in Unix milliseconds.
  std::int64_t record_view(bool is_last);

  const std::filesystem::path path_;
  ZoneMonitor& zones_;
  HistoryObserver observer_;
  history::Recorder recorder_;
  std::promise<void> stop_request_;
  std::thread thread_;
};

}  // namespace ridgeline
