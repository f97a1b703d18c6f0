#include "scoring/visibility_tracker.hpp"

#include <algorithm>

#include "scoring/connectivity.hpp"

namespace ridgeline {

void VisibilityTracker::apply_event(std::int64_t time_us, RadioId radio, RadioEvent event) {
  const auto raised_flag = std::find_if(flags_.begin(), flags_.end(), [&](const Flag& flag) {
    return flag.radio == radio && flag.is_raised;
  });
  if (event == RadioEvent::emergency_raise && raised_flag == flags_.end()) {
    flags_.push_back({radio, time_us, std::vector<Delivery>(person_count_)});
  } else if (event == RadioEvent::emergency_clear && raised_flag != flags_.end()) {
    raised_flag->is_raised = false;
  }
}

void VisibilityTracker::add_view(const ObserverView& view, Tally& tally) {
  if (view.observer >= person_count_) {
    return;
  }
  for (Flag& flag : flags_) {
    Delivery& delivery = flag.deliveries[view.observer];
    if (flag.is_raised && flag.radio != view.observer && delivery != Delivery::shown) {
      delivery = view.entries[flag.radio].has_emergency ? Delivery::shown : Delivery::missing;
    }
  }
  if (view.time_us < settling_s * microseconds_per_second) {
    return;
  }
  for (std::size_t subject = 0; subject < person_count_; ++subject) {
    if (subject != view.observer) {
      tally.radios[subject].on_all_maps.add_entries(
          1, view.entries[subject].status == EntryStatus::live ? 1 : 0);
    }
  }
}

std::vector<UndeliveredFlag> VisibilityTracker::list_undelivered_flags() const {
  std::vector<UndeliveredFlag> undelivered_flags;
  for (const Flag& flag : flags_) {
    const auto count_maps = [&](Delivery delivery) {
      return std::count(flag.deliveries.begin(), flag.deliveries.end(), delivery);
    };
    const std::int64_t reached_count = count_maps(Delivery::shown);
    const std::int64_t missing_count = count_maps(Delivery::missing);
    if (reached_count == 0 || missing_count > 0) {
      undelivered_flags.push_back({flag.radio, static_cast<double>(flag.raised_us) / 1e6,
                                   reached_count, reached_count + missing_count});
    }
  }
  return undelivered_flags;
}

}  // namespace ridgeline
