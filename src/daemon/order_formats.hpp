#pragma once

#include <string>

#include "daemon/roll_call.hpp"
#include "daemon/zone_store.hpp"

namespace ridgeline {

/// Returns a value that changes with each order of `issuer` among `orders`, and with nothing else.
template <typename Orders>
std::uint64_t compute_order_revision(const Orders& orders, RadioId issuer) {
  std::uint64_t revision = 0;
  for (const Order& order : orders) {
    // An order vanishes only for one with a greater ID, so the sum rises.
    revision += order.issuer == issuer ? order.id : 0;
  }
  return revision;
}

/// Renders the documents of docs/orders.md from one view.
struct OrderFormatter {
  [[nodiscard]] std::string format_list(bool has_command_role) const;
  /// Has the roll call by division and crew.
  [[nodiscard]] std::string format_order(const OrderSnapshot& order) const;
  [[nodiscard]] std::string format_preview(const OrderSnapshot& draft) const;

  const IncidentInfo& incident;
  ViewSnapshot view;
  ZoneList zones;
};

}  // namespace ridgeline
