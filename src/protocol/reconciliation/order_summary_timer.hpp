#pragma once

#include <vector>

#include "protocol/orders/order_table.hpp"
#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {

/// Decides when the own slot states the summary of the orders. That costs two bytes, so a radio
/// states it rarely, unless a neighbor may differ. A radio without orders states none.
class OrderSummaryTimer {
 public:
  OrderSummaryTimer(const Context& context, const OrderTable& table)
      : context_(context), table_(table), was_silent_(context.provisioning.radio_count) {}

  void set_neighbor_count(int neighbor_count) { neighbor_count_ = neighbor_count; }
  /// The table has changed.
  void record_change(LocalTimeUs now_us);
  /// Some radio has restarted, resumed or fallen silent, or has compared its orders.
  void record_event(LocalTimeUs now_us) { event_end_us_ = now_us + get_window_us(); }
  /// Call before each slotted frame is applied. The sender's last report is `silence_s` before the
  /// cutoff of the `ReplicatedTable`.
  void record_sender(LocalTimeUs now_us, RadioId sender, IncidentTimeS silence_s);
  /// Call for each own slot. Returns true if it is to have the summary.
  bool take_is_due(LocalTimeUs now_us);

 private:
  [[nodiscard]] LocalTimeUs get_window_us() const;
  [[nodiscard]] LocalTimeUs scale_duration_us(LocalTimeUs duration_us) const;
  [[nodiscard]] bool is_quiet(LocalTimeUs now_us) const {
    return now_us >= quiet_us_ && recorded_hash_ == table_.get_hash();
  }

  const Context& context_;
  const OrderTable& table_;
  /// By radio, at its last frame.
  std::vector<bool> was_silent_;
  int neighbor_count_ = 0;
  std::uint64_t recorded_hash_ = 0;
  /// The first change of a series, and the time at which the series counts as over.
  LocalTimeUs first_change_us_ = 0;
  LocalTimeUs quiet_us_ = -no_timeout;
  /// Until these times, a few radios of the neighborhood state it in each round; and this one does.
  LocalTimeUs event_end_us_ = 0;
  LocalTimeUs contact_end_us_ = 0;
  LocalTimeUs periodic_us_ = no_timeout;
};

}  // namespace ridgeline::core
