#pragma once

#include "protocol/backbone.hpp"
#include "protocol/neighborhood.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// The weight of a cycle in which the heard relays are certainly in different components.
inline constexpr int split_weight = 3;

/// Collects the evidence for a gap: two heard relays that have no path, or only a weak one,
/// between them. A radio that hears both can close the gap by becoming a relay.
class GapEvidence {
 public:
  GapEvidence(const Context& context, const Backbone& backbone, const SubjectTable& table,
              const Neighborhood& neighborhood);

  /// Adds the weight of `cycle` to the score, or halves the score if that weight is 0.
  void update_score(Cycle cycle, bool is_catching_up);
  [[nodiscard]] int get_score() const { return score_; }
  void clear_score() { score_ = 0; }

  /// A relay has heard nothing of a subject whose reports reach this radio.
  void record_deficit();
  /// A relay's spread frame lacks many steps that this radio has from another.
  void record_lapse() { has_lapse_ = true; }
  void clear_deficits_and_lapses();

  /// Returns how strongly `cycle` suggests a gap, from 0 to `split_weight`.
  [[nodiscard]] int weigh_gap(Cycle cycle, bool is_catching_up) const;
  /// True if this radio could replace a weak link, before that breaks.
  [[nodiscard]] bool has_weak_gap() const;
  /// Returns the best margin of a relay across a gap from the strongest one, or 0 without any.
  [[nodiscard]] int get_bridge_margin_db() const;
  /// True if a relay is heard in uplinks only, and its claim is overdue.
  [[nodiscard]] bool has_unlinked_relay(Cycle cycle) const;
  /// True if this radio hears several relays, and one of them reports that it hears none.
  [[nodiscard]] bool hears_isolated_relay() const;
  /// True if the relays keep missing reports that this radio hears.
  [[nodiscard]] bool has_unrelayed_neighbors(Cycle cycle, bool is_catching_up) const;

 private:
  /// True if recent deficits or lapses show that reports do not pass between the heard relays.
  [[nodiscard]] bool has_delivery_gap(bool is_catching_up) const;
  /// Returns the vertices within `RosterConstants::max_strong_path_hops` of `vertex`.
  [[nodiscard]] VertexSet find_strongly_linked(VertexSet vertex) const;
  /// Returns the weight of a cycle in which the heard relays are in different components.
  [[nodiscard]] int weigh_split(Cycle cycle, bool is_quiet) const;

  const Context& context_;
  const Backbone& backbone_;
  const SubjectTable& table_;
  const Neighborhood& neighborhood_;
  int score_ = 0;
  /// The last cycle in which the hash of the strongest relay was that of the held backbone.
  Cycle matched_cycle_ = never;
  /// The number of cycles for which the last deficit still counts.
  int deficit_cycles_ = 0;
  bool has_lapse_ = false;
  /// The smoothed share of cycles with a lapse.
  float lapse_share_ = 0;
};

}  // namespace ridgeline::core
