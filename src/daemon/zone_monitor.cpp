#include "daemon/zone_monitor.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "daemon/detached_task.hpp"

namespace ridgeline {
namespace {

constexpr std::chrono::seconds max_read_wait(2);
constexpr std::chrono::seconds check_interval(1);
constexpr std::size_t max_logged_radio_count = 20;

void log_alerts(const std::string& zone_id, std::span<const RadioId> subjects) {
  if (!subjects.empty()) {
    spdlog::warn("danger zone {}: {} may have entered: radio {}{}", zone_id, subjects.size(),
                 fmt::join(subjects.first(std::min(subjects.size(), max_logged_radio_count)), ", "),
                 subjects.size() > max_logged_radio_count ? ", ..." : "");
  }
}

}  // namespace

ZoneMonitor::ZoneMonitor(std::shared_ptr<ZoneStore> store, const MotionLimits& motion,
                         RadioService& radio)
    : store_(std::move(store)), motion_(motion), radio_(radio) {
  store_->sync_zones(max_read_wait);
  thread_ = std::thread(&ZoneMonitor::run_checks, this, stop_request_.get_future());
}

ZoneMonitor::~ZoneMonitor() {
  stop_request_.set_value();
  thread_.join();
}

ZoneReport ZoneMonitor::create_report() {
  const std::scoped_lock lock(mutex_);
  ZoneList list = store_->list_zones();
  ZoneReport report{radio_.get_view(), list.revision, std::move(list.problems)};
  std::erase_if(states_, [&](const auto& pair) {
    const auto zone = list.zones.find(pair.first);
    return zone == list.zones.end() || zone->second->shape != pair.second.shape;
  });
  for (const auto& [id, projected] : list.zones) {
    report.zones.push_back(update_zone(projected, report.view));
  }
  return report;
}

ZoneStatus ZoneMonitor::update_zone(const ZonePointer& projected, const ViewSnapshot& view) {
  ZoneState& state =
      states_
          .try_emplace(projected->zone.id, ZoneState{projected->shape, {projected->shape, motion_}})
          .first->second;
  std::vector<ZoneClassification> classifications(view.entries.size());
  for (std::size_t subject = 0; subject < view.entries.size(); ++subject) {
    classifications[subject] = state.classifier.classify_entry(subject, view.entries[subject]);
  }
  if (projected->zone.kind == ZoneKind::danger) {
    log_alerts(projected->zone.id, state.alerts.apply_view(view, classifications));
  } else {
    state.alerts = {};
  }
  return {projected, std::move(classifications), state.alerts.list_alerts()};
}

void ZoneMonitor::run_checks(const std::future<void>& stop_request) {
  std::vector<std::string> logged_problems;
  while (!wait_for_result(stop_request, check_interval)) {
    const ZoneList list = store_->list_zones();
    if (std::exchange(logged_problems, list.problems) != list.problems && !list.problems.empty()) {
      spdlog::error("{}", fmt::join(list.problems, "; "));
    }
    store_->sync_zones({});
    if (!list.zones.empty()) {
      create_report();
    }
  }
}

}  // namespace ridgeline
