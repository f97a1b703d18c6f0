#include "protocol/state/own_emergency.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {
namespace {

constexpr int random_series_count = UINT32_MAX / generation_count / generation_count;
/// No request has this number.
constexpr std::uint32_t no_request_number = UINT32_MAX;

}  // namespace

void OwnEmergency::load_notice() {
  mark_provisional_raise();
  request_ = acknowledged_ = {0, get_notice().is_raised, get_notice().get_version()};
  acknowledged_.number = needs_echo() ? no_request_number : 0;
  delivery_ = get_notice().time_s > 0 ? EmergencyDelivery::pending : EmergencyDelivery::none;
}

bool OwnEmergency::handle_request(bool is_raised, std::optional<IncidentTimeS> now_s) {
  if (has_request() && request_.is_raised == is_raised) {
    return false;
  }
  echoed_notice_ = {};
  get_notice_state().is_provisional = !now_s;
  Notice previous = get_notice();
  is_first_raise_ = is_raised && previous.time_s == 0;
  if (is_raised && !now_s) {
    advance_lineage(previous);
  }
  request_ = {request_.number + 1, is_raised};
  delivery_ = EmergencyDelivery::pending;
  if (!is_raised && !now_s && !previous.is_newer_than(unordered_clear_notice)) {
    issue_notice({}, unordered_clear_notice.time_s);
  } else {
    issue_notice(previous, now_s ? *now_s : find_newest_report_time_s());
  }
  return true;
}

void OwnEmergency::advance_lineage(Notice& notice) {
  if (notice.lineage_root == 0) {
    notice.lineage_root = static_cast<std::uint16_t>(1 + context_.draw_index(merged_root_bit - 1));
    notice.lineage = 0;
  }
  const std::uint32_t generation = std::min(notice.get_generation() + 1, last_generation);
  const bool continues_series =
      boot_lineage_ != 0 && notice.lineage == boot_lineage_ && generation > notice.get_generation();
  // A later boot can issue any generation above the durable one again. Only the raise that draws
  // the root has generation 1, even if it was never synced, but its merge can stand for any raise.
  const std::uint32_t unsynced_generation = (notice.lineage_root & merged_root_bit) == 0 ? 1 : 0;
  const std::uint32_t unique_generation =
      notice.has_root_of(durable_notice_) ? durable_notice_.get_generation() : unsynced_generation;
  const std::uint32_t first_generation = std::min(generation, unique_generation + 1);
  const std::uint32_t series =
      continues_series
          ? notice.get_series()
          : (1 + context_.draw_index(random_series_count)) * generation_count + first_generation;
  notice.lineage = boot_lineage_ = series * generation_count + generation;
}

void OwnEmergency::handle_verified_time(IncidentTimeS now_s) {
  if (has_request() && std::exchange(get_notice_state().is_provisional, false)) {
    issue_notice(get_notice(), now_s);
  }
}

void OwnEmergency::receive_notice(const Notice& notice, bool is_fresh) {
  // Other radios would let a concurrent raise replace the own clear.
  const Notice joined = merge_notices(get_notice(), notice);
  const Notice& rival = notice.is_raised && joined != get_notice() ? joined : notice;
  if (should_supersede(rival)) {
    is_first_raise_ = false;
    if (rival.is_raised != request_.is_raised) {
      delivery_ = std::min(delivery_, EmergencyDelivery::sent);
    }
    // A provisional raise keeps its identity. Another request takes a lineage that it lacks.
    Notice previous = rival;
    if ((request_.is_raised && get_notice_state().is_provisional) ||
        (get_notice().lineage_root != 0 && !get_notice().is_concurrent_with(rival))) {
      previous.lineage = get_notice().lineage;
      previous.lineage_root = get_notice().lineage_root;
      if (rival.is_provisional_raise && previous.lineage_root != 0) {
        previous.lineage_root |= rival.lineage_root & merged_root_bit;
      }
    }
    issue_notice(previous, rival.time_s);
    return;
  }
  if (table_.merge_notice(context_.get_own_id(), notice)) {
    const Notice& merged = get_notice();
    get_notice_state().is_provisional &= request_.is_raised && merged.is_raised;
    request_ = acknowledged_ = {0, merged.is_raised, merged.get_version()};
    delivery_ = EmergencyDelivery::sent;
  }
  // An older clear would replace an unmarked raise on the radio that has echoed it.
  if (!is_fresh || notice.time_s == 0 || get_notice() != notice || is_mark_pending()) {
    return;
  }
  echoed_notice_ = get_notice();
  acknowledged_ = request_;
  delivery_ = EmergencyDelivery::echoed;
}

bool OwnEmergency::needs_echo() const {
  const NoticeState& own = table_.get_notice(context_.get_own_id());
  return own.is_provisional && own.notice == unordered_clear_notice;
}

bool OwnEmergency::should_supersede(const Notice& notice) const {
  const NoticeState& own = table_.get_notice(context_.get_own_id());
  const bool is_same_version = notice.get_version() == own.notice.get_version() &&
                               notice.lineage == own.notice.lineage &&
                               own.notice.has_root_of(notice);
  if (is_same_version || (notice == first_raise_notice && own.notice.is_raised) ||
      std::tie(notice.time_s, notice.sequence) < std::tie(own.notice.time_s, own.notice.sequence)) {
    return false;
  }
  if (has_request()) {
    return true;
  }
  // The lineages cannot tell which of two unrelated requests is newer, so a raise wins.
  return own.notice.is_raised
             ? own.is_provisional &&
                   (!notice.is_descendant_of(own.notice) ||
                    (notice.is_provisional_raise && notice.lineage == own.notice.lineage))
             : notice.is_provisional_raise && own.notice.is_descendant_of(notice);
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
  notice.lineage_root = previous.lineage_root;
  const bool was_marked =
      get_notice().is_provisional_raise && notice.get_series() == get_notice().get_series();
  notice.is_provisional_raise = notice.is_raised && get_notice_state().is_provisional && was_marked;
  notice.is_first_raise = is_first_raise_;
  table_.merge_notice(context_.get_own_id(), notice);
  request_.version = notice.get_version();
}

void OwnEmergency::set_durable_notice(const Notice& notice) {
  durable_notice_ = notice;
  // `is_provisional_raise` may differ, because it is set only after the sync of its request.
  if (notice.is_raised != request_.is_raised || notice.get_version() != request_.version) {
    acknowledged_ = {no_request_number, notice.is_raised, notice.get_version()};
  }
}

bool OwnEmergency::is_raise_unmarked() const {
  const NoticeState& own = table_.get_notice(context_.get_own_id());
  return own.is_provisional && own.notice.is_raised && own.notice.lineage_root != 0 &&
         !own.notice.is_provisional_raise;
}

void OwnEmergency::mark_provisional_raise() {
  if (is_raise_unmarked()) {
    Notice notice = get_notice();
    notice.is_provisional_raise = true;
    table_.merge_notice(context_.get_own_id(), notice);
  }
}

void OwnEmergency::record_transmission() {
  context_.platform.record_emergency_transmission();
  delivery_ = std::max(delivery_, EmergencyDelivery::sent);
}

void OwnEmergency::record_sync_start() {
  syncing_notice_ = get_notice();
  syncing_ = needs_echo() ? std::nullopt : std::optional(request_);
}

void OwnEmergency::record_sync_result(bool is_durable) {
  const std::optional<Request> synced = std::exchange(syncing_, std::nullopt);
  if (synced && has_request() && synced->number == request_.number) {
    mark_provisional_raise();
  }
  if (is_durable && synced) {
    durable_notice_ = syncing_notice_;
  }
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
