#pragma once

#include <cstddef>

#include "protocol/backbone.hpp"
#include "protocol/gap_evidence.hpp"
#include "protocol/neighborhood.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// A relay that is low on energy asks its deputies for this many rounds to replace it.
inline constexpr int retirement_rounds = 8;
/// With this many relays in range, a radio volunteers only for a gap or for lack of coverage.
inline constexpr std::size_t sufficient_relay_count = 12;
/// With this many relays in range, no radio volunteers. With more, relays resign at random.
inline constexpr std::size_t excess_relay_count = 2 * sufficient_relay_count;

/// What the election needs to know about the radio itself.
struct Fitness {
  /// See `EnergyBudget::get_slack`.
  double energy_slack = 0;
  bool is_aboard = false;
  bool is_catching_up = false;
};

/// Decides whether this radio is a relay, and maintains its claim. Radios volunteer in their own
/// uplinks, one after another, so the first that sees a problem solves it and the others hear that.
/// A radio volunteers if it hears no relay, if its relays are not connected, if a neighbor's
/// reports do not reach them, or if it would save its neighbors enough missed frames. A relay
/// resigns when its neighbors and the other relays can do without it.
class RelayElection {
 public:
  RelayElection(const Context& context, Backbone& backbone, const SubjectTable& table,
                const Neighborhood& neighborhood);

  /// Stays true after a resignation until that is in effect.
  [[nodiscard]] bool is_relay() const { return is_elected_ || is_leaving_; }
  [[nodiscard]] bool is_elected() const { return is_elected_; }
  /// True for a relay that is lossy, low on energy or barred, and asks its deputies to replace it.
  [[nodiscard]] bool is_retiring() const;
  /// True if this radio has the energy and the links to replace a relay, and is not driving away.
  [[nodiscard]] bool is_fit() const;

  /// Call before the sweeps of each cycle.
  void start_cycle(Cycle cycle, const Fitness& fitness);
  /// Call before each own uplink, which announces the result to the neighbors.
  void review_role(Cycle cycle, const Fitness& fitness);
  /// Resigns `relay`, whose deputy this radio is, and becomes a relay instead.
  void replace_relay(RadioId relay, Cycle cycle);

  void record_deficit() { gap_evidence_.record_deficit(); }
  void record_lapse() { gap_evidence_.record_lapse(); }
  /// A sweep frame had no room for all that was urgent.
  void record_overflow(Cycle cycle, bool is_large);

  /// Gives up the role without a claim, when the radio cannot take part in the sweeps.
  void reset();

 private:
  /// True if this radio is aboard in a large roster, where radios on foot can take the role.
  [[nodiscard]] bool is_barred_by_vehicle() const {
    return context_.is_large() && fitness_.is_aboard;
  }
  /// True in a large roster soon after a boot, if running neighbors can take the role. They know
  /// the backbone and hold the anchors.
  [[nodiscard]] bool is_barred_by_restart() const;
  /// True in a large roster, inside a crowd without another relay. Its overhanging uplinks arrive
  /// equally strong at a relay outside, which then loses both frames of each overlap.
  [[nodiscard]] bool is_in_unserved_crowd() const;
  /// True if this radio has neighbors, but hears no relay with enough margin.
  [[nodiscard]] bool is_uncovered() const;
  /// True if this radio should be a seed of a large roster's backbone, or its next relay.
  [[nodiscard]] bool should_extend_backbone(const NeighborCounts& counts) const;
  /// True in this radio's first round, if it and all its neighbors are catching up.
  [[nodiscard]] bool is_cold_start(const NeighborCounts& counts) const;
  /// Returns the expected number of neighbors that miss a sweep without this radio but not with
  /// it, divided by the `relay_gain` setting. For an elected relay, it is infinite if a neighbor
  /// has no other relay.
  [[nodiscard]] float get_relative_gain() const;
  /// Returns the gap score at which this radio volunteers. Better candidates need less.
  [[nodiscard]] int get_required_gap_score(const NeighborCounts& counts) const;
  /// The same in a large roster, where many radios could close a gap, and the strongest bridge
  /// wins.
  [[nodiscard]] int get_required_bridge_score(const NeighborCounts& counts) const;
  [[nodiscard]] int get_tenure_rounds() const;
  [[nodiscard]] bool should_volunteer_for_gain(const NeighborCounts& counts) const;
  [[nodiscard]] bool should_volunteer(Cycle cycle) const;
  void volunteer(Cycle cycle);

  // Defined in relay_claim.cpp.
  [[nodiscard]] SweepWidth get_needed_width(Cycle cycle) const;
  /// Returns the claimed links without the lost ones that no plan uses, which need no new claim.
  [[nodiscard]] LinkList list_relevant_links() const;
  /// True if this relay may resign in `cycle`, and the heard relays stay connected without it.
  [[nodiscard]] bool is_redundant(Cycle cycle) const;
  [[nodiscard]] bool should_resign(Cycle cycle) const;
  void update_claim(Cycle cycle);
  void resign_silent_relays(Cycle cycle);

  const Context& context_;
  Backbone& backbone_;
  const SubjectTable& table_;
  const Neighborhood& neighborhood_;
  GapEvidence gap_evidence_;
  Fitness fitness_;
  bool is_elected_ = false;
  bool is_leaving_ = false;

  bool is_low_on_energy_ = false;
  /// The radio volunteered although it was low on energy, so no other radio can do its work.
  bool is_irreplaceable_ = false;
  ClaimEntry claim_;
  Cycle tenure_end_cycle_ = never;

  /// These count consecutive cycles.
  int running_count_ = 0;
  int low_energy_count_ = 0;
  int silent_count_ = 0;
  int overflow_count_ = 0;

  bool is_overflow_large_ = false;
  Cycle overflow_cycle_ = never;
};

}  // namespace ridgeline::core
