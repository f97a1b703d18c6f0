#pragma once

#include "daemon/radio_lists.hpp"
#include "daemon/view_snapshot.hpp"

namespace ridgeline {

inline constexpr RadioListNames roll_call_names = {receipt_names[1], receipt_names[2],
                                                   receipt_names[3]};

/// The people whom an order addresses. It omits repeaters, and numbers that nobody is known to use.
struct RollCall {
  /// In the order of `roll_call_names`.
  RadioLists radios{};
  /// Those who are silent while off duty, and have sent no receipt.
  std::vector<RadioId> off_duty{};
};

RollCall make_roll_call(const IncidentInfo& incident, const ViewSnapshot& view,
                        const OrderSnapshot& order);

}  // namespace ridgeline
