#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// What one observer has shown of one subject. It outlives the restarts of both.
struct PairHistory {
  static constexpr std::uint32_t max_status_change_s = (1U << 26U) - 1;

  /// The newest fix or last known position ever shown.
  IncidentTimeS newest_shown_s = no_time_s;
  /// The second in which `is_live` last changed.
  std::uint32_t status_change_s : 26 = 0;
  bool is_live : 1 = false;
  bool was_shown_since_boot : 1 = false;
  bool was_live_since_boot : 1 = false;
  /// The observer lost its storage after it last showed this subject.
  bool is_storage_lost : 1 = false;
  /// `ObserverHistory::regressed_times_s` has this subject.
  bool has_regressed : 1 = false;
  /// The entry stopped being live while it was scored, and still is scored and not live.
  bool is_connected_stale : 1 = false;
};
static_assert(sizeof(PairHistory) == 8);
/// Checking this many entries takes longer than a cache miss.
inline constexpr std::size_t pair_prefetch_distance = 256;

/// An entry that is a violation only if a connected neighbor holds a position in a time range.
struct NeighborQuery {
  RadioId subject = 0;
  /// `ordering` or `vanished`.
  Check check = Check::ordering;
  IncidentTimeS min_time_s = 0;
  IncidentTimeS max_time_s = 0;
  /// The time of the last known position that the observer shows, for `ordering`.
  IncidentTimeS shown_time_s = 0;

  [[nodiscard]] bool includes_time(IncidentTimeS time_s) const {
    return time_s != no_time_s && time_s >= min_time_s && time_s <= max_time_s;
  }
};

/// Measures the time until one observer shows all scored subjects as live.
struct RecoveryTimer {
  Histogram Tally::*histogram = nullptr;
  /// `no_time_s` stands for the observer's first GNSS sample since its boot.
  IncidentTimeS start_s = no_time_s;
  /// The first second in which the scored subjects include all that the recovery concerns.
  IncidentTimeS due_s = 0;
  bool is_overdue = false;
};

/// The scorer's memory of one observer.
struct ObserverHistory {
  /// Call before `World::apply_event`.
  void apply_event(std::int64_t time_us, RadioEvent event, const TrueRadioState& status,
                   Tally& tally);
  /// Returns the newest time shown for `subject`, unless storage was lost since.
  [[nodiscard]] IncidentTimeS get_held_time_s(RadioId subject) const;
  /// Returns the time that this observer held before `now_s`. If `query` excludes that and the
  /// entry turned live within 30 s, returns the time that it held until then.
  [[nodiscard]] IncidentTimeS get_offered_time_s(const NeighborQuery& query,
                                                 IncidentTimeS now_s) const;
  /// Ends the timers if all of `scored_subjects` are among `live_subjects`.
  void update_recovery_timers(const World& world, RadioId observer,
                              std::span<const std::uint64_t> scored_subjects,
                              std::span<const std::uint64_t> live_subjects, Tally& tally);
  /// Adds the stale intervals and overdue timers that are open at `time_s`.
  void tally_open_intervals(IncidentTimeS time_s, Tally& tally) const;

  /// Indexed by subject.
  std::vector<PairHistory> pairs;
  /// Indexed by subject: `get_held_time_s` just before the entry last turned live.
  std::vector<IncidentTimeS> held_before_live_s;
  /// Empty, or indexed by subject: the newest time that a connected neighbor held when it lost its
  /// storage, since this observer's boot.
  std::vector<IncidentTimeS> lost_neighbor_times_s;
  /// The newest last known position since an excused regression, by subject.
  std::map<RadioId, IncidentTimeS> regressed_times_s;
  /// Raised by this second's view, and answered once all views are in.
  std::vector<NeighborQuery> neighbor_queries;
  std::vector<RecoveryTimer> recovery_timers;
  bool is_vanished_check_pending = false;
};

/// Updates `lost_neighbor_times_s` of the neighbors of `radio`. Call before its `storage_lost`
/// event.
void record_storage_loss(const World& world, RadioId radio, std::span<ObserverHistory> histories);

/// Answers and clears the `neighbor_queries` of `observer`.
void resolve_neighbor_queries(const World& world, RadioId observer,
                              std::span<ObserverHistory> histories, Tally& tally);

}  // namespace ridgeline
