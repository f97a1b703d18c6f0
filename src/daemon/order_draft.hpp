#pragma once

#include "daemon/query.hpp"
#include "daemon/zone_monitor.hpp"

namespace ridgeline {

/// An order that has not been given yet. Its addressees are `Receipt::pending`.
struct OrderDraft : OrderSnapshot {
  OrderId superseded_id = no_order;
  /// False if it takes the audience of the superseded order, and the radio does not hold that.
  bool has_audience = true;
  /// Another audience has the same label, so only the addressees tell two such orders apart.
  bool has_ambiguous_label = false;

  [[nodiscard]] std::vector<RadioId> list_addressees() const;
};

/// Reads the query of docs/orders.md, and selects the addressees from the roster, the zone or the
/// superseded order among `orders`. Throws `InputError`.
OrderDraft parse_order_draft(const Query& query, const IncidentInfo& incident, ZoneMonitor& zones,
                             std::span<const OrderSnapshot> orders);
/// These throw `InputError`, which names `parameter`.
std::uint64_t parse_identifier(std::string_view parameter, const std::string& text);
RadioId parse_radio_id(std::string_view parameter, const std::string& text,
                       std::size_t radio_count);

}  // namespace ridgeline
