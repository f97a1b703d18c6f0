#pragma once

#include <cstdint>
#include <vector>

#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Measures which people the other maps show, connected or not, from `settling_s` on. The calls
/// follow those of `Scorer`.
class VisibilityTracker {
 public:
  /// `world` must outlive this object.
  explicit VisibilityTracker(const World& world);

  /// May run in parallel for distinct observers.
  void add_view(const ObserverView& view);
  void end_second();
  /// Indexed by radio, without repeaters.
  [[nodiscard]] std::vector<PersonTally> get_tally() const;

 private:
  /// Sums over some views.
  struct ViewCounts {
    std::uint32_t view_count = 0;
    /// By person.
    std::vector<std::uint32_t> missing_counts;

    void add_view(const RadioSet& missing_people);
  };

  struct Map {
    bool has_view = false;
    /// False if this second's view shows nobody as live, not even its observer, as without GNSS.
    bool has_live_entry = false;
    /// The other people that this second's view does not show as live.
    RadioSet missing_people;
    /// All views of this map so far.
    ViewCounts total;
  };

  const World& world_;
  /// Indexed by observer.
  std::vector<Map> maps_;
  std::vector<PersonTally> people_;
  /// By person: the seconds on end, until now, in which the person was cut off.
  std::vector<IncidentTimeS> cut_off_durations_s_;
};

}  // namespace ridgeline
