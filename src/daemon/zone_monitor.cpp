#include "daemon/zone_monitor.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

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

ZoneMonitor::ZoneMonitor(std::shared_ptr<ZoneStore> store, const IncidentInfo& incident,
                         RadioService& radio)
    : store_(std::move(store)), initial_incident_(incident), radio_(radio) {
  store_->sync_zones(max_read_wait);
  schedule_check();
}

ZoneMonitor::~ZoneMonitor() {
  thread_.stop();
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
  if (list.zones.empty()) {
    return report;
  }
  IncidentInfo& incident = incident_ ? *incident_ : incident_.emplace(initial_incident_);
  incident.refresh_roster();
  for (const auto& [id, projected] : list.zones) {
    report.zones.push_back(update_zone(projected, incident, report.view));
  }
  return report;
}

ZoneStatus ZoneMonitor::update_zone(const ZonePointer& projected, const IncidentInfo& incident,
                                    const ViewSnapshot& view) {
  const ZoneState new_state{projected->shape, {projected->shape, incident.motion}};
  ZoneState& state = states_.try_emplace(projected->zone.id, new_state).first->second;
  const bool is_danger = projected->zone.kind == ZoneKind::danger;
  if (!is_danger) {
    state.alerts = {};
  }
  ZoneStatus status{projected};
  std::vector<RadioId> alerted_subjects;
  for (std::size_t index = 0; index < view.entries.size(); ++index) {
    const auto subject = static_cast<RadioId>(index);
    const MapEntry& entry = view.entries[subject];
    const auto [relation, certain_for_ms] = state.classifier.classify_entry(subject, entry);
    status.certain_for_ms.push_back(certain_for_ms);
    // A radio that is switched off after its shift would be possibly inside every zone for good.
    // Nobody carries a retired one.
    const bool is_listed = entry.status == EntryStatus::live ||
                           incident.is_expected(subject, entry) ||
                           (is_danger && incident.roster.at(subject).duty != Duty::retired &&
                            state.classifier.was_last_seen_near(subject));
    if (is_listed) {
      status.radios.at(static_cast<std::size_t>(relation)).push_back(subject);
    } else if (!incident.is_unused_spare(subject, entry)) {
      status.off_duty.push_back(subject);
    }
    if (is_danger &&
        state.alerts.apply_entry(subject, entry.status,
                                 is_listed ? relation : ZoneRelation::outside, view.uptime_us)) {
      alerted_subjects.push_back(subject);
    }
  }
  log_alerts(projected->zone.id, alerted_subjects);
  status.alerts = state.alerts.list_alerts();
  return status;
}

void ZoneMonitor::schedule_check() {
  check_timer_.expires_after(check_interval);
  check_timer_.async_wait([this](const asio::error_code& /*error*/) {
    check_zones();
    schedule_check();
  });
}

void ZoneMonitor::check_zones() {
  const ZoneList list = store_->list_zones();
  if (std::exchange(logged_problems_, list.problems) != list.problems && !list.problems.empty()) {
    spdlog::error("{}", fmt::join(list.problems, "; "));
  }
  store_->sync_zones({});
  if (!list.zones.empty()) {
    create_report();
  }
}

}  // namespace ridgeline
