#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "medium/fault_tracker.hpp"
#include "medium/link_model.hpp"
#include "scenario/scenario.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

inline TruePosition get_true_position(const FaultTracker& faults, RadioId radio, double time_s) {
  const Vector2 position_m = faults.get_true_state(radio, time_s).position_m;
  return {position_m.east, position_m.north};
}

inline std::vector<TruePosition> list_true_positions(const FaultTracker& faults,
                                                     std::size_t radio_count, double time_s) {
  std::vector<TruePosition> positions(radio_count);
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    positions[radio] = get_true_position(faults, static_cast<RadioId>(radio), time_s);
  }
  return positions;
}

/// The part of a scenario's state that every host computes alike: faults, positions and links.
class ScenarioTimeline {
 public:
  /// `scenario` must outlive this object.
  explicit ScenarioTimeline(const Scenario& scenario)
      : radio_count_(scenario.get_radio_count()), faults_(scenario), links_(scenario) {}

  /// Returns the time of the next fault step or whole second. A fault step at a second is first.
  [[nodiscard]] TrueTimeUs get_next_time_us() const {
    return std::min(faults_.get_next_time_us(), (time_s_ + 1) * microseconds_per_second);
  }

  /// Applies and returns the next fault step, or moves to the next second and returns `nullopt`.
  std::optional<FaultStep> apply_next_step() {
    if (faults_.get_next_time_us() == get_next_time_us()) {
      FaultStep step = faults_.apply_next_step();
      links_.set_conditions(faults_.get_conditions());
      return step;
    }
    ++time_s_;
    std::vector<Vector2> positions_m(radio_count_);
    for (std::size_t radio = 0; radio < radio_count_; ++radio) {
      positions_m[radio] = faults_.get_true_state(static_cast<RadioId>(radio), time_s_).position_m;
    }
    links_.move_radios(time_s_, positions_m);
    return std::nullopt;
  }

  /// Returns the newest whole second reached, or -1.
  [[nodiscard]] IncidentTimeS get_time_s() const { return time_s_; }
  [[nodiscard]] FaultTracker& get_faults() { return faults_; }
  [[nodiscard]] const RadioCondition& get_condition(RadioId radio) const {
    return faults_.get_conditions()[radio];
  }
  [[nodiscard]] const LinkModel& get_links() const { return links_; }

 private:
  std::size_t radio_count_;
  FaultTracker faults_;
  LinkModel links_;
  IncidentTimeS time_s_ = -1;
};

}  // namespace ridgeline
