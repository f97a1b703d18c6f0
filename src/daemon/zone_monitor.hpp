#pragma once

#include <future>
#include <thread>

#include "daemon/radio_service.hpp"
#include "daemon/zone_alerts.hpp"
#include "daemon/zone_store.hpp"

namespace ridgeline {

struct ZoneStatus {
  ZonePointer projected;
  /// By subject.
  std::vector<ZoneClassification> classifications;
  /// Empty unless it is a danger zone.
  std::vector<ZoneAlert> alerts;
};

/// One view, and where it places everyone.
struct ZoneReport {
  ViewSnapshot view;
  /// As in `ZoneList`.
  std::uint64_t revision = 0;
  std::vector<std::string> problems{};
  std::vector<ZoneStatus> zones{};
};

/// Classifies the radio's view for each zone: on request, and once a second on its own thread, so
/// that alerts need no open page. That thread also repeats a failed sync of the store.
class ZoneMonitor {
 public:
  /// Waits up to 2 s for the stored zones. `radio` must outlive the monitor.
  ZoneMonitor(std::shared_ptr<ZoneStore> store, const MotionLimits& motion, RadioService& radio);
  ~ZoneMonitor();

  [[nodiscard]] const std::shared_ptr<ZoneStore>& get_store() const { return store_; }
  /// Takes the view at the time of the call. Thread-safe.
  ZoneReport create_report();

 private:
  struct ZoneState {
    std::shared_ptr<const ZoneShape> shape;
    ZoneClassifier classifier;
    ZoneAlerts alerts{};
  };

  ZoneStatus update_zone(const ZonePointer& projected, const ViewSnapshot& view);
  void run_checks(const std::future<void>& stop_request);

  const std::shared_ptr<ZoneStore> store_;
  const MotionLimits motion_;
  RadioService& radio_;
  std::mutex mutex_;
  /// By ID.
  std::map<std::string, ZoneState> states_;
  std::promise<void> stop_request_;
  std::thread thread_;
};

}  // namespace ridgeline
