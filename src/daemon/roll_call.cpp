#include "daemon/roll_call.hpp"

namespace ridgeline {

RollCall make_roll_call(const IncidentInfo& incident, const ViewSnapshot& view,
                        const OrderSnapshot& order) {
  RollCall roll_call;
  for (std::size_t index = 0; index < order.receipts.size(); ++index) {
    const Receipt receipt = order.receipts[index];
    const RosterEntry& person = incident.roster.at(index);
    const MapEntry& entry = view.entries.at(index);
    if (receipt == Receipt::not_addressed || is_repeater(person)) {
      continue;
    }
    // A zone has someone off duty only if their last known position is there.
    if (receipt != Receipt::pending || order.content.audience == Audience::zone ||
        entry.status == EntryStatus::live || incident.is_expected(index, entry)) {
      roll_call.radios.at(static_cast<std::size_t>(receipt) - 1)
          .push_back(static_cast<RadioId>(index));
    } else if (person.duty != Duty::spare && person.duty != Duty::retired) {
      roll_call.off_duty.push_back(static_cast<RadioId>(index));
    }
  }
  return roll_call;
}

}  // namespace ridgeline
