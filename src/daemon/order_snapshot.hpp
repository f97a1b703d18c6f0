#pragma once

#include <vector>

#include "protocol/node.hpp"

namespace ridgeline {

/// An order that a radio holds, with its roll call.
struct OrderSnapshot : Order {
  /// Indexed by radio number.
  std::vector<Receipt> receipts;
};

/// Returns the newest order first.
std::vector<Order> list_orders(const Node& node);
std::vector<OrderSnapshot> list_order_snapshots(const Node& node, std::size_t radio_count);

}  // namespace ridgeline
