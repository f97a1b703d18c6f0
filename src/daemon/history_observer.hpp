#pragma once

#include "daemon/history_orders.hpp"
#include "daemon/zone_monitor.hpp"
#include "history/batch_builder.hpp"

namespace ridgeline {

/// Converts the successive reports of one boot to observations, with the events between them.
class HistoryObserver {
 public:
  explicit HistoryObserver(IncidentInfo incident) : incident_(std::move(incident)) {}

  /// The result refers to `report`.
  history::Observation observe_report(const ZoneReport& report);
  /// The next observation repeats the events that still apply.
  void forget_events() { logged_ = {}; }

 private:
  /// What the events so far have covered.
  struct LoggedState {
    /// Negative before the first report.
    LocalTimeUs uptime_us = -1;
    std::vector<RadioId> duplicate_numbers{};
    OrderObserver orders{};
  };

  void update_roster();
  void update_zones(const ZoneReport& report, std::vector<history::Event>& events);
  void add_zone_alerts(const ZoneStatus& status, std::vector<history::Event>& events) const;

  IncidentInfo incident_;
  history::Context context_;
  /// By ID.
  std::map<std::string, ZonePointer> zones_;
  LoggedState logged_;
};

}  // namespace ridgeline
