#pragma once

#include <cstddef>

#include "medium/link_model.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// A radio at one position: a person at one time, a repeater or a candidate site.
struct Station {
  Antenna antenna;
  /// As `Scenario::get_power_offset_db`.
  double power_offset_db = 0;
};

inline Station get_station(const Scenario& scenario, std::size_t radio, double time_s) {
  return {
      {scenario.get_track_state(radio, time_s).position_m, scenario.get_antenna_height_m(radio)},
      scenario.get_power_offset_db(radio)};
}

/// Decides which links a plan may rely on. Thread-safe.
class LinkCriterion {
 public:
  LinkCriterion(const Scenario& scenario, double min_margin_db)
      : model_(scenario), min_margin_db_(min_margin_db) {}

  /// Returns true if the median margin is at least `min_margin_db` in both directions.
  [[nodiscard]] bool has_link(const Station& first, const Station& second) const {
    return model_.compute_margin_db(first.antenna, second.antenna) +
               std::min(first.power_offset_db, second.power_offset_db) >=
           min_margin_db_;
  }

 private:
  MedianLinkModel model_;
  double min_margin_db_;
};

}  // namespace ridgeline
