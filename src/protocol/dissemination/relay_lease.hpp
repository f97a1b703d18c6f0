#pragma once

#include "protocol/context.hpp"
#include "protocol/dissemination/neighbor_table.hpp"

namespace ridgeline::core {

/// Why a radio could be needed as a relay, apart from its neighbors' coverage, and whether it can.
struct LeaseInput {
  /// See `ReportLedger::count_absent_reports`.
  int absent_count = 0;
  /// The radio has heard walks that did not reach each other's relays.
  bool has_heard_separate_walks = false;
  bool is_aboard = false;
  /// See `EnergyBudget::get_slack`.
  double energy_slack = 1;
  bool could_bridge = false;
};

/// The radio's own role. A relay's lease expires unless evidence of its need renews it.
class RelayLease {
 public:
  RelayLease(const Context& context, const NeighborTable& neighbors)
      : context_(context), neighbors_(neighbors) {}

  void start_cycle(Cycle cycle, const LeaseInput& input);
  /// Call when the token first arrives in a pass. `is_bridge` is true if this radio hears a relay
  /// that no visited radio hears. `absent_count` is the current `LeaseInput::absent_count`.
  void record_visit(int absent_count);
  bool may_resign() const;
  void record_offer() { offer_cycle_ = cycle_; }
  bool has_offered() const { return offer_cycle_ >= cycle_ - O(oage, 0); }
  Cycle offer_cycle_ = never;
  bool needs_successor() const;
  /// Makes the radio a relay.
  void renew_lease();
  void resign() { role_ = Role::listener; }

  [[nodiscard]] Role get_role() const { return role_; }
  /// Returns the value for `TokenUplink::offer`.
  [[nodiscard]] std::uint8_t get_offer() const;

 private:
  /// Returns what one more relay here would save, in units of the cost of a relay.
  [[nodiscard]] float estimate_gain(int absent_count) const;
  [[nodiscard]] float estimate_coverage_gain(std::uint8_t own_count, Cycle since_cycle) const;

  const Context& context_;
  const NeighborTable& neighbors_;
  LeaseInput input_;
  Role role_ = Role::listener;
  Cycle cycle_ = 0;
  /// The last cycle in the current role.
  Cycle end_cycle_ = never;
  int child_count_ = 0;
};

}  // namespace ridgeline::core
