#pragma once

#include <cstddef>
#include <optional>

#include "protocol/relay_election.hpp"

namespace ridgeline::core {

/// Where a relay frame comes from, as seen from the receiver's team.
enum class Origin : std::uint8_t {
  /// A child's frame or a frame outside the sweeps, whose content must go to the root. For a radio
  /// that is not a team member, every frame.
  below,
  /// A sweep frame of another team, which carries its content to the root or from it.
  beside,
  own_team
};

/// A relay and its deputies form a team, which has one slot in each sweep. The first member that
/// has received the slot's input sends, and the others sense its carrier and stay silent. So a lost
/// frame neither delays a sweep nor costs a byte. This class holds the team's rank and the radio's
/// turn.
class Team {
 public:
  Team(const Context& context, Backbone& backbone, const SubjectTable& table,
       const Neighborhood& neighborhood, RelayElection& election);

  /// Plans the cycle, and replaces a relay that has failed or is retiring. Call after the election.
  void start_cycle(Cycle cycle);
  /// Call for each relay frame, after merging its claims.
  Origin record_frame(RadioId sender, Cycle cycle, const DigestHeader& header);

  /// True for a relay or a deputy.
  [[nodiscard]] bool is_member() const { return election_.is_relay() || principal_; }
  /// Returns the relay that this radio is a deputy of.
  [[nodiscard]] std::optional<RadioId> get_principal() const { return principal_; }
  [[nodiscard]] RadioId get_relay() const { return principal_.value_or(context_.get_own_id()); }
  /// True if this relay has named `radio` as a deputy.
  [[nodiscard]] bool is_deputy(RadioId radio) const;
  /// Returns a relay whose component this radio belongs to.
  [[nodiscard]] RadioId get_component_member() const;
  [[nodiscard]] bool has_hash_mismatch() const;
  /// True if the relays in range do not share one backbone.
  [[nodiscard]] bool is_disputed() const;
  /// True for a deputy, or any listener of a small roster, whose backbone differs from its relay's.
  [[nodiscard]] bool lacks_backbone() const {
    return !election_.is_relay() && (principal_ || context_.is_small()) && mismatch_count_ > 1;
  }

  /// Returns the next slot of `cycle` after `after_us` in which this radio may have to send, or
  /// must sense the carrier of an earlier member.
  [[nodiscard]] std::optional<Slot> find_next_slot(Cycle cycle, IncidentTimeUs after_us) const;
  [[nodiscard]] DigestKind get_kind(const Slot& slot) const;
  /// True if this radio has what a frame in its sweep slot `slot` needs, or is the last resort.
  [[nodiscard]] bool is_ready(const Slot& slot) const;
  /// A member has sent the team's frame of this kind.
  void finish_sweep(DigestKind kind) { finished_sweep_ = std::max(finished_sweep_, kind); }
  [[nodiscard]] bool is_finished(DigestKind kind) const { return finished_sweep_ >= kind; }

  /// Returns the relay's status, if its next spread frame should carry it.
  [[nodiscard]] std::optional<RelayStatus> take_status(Cycle cycle);
  /// The frame with the result of `take_status` was dropped.
  void restore_status() { ++status_repeat_count_; }

 private:
  void record_status(RadioId sender, Cycle cycle, const RelayStatus& status);
  /// Counts the consecutive hashes of this listener's relay that differ from the held backbone's.
  void compare_hash(RadioId sender, const DigestHeader& header);
  bool should_take_over(Cycle cycle);
  void plan_sweeps(Cycle cycle);
  /// A deputy has one turn. A relay has the first and the last.
  [[nodiscard]] int get_final_turn() const {
    return principal_ ? turn_ : context_.schedule.get_last_turn();
  }
  [[nodiscard]] bool is_own_turn(int turn) const { return turn == 0 || turn == get_final_turn(); }
  [[nodiscard]] DeputyList select_deputies() const;
  [[nodiscard]] bool reaches_all(VertexSet ranks, Cycle cycle) const;
  /// Returns how early the team's frame of `kind` must end, so that a recipient with the next slot
  /// has it when it builds its own.
  [[nodiscard]] std::int64_t get_end_gap_us(DigestKind kind) const;
  /// Returns the next open or extra slot that this relay wins.
  [[nodiscard]] std::optional<Slot> find_open_slot(Cycle cycle, IncidentTimeUs after_us) const;
  [[nodiscard]] bool wins_open_slot(const Slot& slot) const;

  const Context& context_;
  Backbone& backbone_;
  const SubjectTable& table_;
  const Neighborhood& neighborhood_;
  RelayElection& election_;

  SweepPlan plan_;
  SweepSize size_;
  std::optional<std::size_t> rank_;
  /// The ranks whose gather frames were received in this cycle.
  VertexSet gathered_ = 0;
  bool has_spread_input_ = false;
  DigestKind finished_sweep_ = DigestKind::contention;

  std::optional<RadioId> principal_;
  /// From 1 for the first deputy.
  int turn_ = 0;
  Cycle appointed_cycle_ = never;
  bool is_principal_retiring_ = false;
  int takeover_count_ = 0;
  Cycle takeover_cycle_ = never;
  int mismatch_count_ = 0;

  RelayStatus status_;
  int status_repeat_count_ = 0;
  Cycle status_cycle_ = never;
};

}  // namespace ridgeline::core
