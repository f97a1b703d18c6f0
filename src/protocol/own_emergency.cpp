#include "protocol/own_emergency.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// A lineage is `series * generation_count + generation`. The series is random and not 0, and the
/// generation counts the provisional raises.
constexpr int generation_count = 32;
constexpr int series_count = 2048;

std::uint16_t advance_lineage(const Context& context, std::uint16_t lineage) {
  const bool has_next = lineage != 0 && (lineage + 1) % generation_count != 0;
  return static_cast<std::uint16_t>(
      has_next ? lineage + 1 : (1 + context.draw_index(series_count - 1)) * generation_count);
}

bool is_descendant(std::uint16_t lineage, std::uint16_t ancestor) {
  return lineage / generation_count == ancestor / generation_count && lineage >= ancestor;
}

}  // namespace

void OwnEmergency::load_notice() {
  request_ = acknowledged_ = {0, get_notice().is_raised};
  delivery_ = get_notice().time_s > 0 ? EmergencyDelivery::pending : EmergencyDelivery::none;
}

void OwnEmergency::handle_request(bool is_raised, std::optional<IncidentTimeS> now_s) {
  if (has_request() && request_.is_raised == is_raised) {
    return;
  }
  get_notice_state().is_provisional = !now_s;
  const std::uint16_t lineage = get_notice().lineage;
  request_ = {request_.number + 1, is_raised};
  delivery_ = EmergencyDelivery::pending;
  issue_notice(now_s ? *now_s : find_newest_report_time_s(),
               is_raised && !now_s ? advance_lineage(context_, lineage) : lineage);
}

void OwnEmergency::handle_verified_time(IncidentTimeS now_s) {
  if (has_request() && std::exchange(get_notice_state().is_provisional, false)) {
    issue_notice(now_s, get_notice().lineage);
  }
}

void OwnEmergency::receive_notice(const Notice& notice, bool is_fresh) {
  if (should_supersede(notice)) {
    if (notice.is_raised != request_.is_raised) {
      delivery_ = std::min(delivery_, EmergencyDelivery::sent);
    }
    issue_notice(notice.time_s + 1, get_notice().lineage);
    return;
  }
  // A received raise has no lineage, and leaves open whether a provisional raise is outdated.
  const std::uint16_t lineage = notice.is_raised ? get_notice().lineage : notice.lineage;
  if (table_.merge_notice(context_.get_own_id(), {notice.time_s, notice.is_raised, lineage})) {
    get_notice_state().is_provisional &= request_.is_raised && notice.is_raised;
    request_ = acknowledged_ = {0, notice.is_raised};
    delivery_ = EmergencyDelivery::sent;
  }
  if (!is_fresh || notice.time_s == 0 || get_notice().is_newer_than(notice)) {
    return;
  }
  echoed_notice_ = get_notice();
  acknowledged_ = request_;
  delivery_ = EmergencyDelivery::echoed;
}

bool OwnEmergency::should_supersede(const Notice& notice) const {
  const NoticeState& own = table_.get_notice(context_.get_own_id());
  if (notice == own.notice || notice.time_s < own.notice.time_s) {
    return false;
  }
  // The lineages cannot tell which of two unrelated requests is newer, so a raise wins.
  return has_request() || (own.is_provisional && own.notice.is_raised && !notice.is_raised &&
                           !is_descendant(notice.lineage, own.notice.lineage));
}

/// Other radios' reports are a lower bound on the time, since their frames were authentic.
IncidentTimeS OwnEmergency::find_newest_report_time_s() const {
  IncidentTimeS time_s = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    if (subject != context_.get_own_id()) {
      time_s = std::max(time_s, table_[subject].track.confirmed_time_s);
    }
  }
  return time_s;
}

void OwnEmergency::issue_notice(IncidentTimeS min_time_s, std::uint16_t lineage) {
  const IncidentTimeS time_s = std::max(min_time_s, get_notice().time_s + 1);
  table_.merge_notice(context_.get_own_id(),
                      {std::min(time_s, max_notice_time_s), request_.is_raised, lineage});
}

void OwnEmergency::record_transmission() {
  delivery_ = std::max(delivery_, EmergencyDelivery::sent);
}

void OwnEmergency::record_sync_result(bool is_durable) {
  const std::optional<Request> synced = std::exchange(syncing_, std::nullopt);
  if (is_durable && synced && synced->number > acknowledged_.number) {
    acknowledged_ = *synced;
  }
}

void OwnEmergency::fill_status(NodeStatus& status) const {
  status.is_emergency_requested = request_.is_raised;
  status.is_emergency_acknowledged = acknowledged_.number == request_.number;
  status.emergency_delivery = delivery_;
}

}  // namespace ridgeline::core
