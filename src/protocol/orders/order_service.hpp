#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/node/radio_state.hpp"

namespace ridgeline::core {

/// Implements the calls of `Node` that concern orders. It only reads and updates the `OrderTable`.
class OrderService {
 public:
  explicit OrderService(RadioState& radio) : radio_(radio), table_(radio.table.get_orders()) {}

  /// Call once a second.
  void update_timers(LocalTimeUs now_us);
  /// Call for each authentic frame in another radio's slot.
  void record_contact(LocalTimeUs now_us);

  OrderResult give_order(LocalTimeUs now_us, const OrderRequest& request);
  OrderError cancel_order(OrderId id);
  OrderError acknowledge_order(OrderId id);
  OrderError acknowledge_emergency(LocalTimeUs now_us, RadioId subject, std::uint64_t flag_version);

  [[nodiscard]] std::size_t get_orders(std::span<Order> orders) const;
  [[nodiscard]] OrderStatus get_status(LocalTimeUs now_us) const;
  [[nodiscard]] bool get_roll_call(OrderId id, std::span<Receipt> receipts) const;
  [[nodiscard]] bool has_command_acknowledgment(RadioId subject) const;

 private:
  /// Returns the slot of the order with `id`, if this radio has its body.
  [[nodiscard]] std::optional<OrderIndex> find_slot(OrderId id) const;
  [[nodiscard]] OrderError check_command_role() const;
  [[nodiscard]] OrderError check_request(LocalTimeUs now_us, const OrderRequest& request) const;
  [[nodiscard]] bool is_catching_up(LocalTimeUs now_us) const;
  [[nodiscard]] bool is_own_slot(OrderIndex slot) const;
  [[nodiscard]] std::optional<OrderIndex> draw_free_slot(std::size_t quorum_count) const;
  void update_contact_counts(LocalTimeUs now_us);
  /// Returns the current time, or the one after `held_time_s` if that is later.
  [[nodiscard]] IncidentTimeS get_next_time_s(LocalTimeUs now_us, IncidentTimeS held_time_s) const;
  void end_order(OrderIndex slot);
  [[nodiscard]] Order make_order(OrderIndex slot) const;

  RadioState& radio_;
  OrderTable& table_;
  /// After both, neighbors have returned the orders that this radio's storage may have lost.
  LocalTimeUs catch_up_end_us_ = no_timeout;
  LocalTimeUs contact_wait_end_us_ = no_timeout;
  /// The least number of radios in contact, with this one, in the previous and the current window.
  /// A window is long enough to fetch their orders.
  std::array<RadioId, 2> min_contact_counts_{};
  LocalTimeUs contact_window_end_us_ = 0;
};

}  // namespace ridgeline::core
