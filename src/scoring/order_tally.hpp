#pragma once

#include <cstdint>
#include <optional>

#include "protocol/order.hpp"
#include "scoring/histogram.hpp"

namespace ridgeline {

/// What became of one order. It counts people, not repeaters.
struct OrderTally {
  OrderKind kind = OrderKind::evacuate;
  Audience audience = Audience::everyone;
  RadioId issuer = 0;
  /// When the issuer accepted or refused it.
  IncidentTimeS given_s = 0;
  OrderError error = OrderError::none;
  std::optional<IncidentTimeS> ended_s = std::nullopt;
  std::uint32_t addressee_count = 0;
  /// Those whose radio has shown it, and those that the issuer has shown with each receipt.
  std::uint32_t shown_count = 0;
  std::uint32_t delivered_count = 0;
  std::uint32_t acknowledged_count = 0;
  /// For the addressees that formed a scored pair with the issuer at `given_s`: the times until
  /// their radio shows the order, and until the issuer shows their receipt.
  Histogram delivery_s{};
  Histogram receipt_s{};
  /// For those of them who acknowledged: the time from then until the issuer shows it.
  Histogram acknowledgment_s{};
};

}  // namespace ridgeline
