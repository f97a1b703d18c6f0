#include "daemon/zone_alerts.hpp"

namespace ridgeline {
namespace {

ZoneAlertCause get_cause(const MapEntry& entry, ZoneRelation relation) {
  if (relation == ZoneRelation::inside) {
    return ZoneAlertCause::inside;
  }
  if (entry.status == EntryStatus::unknown) {
    return ZoneAlertCause::no_position;
  }
  return entry.status == EntryStatus::live ? ZoneAlertCause::near : ZoneAlertCause::silent;
}

}  // namespace

std::vector<RadioId> ZoneAlerts::apply_view(const ViewSnapshot& view,
                                            std::span<const ZoneClassification> classifications) {
  alerts_.resize(classifications.size());
  std::vector<RadioId> alerted_subjects;
  for (std::size_t subject = 0; subject < alerts_.size(); ++subject) {
    std::optional<ZoneAlert>& alert = alerts_[subject];
    const ZoneRelation relation = classifications[subject].relation;
    const LocalTimeUs outside_us = alert ? view.uptime_us - alert->last_exposure_us : 0;
    if (relation == ZoneRelation::outside) {
      // After each start of this radio, everyone lacks a position for a moment.
      if (alert && (alert->cause == ZoneAlertCause::no_position || outside_us >= retention_us)) {
        alert.reset();
      }
      continue;
    }
    const ZoneAlertCause cause = get_cause(view.entries[subject], relation);
    if (!alert || cause > alert->cause || outside_us >= rearm_duration_us) {
      alert = {static_cast<RadioId>(subject), cause, view.uptime_us};
      alerted_subjects.push_back(alert->subject);
    }
    alert->last_exposure_us = view.uptime_us;
  }
  return alerted_subjects;
}

std::vector<ZoneAlert> ZoneAlerts::list_alerts() const {
  std::vector<ZoneAlert> alerts;
  for (const std::optional<ZoneAlert>& alert : alerts_) {
    if (alert) {
      alerts.push_back(*alert);
    }
  }
  return alerts;
}

}  // namespace ridgeline
