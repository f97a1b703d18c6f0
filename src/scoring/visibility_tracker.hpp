#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "scoring/bit_counters.hpp"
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
  void add_view(const ObserverView& view, const RadioSet& live_subjects);
  void end_second();
  /// Sets `people` and `everyone_minutes`.
  void fill_tally(Tally& tally) const;

 private:
  /// Sums over some views.
  struct ViewCounts {
    std::uint32_t view_count = 0;
    /// By person.
    BitCounters missing_counts;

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

  /// Sums over the views of one second.
  struct SecondCounts {
    ViewCounts all;
    /// Without the maps of those whom the command post lacks, or a large island would outvote it.
    ViewCounts voters;
    std::uint32_t stopped_count = 0;
    /// The command post has a view, which lacks most people.
    bool has_post_blackout = false;
  };

  [[nodiscard]] bool is_stopped(std::size_t radio) const;
  /// Returns null unless the command post has a view of this second.
  [[nodiscard]] const Map* find_post_map() const;
  [[nodiscard]] bool is_missing_at_post(std::size_t radio) const;
  [[nodiscard]] SecondCounts count_views() const;
  void tally_person(std::size_t subject, const SecondCounts& counts);
  void tally_second(CutOffTally& tally, bool is_cut_off) const;
  /// Returns true if `person` lacks a scored path to the command post, or to most radios.
  [[nodiscard]] bool is_disconnected(RadioId person) const;
  /// Also lists those whom the maps of the unlisted people, without `ignored_map`, often lack.
  void list_partly_missing(std::vector<PersonTally>& people, CutOffTally PersonTally::*definition,
                           std::optional<RadioId> ignored_map) const;

  const World& world_;
  /// Indexed by observer.
  std::vector<Map> maps_;
  std::vector<PersonTally> people_;
  std::vector<LiveCount> minutes_;
};

}  // namespace ridgeline
