#pragma once

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/dissemination/relay_table.hpp"

namespace ridgeline::core {

/// The facts about a radio that decide how well it suits the role of a relay.
struct RelayFitness {
  /// See `EnergyBudget::get_slack`.
  double energy_slack = 1;
  bool is_aboard = false;
};

/// A frame that is to be sent if the channel is idle.
struct Intent {
  FrameKind kind = FrameKind::direct;
  int turn = 0;
  /// Orders the radios that would send the same frame. It restarts after each carrier.
  int backoff_turns = 0;
  /// An undecoded carrier cancels the frame, because another radio has probably sent it.
  bool is_substitute = false;
  int reason = 0;
};

class RelaySelection {
 public:
  RelaySelection(const Context& context, const NeighborTable& neighbors, const RelayTable& relays)
      : context_(context), neighbors_(neighbors), relays_(relays) {}

  void start_cycle(Cycle cycle, const RelayFitness& fitness);
  void record_foreign_neighbor() { foreign_count_ = cycle_ - foreign_cycle_ > 4 ? 0 : foreign_count_ + cycle_ - foreign_cycle_; foreign_cycle_ = cycle_; }
  int foreign_count_ = 0;
  void record_received(RadioId sender, const FloodHeader& header);
  void record_sent(const FloodHeader& header);
  void cancel_intent(const Intent& intent);
  [[nodiscard]] std::optional<Intent> find_intent() const;
  [[nodiscard]] FloodHeader make_header(const Intent& intent) const;
  [[nodiscard]] int get_free_turn() const;

  [[nodiscard]] bool is_relay() const { return team_ == context_.get_own_id(); }
  /// Returns this radio if it is a relay, or the relay whose backup it is.
  [[nodiscard]] std::optional<RadioId> get_team() const { return team_; }

 private:
  [[nodiscard]] std::optional<RadioId> find_principal() const;
  [[nodiscard]] int count_subtree(RadioId relay) const;
  [[nodiscard]] const RelayEntry* select_parent(RadioId relay, TreeId tree) const;
  [[nodiscard]] int get_link_cost(const RelayEntry& parent) const;
  [[nodiscard]] bool is_redundant(const FloodHeader& header) const;
  [[nodiscard]] std::optional<Intent> find_sweep_intent() const;
  [[nodiscard]] std::optional<Intent> find_join_intent() const;
  [[nodiscard]] int get_gather_turn(const RelayEntry& own) const;
  [[nodiscard]] int get_spread_offset(const RelayEntry& sender, int count) const;
  [[nodiscard]] int get_turn(float share) const;

  const Context& context_;
  const NeighborTable& neighbors_;
  const RelayTable& relays_;
  RelayFitness fitness_;
  std::optional<RadioId> team_;
  Cycle cycle_ = 0;
  Cycle covered_cycle_ = never;
  Cycle foreign_cycle_ = never;
  Cycle attached_cycle_ = never;
  Cycle parent_cycle_ = never;
  Cycle inherited_cycle_ = never;
  float jitter_ = 0;
  int spread_count_ = 0;
  bool is_gather_cancelled_ = false;
  bool is_spread_cancelled_ = false;
  bool is_join_cancelled_ = false;
};

}  // namespace ridgeline::core
