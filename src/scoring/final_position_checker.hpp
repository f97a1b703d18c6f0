#pragma once

#include <map>
#include <vector>

#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Finds maps that keep showing an older position of a silent subject than a neighbor's map does.
class FinalPositionChecker {
 public:
  explicit FinalPositionChecker(const World& world) : world_(world) {}

  /// Call after `World::begin_second`.
  void update_silent_subjects();
  /// May run in parallel for distinct observers.
  void add_view(const ObserverView& view);
  /// Call after all views of a second.
  void check_neighbors(Tally& tally);

 private:
  /// One subject's position on one map.
  struct ShownPosition {
    /// `no_time_s` for `unknown`.
    IncidentTimeS fix_time_s = no_time_s;
    /// The first and the last view with `fix_time_s`.
    IncidentTimeS first_view_s = no_time_s;
    IncidentTimeS last_view_s = no_time_s;
    bool is_reported = false;
  };
  /// Indexed by observer.
  using ShownPositions = std::vector<ShownPosition>;

  /// Returns the settled observers whose entry has not changed for `settling_s`, by descending fix
  /// time. The result is empty if they all agree.
  [[nodiscard]] std::vector<RadioId> list_steady_observers(RadioId subject,
                                                           const ShownPositions& positions) const;

  const World& world_;
  std::map<RadioId, ShownPositions> positions_by_subject_;
};

}  // namespace ridgeline
