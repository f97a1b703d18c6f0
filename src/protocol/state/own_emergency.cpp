#include "protocol/state/own_emergency.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {
namespace {

/// A lineage is `series * generation_count + generation`. The series is random and not 0, and the
/// generation counts the provisional raises of one boot.
constexpr std::uint32_t generation_count = 32;
constexpr std::uint32_t series_count = UINT32_MAX / generation_count;

/// Starts a new series if `lineage` is 0 or has the last generation.
std::uint32_t advance_lineage(Platform& platform, std::uint32_t lineage) {
  if (lineage != 0 && (lineage + 1) % generation_count != 0) {
    return lineage + 1;
  }
  return static_cast<std::uint32_t>(1 + platform.get_random() % series_count) * generation_count;
}

bool is_descendant(std::uint32_t lineage, std::uint32_t ancestor) {
  return ancestor != 0 && lineage / generation_count == ancestor / generation_count &&
         lineage >= ancestor;
}

}  // namespace

void OwnEmergency::load_notice() {
  request_ = acknowledged_ = {0, get_notice().is_raised, get_notice().get_version()};
  delivery_ = get_notice().time_s > 0 ? EmergencyDelivery::pending : EmergencyDelivery::none;
}

void OwnEmergency::handle_request(bool is_raised, std::optional<IncidentTimeS> now_s) {
  if (has_request() && request_.is_raised == is_raised) {
    return;
  }
  get_notice_state().is_provisional = !now_s;
  Notice previous = get_notice();
  if (is_raised && !now_s) {
    previous.lineage = boot_lineage_ = advance_lineage(context_.platform, boot_lineage_);
  }
  request_ = {request_.number + 1, is_raised};
  delivery_ = EmergencyDelivery::pending;
  issue_notice(previous, now_s ? *now_s : find_newest_report_time_s());
}

void OwnEmergency::handle_verified_time(IncidentTimeS now_s) {
  if (has_request() && std::exchange(get_notice_state().is_provisional, false)) {
    issue_notice(get_notice(), now_s);
  }
}

void OwnEmergency::receive_notice(const Notice& notice, bool is_fresh) {
  Notice with_own_lineage = notice;
  with_own_lineage.lineage = get_notice().lineage;
  if (should_supersede(notice)) {
    if (notice.is_raised != request_.is_raised) {
      delivery_ = std::min(delivery_, EmergencyDelivery::sent);
    }
    issue_notice(with_own_lineage, notice.time_s);
    return;
  }
  // A received raise has no lineage, and leaves open whether a provisional raise is outdated.
  if (table_.merge_notice(context_.get_own_id(), notice.is_raised ? with_own_lineage : notice)) {
    get_notice_state().is_provisional &= request_.is_raised && notice.is_raised;
    request_ = acknowledged_ = {0, notice.is_raised, notice.get_version()};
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
  if (notice == own.notice ||
      std::tie(notice.time_s, notice.sequence) < std::tie(own.notice.time_s, own.notice.sequence)) {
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

void OwnEmergency::issue_notice(const Notice& previous, IncidentTimeS min_time_s) {
  Notice notice = previous.make_successor(request_.is_raised, min_time_s);
  notice.lineage = previous.lineage;
  table_.merge_notice(context_.get_own_id(), notice);
  request_.version = notice.get_version();
}

void OwnEmergency::set_durable_notice(const Notice& notice) {
  if (notice != get_notice()) {
    // No request has this number.
    acknowledged_ = {UINT32_MAX, notice.is_raised, notice.get_version()};
  }
}

void OwnEmergency::record_transmission() {
  context_.platform.record_emergency_transmission();
  delivery_ = std::max(delivery_, EmergencyDelivery::sent);
}

void OwnEmergency::record_sync_result(bool is_durable) {
  const std::optional<Request> synced = std::exchange(syncing_, std::nullopt);
  if (is_durable && synced && synced->version > acknowledged_.version) {
    acknowledged_ = *synced;
  }
}

void OwnEmergency::fill_entry(MapEntry& entry) const {
  entry.has_emergency = acknowledged_.is_raised;
  entry.flag_version = acknowledged_.version;
}

void OwnEmergency::fill_status(NodeStatus& status) const {
  status.is_emergency_requested = request_.is_raised;
  status.is_emergency_acknowledged = acknowledged_.number == request_.number;
  status.emergency_delivery = delivery_;
}

}  // namespace ridgeline::core
