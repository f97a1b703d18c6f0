#include "daemon/order_snapshot.hpp"

namespace ridgeline {

std::vector<Order> list_orders(const Node& node) {
  std::vector<Order> orders(max_order_count);
  orders.resize(node.get_orders(orders));
  return orders;
}

std::vector<OrderSnapshot> list_order_snapshots(const Node& node, std::size_t radio_count) {
  std::vector<OrderSnapshot> snapshots;
  for (const Order& order : list_orders(node)) {
    OrderSnapshot snapshot{order, std::vector<Receipt>(radio_count)};
    if (node.get_roll_call(order.id, snapshot.receipts)) {
      snapshots.push_back(std::move(snapshot));
    }
  }
  return snapshots;
}

}  // namespace ridgeline
