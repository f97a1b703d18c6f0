#pragma once

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "daemon/incident_info.hpp"
#include "daemon/radio_lists.hpp"
#include "daemon/radio_service.hpp"
#include "daemon/zone_alerts.hpp"
#include "daemon/zone_store.hpp"

namespace ridgeline {

struct ZoneStatus {
  ZonePointer projected;
  /// By `ZoneRelation`: everyone but `off_duty` and the unused spare numbers.
  RadioLists radios{};
  /// Those who are silent while off duty.
  std::vector<RadioId> off_duty{};
  /// By subject.
  std::vector<std::uint32_t> certain_for_ms{};
  /// Empty unless it is a danger zone.
  std::vector<ZoneAlert> alerts{};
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
  /// Waits up to 2 s for the stored zones. `incident` and `radio` must outlive the monitor.
  ZoneMonitor(std::shared_ptr<ZoneStore> store, const IncidentInfo& incident, RadioService& radio);
  ~ZoneMonitor();

  [[nodiscard]] const std::shared_ptr<ZoneStore>& get_store() const { return store_; }
  /// Takes the view at the time of the call. Thread-safe.
  ZoneReport create_report();
  /// Runs `task`, which must not throw, on the monitor's thread.
  void post_task(std::function<void()> task) { asio::post(thread_, std::move(task)); }

 private:
  struct ZoneState {
    std::shared_ptr<const ZoneShape> shape;
    ZoneClassifier classifier;
    ZoneAlerts alerts{};
  };

  ZoneStatus update_zone(const ZonePointer& projected, const IncidentInfo& incident,
                         const ViewSnapshot& view);
  void schedule_check();
  void check_zones();

  const std::shared_ptr<ZoneStore> store_;
  const IncidentInfo& initial_incident_;
  RadioService& radio_;
  std::mutex mutex_;
  /// A copy with the newest roster, from the first zone on.
  std::optional<IncidentInfo> incident_;
  /// By ID.
  std::map<std::string, ZoneState> states_;
  std::vector<std::string> logged_problems_;
  asio::thread_pool thread_{1};
  asio::steady_timer check_timer_{thread_};
};

}  // namespace ridgeline
