#pragma once

#include <cmath>
#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "protocol/order.hpp"
#include "scenario/random.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

/// The `[command]` table: the radios with the command role, and the model of the people.
struct CommandModel {
  /// A radio's index here is its `Provisioning::command_post_index`.
  std::vector<RadioId> radios;
  /// This share of the people acknowledge an order, after a uniform random delay from its display.
  double acknowledge_share = 1;
  double min_acknowledge_delay_s = 3;
  double max_acknowledge_delay_s = 60;
  /// Each post acknowledges an emergency once it has shown it for this long. Empty means never.
  std::optional<double> emergency_delay_s;

  /// Returns how long a person takes to acknowledge the order `order_key`, or `nullopt` for never.
  [[nodiscard]] std::optional<double> draw_acknowledge_delay_s(std::uint64_t seed, RadioId radio,
                                                               std::uint64_t order_key) const {
    RandomGenerator random =
        RandomGenerator(seed, RandomStream::person).derive(radio).derive(order_key);
    const double delay_s =
        std::lerp(min_acknowledge_delay_s, max_acknowledge_delay_s, random.draw_uniform());
    return random.draw_uniform() < acknowledge_share ? std::optional(delay_s) : std::nullopt;
  }
  friend bool operator==(const CommandModel&, const CommandModel&) = default;
};

/// One `[[order]]` table.
struct OrderEvent {
  IncidentTimeS at_s = 0;
  RadioId issuer = 0;
  OrderKind kind = OrderKind::evacuate;
  Audience audience = Audience::everyone;
  /// The division, the crew or the zone's ID. Empty for everyone, and with `radios`.
  std::string audience_name;
  /// Sorted and unique. They count as a crew.
  std::vector<RadioId> radios;
  /// The keys `east_m` and `north_m`.
  std::optional<Vector2> point_m;
  /// The index of an earlier table.
  std::optional<std::size_t> superseded_index;
  std::optional<IncidentTimeS> cancel_s;
  RadioId cancelling_radio = 0;
  friend bool operator==(const OrderEvent&, const OrderEvent&) = default;
};

}  // namespace ridgeline
