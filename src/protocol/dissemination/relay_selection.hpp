#pragma once

#include "protocol/dissemination/report_queue.hpp"

namespace ridgeline::core {

/// Decides whether this radio is a relay. A listener offers itself in its uplink, a relay invites
/// the best offer, and after its lease a relay resigns once its neighbors can do without it.
class RelaySelection {
 public:
  RelaySelection(const Context& context, const SubjectTable& table, const NeighborTable& neighbors,
                 const ReportQueue& queue)
      : context_(context), table_(table), neighbors_(neighbors), queue_(queue) {}

  /// A radio without a competitor joins here. For `energy_slack`, see `EnergyBudget::get_slack`.
  void start_cycle(Cycle cycle, double energy_slack);
  /// Sets the role, the coverage and the offer. A radio that hears no relay becomes one here.
  void fill_uplink(FloodUplink& uplink);
  /// Sets the role, the invitee and the links, in the first frame of a cycle. `is_crowded` means
  /// that the relays nearby have too few slots each.
  void fill_header(bool is_crowded, FloodHeader& header) const;
  void record_sent(const FloodHeader& header);
  void record_received(const FloodHeader& header);

  [[nodiscard]] bool is_relay() const { return is_relay_; }
  /// True if the radio is a relay, or may be invited in this cycle.
  [[nodiscard]] bool needs_slots() const { return is_relay_ || offer_cycle_ == cycle_; }
  [[nodiscard]] bool has_sent_in_cycle() const { return frame_cycle_ == cycle_; }

 private:
  void start_lease();
  [[nodiscard]] bool is_strong(RadioId radio, float margin_db) const;
  /// True if the adjacent relays' links join them without this radio. With `min_margin_db`, only
  /// the relays with that margin count, and only strong links.
  [[nodiscard]] bool are_relays_connected(std::optional<float> min_margin_db) const;
  /// Returns what this radio would save as a relay, in units of a relay's cost.
  [[nodiscard]] float estimate_gain() const;
  [[nodiscard]] float estimate_bridge_gain() const;
  [[nodiscard]] float estimate_coverage_gain(Cycle since_cycle) const;
  [[nodiscard]] bool has_competitor() const;
  [[nodiscard]] bool is_redundant(bool is_crowded) const;
  [[nodiscard]] bool is_resignation_due(bool is_crowded) const;
  [[nodiscard]] std::optional<RadioId> select_invitee() const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  const ReportQueue& queue_;
  double energy_slack_ = 1;
  bool is_relay_ = false;
  Cycle cycle_ = 0;
  Cycle lease_cycle_ = never;
  /// The first cycle, or the last one that started with an adjacent relay.
  Cycle covered_cycle_ = never;
  Cycle offer_cycle_ = never;
  Cycle frame_cycle_ = never;
  Cycle links_cycle_ = never;
  RelayLinks sent_links_;
};

}  // namespace ridgeline::core
