#pragma once

#include <cstddef>

#include "protocol/key_schedule.hpp"
#include "protocol/platform/gnss_clock.hpp"

namespace ridgeline::core {

/// Selects the key of each frame. Index 0 is `Provisioning::key`, and index i is that of change i.
///
/// A radio without a time uses its newest key, so it never accepts a frame under one that may have
/// expired. See journal/forty-days.md.
class KeyRing {
 public:
  /// `provisioning` and `clock` must outlive the ring, which follows `provisioning.key_schedule`.
  KeyRing(const Provisioning& provisioning, const GnssClock& clock)
      : provisioning_(provisioning), clock_(clock) {
    update_time(0);
  }

  /// Call before a frame is sealed or opened, and after a change of the schedule.
  void update_time(LocalTimeUs now_us);
  [[nodiscard]] LocalTimeUs get_local_time_us() const { return now_us_; }

  [[nodiscard]] const IncidentKey& get_key(std::size_t index) const {
    return index == 0 ? provisioning_.key : provisioning_.key_schedule.changes[index - 1].key;
  }
  /// Returns the index of the key that is in effect at `time_us`.
  [[nodiscard]] std::size_t find_index(IncidentTimeUs time_us) const;
  /// Returns the index of the key for frames without a slot.
  [[nodiscard]] std::size_t get_current_index() const { return current_index_; }
  [[nodiscard]] const IncidentKey& get_current_key() const { return get_key(current_index_); }
  [[nodiscard]] std::size_t get_newest_index() const {
    return provisioning_.key_schedule.change_count;
  }
  /// True if the radio has no time, and an earlier key than its newest may be in effect.
  [[nodiscard]] bool is_key_uncertain() const {
    return !clock_.has_time() && find_oldest_index() < get_newest_index();
  }
  /// Returns the index for repetition `repetition_count` of an announcement that has no echo. Until
  /// the clock is verified, every second one is under another key that may be in effect.
  [[nodiscard]] std::size_t get_announcement_index(std::size_t repetition_count) const;

 private:
  /// Returns the index of the oldest key that may be in effect.
  [[nodiscard]] std::size_t find_oldest_index() const;

  const Provisioning& provisioning_;
  const GnssClock& clock_;
  LocalTimeUs now_us_ = 0;
  std::size_t current_index_ = 0;
};

}  // namespace ridgeline::core
