#include "protocol/wire/conflict_quarantine.hpp"

#include <algorithm>

namespace ridgeline::core {

bool ConflictQuarantine::record_conflict(ReportIndex index) {
  if (is_excluded(index)) {
    return false;
  }
  const ReportIndex repeat_distance = ReportIndex{repeat_round_count} * radio_count_;
  auto* exclusion = std::ranges::find_if(exclusions_, [&](const Exclusion& candidate) {
    return candidate.first_index >= 0 && (index - candidate.first_index) % radio_count_ == 0 &&
           index >= candidate.first_index - repeat_distance &&
           index <= candidate.last_index + repeat_distance;
  });
  const bool is_repeated = exclusion != exclusions_.end();
  if (is_repeated) {
    exclusion->first_index = std::min(exclusion->first_index, index);
    exclusion->last_index =
        std::max(exclusion->last_index, index + ReportIndex{exclusion_round_count} * radio_count_);
  } else {
    exclusion = std::ranges::min_element(exclusions_, {}, &Exclusion::last_index);
    *exclusion = {index, index};
  }
  max_excluded_index_ = std::max(max_excluded_index_, exclusion->last_index);
  return is_repeated;
}

bool ConflictQuarantine::has_lasting_conflict(ReportIndex index) const {
  return std::ranges::any_of(exclusions_, [&](const Exclusion& exclusion) {
    return exclusion.last_index > exclusion.first_index &&
           index <= exclusion.last_index + ReportIndex{repeat_round_count} * radio_count_ &&
           (index - exclusion.first_index) % radio_count_ == 0;
  });
}

bool ConflictQuarantine::contains_index(ReportIndex index) const {
  return std::ranges::any_of(exclusions_, [&](const Exclusion& exclusion) {
    return index >= exclusion.first_index && index <= exclusion.last_index &&
           (index - exclusion.first_index) % radio_count_ == 0;
  });
}

}  // namespace ridgeline::core
