#pragma once

#include <cstdint>
#include <optional>

#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Orders, acknowledges and tracks the delivery of this radio's emergency requests. It keeps the
/// result in the table's own notice, from where storage and all senders take it.
///
/// A request made since the boot is newer than any notice of this radio that exists, so it
/// supersedes each one that it meets. A stored notice may be outdated, and keeps its time.
/// The exception is a stored *provisional* raise, made without a verified clock, whose time may
/// be too low after a storage loss. It supersedes a notice whose lineage does not include it.
/// See journal/emergency-flags.md and journal/emergency-order.md.
class OwnEmergency {
 public:
  OwnEmergency(const Context& context, SubjectTable& table) : context_(context), table_(table) {}

  /// Call when the table has been loaded from storage.
  void load_notice();
  /// `now_s` is the time of a verified clock. Returns false for a repetition of the last request,
  /// which has no effect.
  bool handle_request(bool is_raised, std::optional<IncidentTimeS> now_s);
  /// Gives a provisional request of this boot its final time. `now_s` must be verified.
  void handle_verified_time(IncidentTimeS now_s);
  /// Call with each notice of this radio that another radio states. `is_fresh` is false if the
  /// frame may be a replay, which is no echo.
  void receive_notice(const Notice& notice, bool is_fresh);

  /// Call after `load_notice`. If that notice is newer than `notice`, it is not yet acknowledged.
  void set_durable_notice(const Notice& notice);
  void record_transmission();
  /// Call when a sync starts that includes the current notice, and when any sync ends.
  void record_sync_start();
  void record_sync_result(bool is_durable);
  /// Sets `Notice::is_provisional_raise`. Call only after the request's sync has ended, or if
  /// storage fails: else a crash alone loses the lineage, and later clears are concurrent with the
  /// raise.
  void mark_provisional_raise();

  [[nodiscard]] const Notice& get_notice() const {
    return table_.get_notice(context_.get_own_id()).notice;
  }
  /// True if another radio has stated the current notice.
  [[nodiscard]] bool is_notice_echoed() const { return echoed_notice_ == get_notice(); }
  /// True for a raise of this boot that `mark_provisional_raise` has yet to mark.
  [[nodiscard]] bool is_mark_pending() const { return has_request() && is_raise_unmarked(); }
  /// True if the last request is a raise of this boot, and no earlier request is known.
  [[nodiscard]] bool is_first_raise() const { return is_first_raise_; }
  /// Sets the flag fields to those of the last request that is synced or echoed.
  void fill_entry(MapEntry& entry) const;
  /// Sets the emergency fields.
  void fill_status(NodeStatus& status) const;

 private:
  struct Request {
    /// Counts from 1 in each boot. 0 stands for a stored or received notice.
    std::uint32_t number = 0;
    bool is_raised = false;
    /// `Notice::get_version` of its latest notice.
    std::uint64_t version = 0;
  };

  [[nodiscard]] bool has_request() const { return request_.number > 0; }
  [[nodiscard]] bool is_raise_unmarked() const;
  /// True for a clear that a sync does not acknowledge, because any raise would replace it after a
  /// restart.
  [[nodiscard]] bool needs_echo() const;
  [[nodiscard]] bool should_supersede(const Notice& notice) const;
  [[nodiscard]] IncidentTimeS find_newest_report_time_s() const;
  /// Gives `notice` the lineage of a new provisional raise.
  void advance_lineage(Notice& notice);
  /// Replaces the own notice with one for `request_` that follows `previous`, has its lineage,
  /// and has a time of at least `min_time_s`.
  void issue_notice(const Notice& previous, IncidentTimeS min_time_s);
  NoticeState& get_notice_state() { return table_.get_notice(context_.get_own_id()); }

  const Context& context_;
  SubjectTable& table_;
  Request request_;
  Request acknowledged_;
  std::optional<Request> syncing_;
  EmergencyDelivery delivery_ = EmergencyDelivery::none;
  bool is_first_raise_ = false;
  Notice echoed_notice_;
  Notice syncing_notice_;
  Notice durable_notice_;
  /// The lineage of the last provisional raise since the boot, or 0. A stored series is never
  /// continued: storage may have missed later generations, whose clears other radios still hold.
  std::uint32_t boot_lineage_ = 0;
};

}  // namespace ridgeline::core
