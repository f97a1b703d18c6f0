#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/orders/order_table.hpp"

namespace ridgeline::core::gossip {

/// Puts the changed entries of the `OrderTable` into digests, until a few frames have probably
/// reached each site. Reconciliation repairs what this misses.
///
/// Orders spread like notices. A block of receipts first waits, so that one frame has the news of
/// many radios. A radio's own receipt waits for a digest that it sends anyway.
class OrderForwarder {
 public:
  OrderForwarder(const GossipContext& context, OrderTable& table, const SiteTable& sites);

  /// Forgets all demand.
  void clear();
  /// Queues the entries that have changed in the table, by whatever path they came.
  void queue_changes();
  /// The frame's sender is in `sender_site`, and the frame has reached all sites but `unreached`.
  void record_received(const Digest& digest, ColumnMask sender_site, ColumnMask unreached);
  void record_sent(const Digest& digest);

  void add_backlog(TimeCs time_cs, Backlog& backlog) const;
  /// Lists the entries that are due, the urgent ones first.
  void list_entries(Digest& digest) const;

 private:
  static constexpr std::size_t max_copy_count = 3;
  struct Demand {
    /// Entry `k` has the sites that more than `k` further frames are to reach.
    std::array<std::uint32_t, max_copy_count> sites{};
    TimeCs due_cs = 0;
    OrderIndex index = 0;
    /// Another radio's copy of a block counts if it has this `get_weight`.
    std::uint8_t weight = 0;
    bool is_urgent = false;
  };

  /// Returns the sum of the receipts of the block at `index`, without this radio's.
  [[nodiscard]] std::uint8_t get_weight(OrderIndex index, const ReceiptArray& receipts) const;
  [[nodiscard]] bool is_own_block(OrderIndex index) const;
  [[nodiscard]] bool is_catch_up(OrderIndex index) const;
  [[nodiscard]] float get_block_time_scale() const;
  Demand* find_demand(OrderIndex index);
  /// Returns false if there is no room.
  bool add_demand(OrderIndex index, ColumnMask sites, bool is_urgent);
  void queue_entry(OrderIndex index);
  void record_copy(OrderIndex index, ColumnMask unreached);
  void compare_entry(const OrderEntry& entry, ColumnMask sender_site, ColumnMask unreached);

  const GossipContext& context_;
  OrderTable& table_;
  const OrderLayout& layout_;
  const SiteTable& sites_;
  /// It never grows beyond its initial capacity.
  std::vector<Demand> demands_;
  /// When the oldest of `OrderTable::Changes::own_receipts` was noticed.
  TimeCs own_receipt_cs_ = 0;
  bool has_own_receipt_ = false;
};

}  // namespace ridgeline::core::gossip
