#include "protocol/wire/key_ring.hpp"

#include <algorithm>

namespace ridgeline::core {

void KeyRing::update_time(LocalTimeUs now_us) {
  now_us_ = now_us;
  current_index_ = clock_.has_time() ? find_index(clock_.get_time_us(now_us)) : get_newest_index();
}

std::size_t KeyRing::find_index(IncidentTimeUs time_us) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      provisioning_.key_schedule.get_changes(), [&](const ScheduledKey& change) {
        return change.time_s * microseconds_per_second <= time_us;
      }));
}

std::size_t KeyRing::find_oldest_index() const {
  return clock_.has_time() ? current_index_ : find_index(clock_.get_stored_time_us() + now_us_);
}

std::size_t KeyRing::get_announcement_index(std::size_t repetition_count) const {
  const std::size_t alternative_count = get_newest_index() - find_oldest_index();
  if (clock_.has_shared_time() || alternative_count == 0 || repetition_count % 2 == 0) {
    return current_index_;
  }
  // The current index is at one end of the range. Its neighbor is the most likely alternative.
  const std::size_t distance = 1 + repetition_count / 2 % alternative_count;
  return clock_.has_time() ? current_index_ + distance : current_index_ - distance;
}

}  // namespace ridgeline::core
