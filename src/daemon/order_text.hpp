#pragma once

#include <optional>
#include <string>

#include "daemon/incident_info.hpp"
#include "daemon/zone_store.hpp"
#include "protocol/order.hpp"

/// An order carries only hashes of names, which each radio looks up in its own roster, zones and
/// landmarks. The results have the user's text: each output format must escape them.
namespace ridgeline {

/// With `Audience::crew`, it marks an order to a list of radios.
inline constexpr LabelId unnamed_group_label = hash_label("");

/// Rounds to whole meters, as the protocol does. A point beyond its range stays beyond it.
Position round_order_point(Vector2 point_m);
/// Returns `nullopt` for a landmark that is no point, or has no name.
std::optional<Position> find_point_position(const IncidentInfo& incident, const Feature& landmark);
/// Returns the name of the division, crew or zone, if exactly one matches.
std::optional<std::string> find_audience_name(const IncidentInfo& incident, const ZoneList& zones,
                                              const OrderContent& content);
/// Returns a text such as "Evacuate to DP-1". A point without a local name has its coordinates.
std::string describe_order(const IncidentInfo& incident, const OrderContent& content);
/// Returns a text such as "everyone", "division A" or, without a local name, "a crew".
std::string describe_audience(const IncidentInfo& incident, const ZoneList& zones,
                              const OrderContent& content);

}  // namespace ridgeline
