#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/platform/prefetch.hpp"
#include "protocol/relay_graph.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// A claim changes the sweep plan this many cycles after it is made, when all relays have it.
inline constexpr Cycle claim_delay_cycles = 3;

/// The replicated list of relays and their links. Per radio, the newest claim wins. The list is
/// small, and is sent ahead of all reports, so it converges however congested the relays are.
class Backbone {
 public:
  explicit Backbone(const Context& context);

  /// Keeps the newer of `claim` and the held one, and queues it if the two differ.
  void merge_claim(const ClaimEntry& claim, Cycle cycle);
  /// Removes the relays from the component of `sender` that its complete list lacks.
  void retain_component(RadioId sender, std::span<const ClaimEntry> claims);

  /// Puts due claims into effect, and forgets old ones that the `near` relays are not linked to.
  void start_cycle(Cycle cycle, VertexSet near);

  [[nodiscard]] const ClaimEntry* find_claim(RadioId radio) const;
  /// Returns the graph of the newest claims.
  [[nodiscard]] const RelayGraph& get_graph() const;
  /// Returns the plan of the component of `member`, from the claims that are in effect.
  [[nodiscard]] SweepPlan make_plan(RadioId member, SweepWidth width = SweepWidth::usual) const;
  /// Returns the greatest width that the recent claims ask for: those in effect, or else all.
  [[nodiscard]] SweepWidth get_width(Cycle cycle, bool is_effective) const;
  /// Returns a hash of the claims in the component of `member`.
  [[nodiscard]] std::uint16_t get_hash(RadioId member) const;

  /// True if there are too many relays, or their links change too fast, for a common plan.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  /// True if there are too many relays for a common plan.
  [[nodiscard]] bool is_oversized() const;
  /// True while the radios gossip, so that no plan is in use.
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  /// True if the relays nearly fill the team capacity, so that only needed ones may stay.
  [[nodiscard]] bool is_crowded() const;
  /// True if no new claim has arrived in `cycle` or the one before.
  [[nodiscard]] bool is_quiet(Cycle cycle) const { return cycle - change_cycle_ > 1; }
  /// Returns the number of relays that have joined in about the last five cycles.
  [[nodiscard]] int count_recent_joins() const { return static_cast<int>(recent_joins_); }
  /// Returns the last cycle in which a new claim arrived.
  [[nodiscard]] Cycle get_change_cycle() const { return change_cycle_; }

  /// The next open frame carries the claims of the sender's whole component.
  void queue_component() { is_component_queued_ = true; }
  /// Queues the claims that have arrived since `cycle`. Returns false if there are none.
  bool queue_recent_claims(Cycle cycle);
  /// True if a queued claim has not been sent at all.
  [[nodiscard]] bool has_unsent_claims() const;
  [[nodiscard]] bool is_unsent(RadioId radio) const;
  /// Adds the queued claims to `digest`. `member` selects the component.
  void add_queued_claims(RadioId member, Cycle cycle, Digest& digest) const;
  void mark_sent(const Digest& digest);
  /// Decides whether the queued claims of another team's sweep frame go toward the root too.
  void route_claims(const Digest& digest, bool is_from_child);
  void prefetch_claims() const { prefetch_values(std::span(entries_)); }

 private:
  struct Entry {
    ClaimEntry newest;
    ClaimEntry effective;
    Cycle merged_cycle = 0;
    /// The last cycle in which the relay was linked to the near ones. Only a large roster sets it,
    /// where a short split must not erase the other component.
    Cycle linked_cycle = never;
    std::uint8_t queued_count = 0;
  };

  [[nodiscard]] RelayGraph make_graph(ClaimEntry Entry::*claim) const;
  /// Inserts an entry for the subject of `claim`, which may evict the oldest resignation. Returns
  /// null if the claim is an expired resignation, or if there is no room.
  Entry* insert_entry(const ClaimEntry& claim, Cycle cycle);
  void update_load();

  const Context& context_;
  /// In order of radio number. A resignation stays for a while, so that it overrides old copies.
  std::vector<Entry> entries_;
  mutable RelayGraph graph_;
  mutable bool is_graph_current_ = true;
  bool is_component_queued_ = false;
  Cycle change_cycle_ = never;
  /// New claims per cycle, smoothed.
  float claim_rate_ = 0;
  float recent_joins_ = 0;
  bool is_overloaded_ = false;
  bool is_suspended_ = false;
};

}  // namespace ridgeline::core
