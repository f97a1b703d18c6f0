#include "daemon/zone_alerts.hpp"

#include <algorithm>

namespace ridgeline {
namespace {

ZoneAlertCause get_cause(EntryStatus status, ZoneRelation relation) {
  if (relation == ZoneRelation::inside) {
    return ZoneAlertCause::inside;
  }
  if (status == EntryStatus::unknown) {
    return ZoneAlertCause::no_position;
  }
  return status == EntryStatus::live ? ZoneAlertCause::near : ZoneAlertCause::silent;
}

}  // namespace

bool ZoneAlerts::apply_entry(RadioId subject, EntryStatus status, ZoneRelation relation,
                             LocalTimeUs uptime_us) {
  alerts_.resize(std::max<std::size_t>(alerts_.size(), subject + 1));
  std::optional<ZoneAlert>& alert = alerts_[subject];
  const LocalTimeUs outside_us = alert ? uptime_us - alert->last_exposure_us : 0;
  if (relation == ZoneRelation::outside) {
    // After each start of this radio, everyone lacks a position for a moment.
    if (!alert || alert->cause == ZoneAlertCause::no_position || outside_us >= retention_us) {
      alert.reset();
    } else {
      alert->is_active = false;
    }
    return false;
  }
  const ZoneAlertCause cause = get_cause(status, relation);
  if (!alert || cause > alert->cause || (!alert->is_active && outside_us >= rearm_duration_us)) {
    alert = {subject, cause, uptime_us, uptime_us};
    return true;
  }
  alert->last_exposure_us = uptime_us;
  alert->is_active = true;
  return false;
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
