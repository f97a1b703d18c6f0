#pragma once

#include "protocol/orders/order_table.hpp"
#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {

/// Decides when the own slot states the summary of the orders. That costs two bytes, so a radio
/// states it rarely, unless a neighbor may differ. A radio without orders states none.
class OrderSummaryTimer {
 public:
  OrderSummaryTimer(const Context& context, const OrderTable& table)
      : context_(context), table_(table) {}

  void set_neighbor_count(int neighbor_count) { neighbor_count_ = neighbor_count; }
  void record_change(LocalTimeUs now_us) { quiet_us_ = now_us + min_quiet_us; }
  /// False while receipts spread. Neighbors then differ at any time, and digests repair that.
  [[nodiscard]] bool is_quiet(LocalTimeUs now_us) const { return now_us >= quiet_us_; }
  /// A table has changed or differs, or a neighbor has restarted.
  void record_event(LocalTimeUs now_us) {
    frequent_end_us_ = now_us + frequent_round_count * get_round_us(context_);
  }
  /// Call for each slotted frame.
  void record_frame(LocalTimeUs now_us, RadioId sender) {
    if (table_.get_hash() != 0 && table_.has_pending_order(sender)) {
      record_event(now_us);
    }
  }
  /// Call for each own slot. Returns true if it is to have the summary.
  bool take_is_due(LocalTimeUs now_us) {
    if (table_.get_hash() == 0) {
      return false;
    }
    if (periodic_us_ == 0 && !is_quiet(now_us)) {
      periodic_us_ = now_us + context_.draw_delay_us(min_interval_us);
    }
    const bool is_due =
        now_us >= periodic_us_ ||
        (now_us < frequent_end_us_ && is_quiet(now_us) &&
         context_.draw_share() * static_cast<float>(neighbor_count_) < frequent_sender_count);
    periodic_us_ = is_due ? now_us + context_.draw_delay_us(min_interval_us) : periodic_us_;
    return is_due;
  }

 private:
  static constexpr LocalTimeUs min_interval_us = 200 * microseconds_per_second;
  static constexpr LocalTimeUs min_quiet_us = 10 * microseconds_per_second;
  /// After an event, this many radios of a neighborhood state it in each of these rounds.
  static constexpr int frequent_round_count = 4;
  static constexpr float frequent_sender_count = 6;

  const Context& context_;
  const OrderTable& table_;
  int neighbor_count_ = 0;
  LocalTimeUs frequent_end_us_ = 0;
  LocalTimeUs quiet_us_ = 0;
  LocalTimeUs periodic_us_ = 0;
};

}  // namespace ridgeline::core
