#pragma once

#include <optional>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"

namespace ridgeline::core {

/// Collects the evidence that a restarted radio needs before it shows a last known position. A
/// *witness* is a neighbor that is asked for newer tracks, and must also say that it has none.
class WitnessTable {
 public:
  WitnessTable(const Schedule& schedule, const NeighborTable& neighbors);

  /// Selects the witnesses. Until the first call there are none, and nothing is confirmed. With
  /// `is_release_near`, a new witness delays positions only if no other has answered.
  void start_cycle(Cycle cycle, bool is_release_near);
  /// Replaces `start_cycle` for a radio that needs no witnesses, and asks only for offers.
  void select_offerer(Cycle cycle);
  /// After the release, offerers are selected once per `interval_cycles` on average, and up to
  /// `burst_count` ahead of that rate. Call once per cycle.
  void update_offer_rate(int interval_cycles, int burst_count);
  /// True if no offerer has been selected ahead of that rate.
  [[nodiscard]] bool is_within_offer_rate() const { return offer_backlog_ <= 0; }
  /// Call for each uplink, before `NeighborTable` has it. A neighbor that returns is asked again.
  void record_uplink(RadioId sender, Cycle cycle);
  /// The answers so far have served. Radios that have left then make room for new witnesses.
  void mark_released() { is_released_ = true; }
  /// Asks the witnesses again. Their complete answers stay valid.
  void repeat_queries();
  /// Discards all answers.
  void restart_queries();
  /// The neighbor may hold newer tracks than it has answered with.
  void record_offer(RadioId neighbor);
  /// Records an offer of the weakest neighbor with a good link, or else of the strongest. Nearer
  /// ones have mostly missed the same frames, and correct the query if they overhear it.
  void record_distant_offer();
  void clear_offer(RadioId neighbor) { entries_[neighbor].has_offer = false; }
  void clear_offers();
  void record_query(RadioId witness);
  /// A neighbor's query has omitted `subject`, so it holds a report that was made since its boot.
  void record_live_subject(RadioId subject) { entries_[subject].is_live_at_neighbor = true; }
  /// The witness has sent each newer track that it holds of the subjects in `range`.
  void record_answer(RadioId witness, SubjectRange range);

  [[nodiscard]] bool is_active() const { return witnesses_.has_value(); }
  [[nodiscard]] bool is_released() const { return is_released_; }
  /// Returns the witness that is to be asked next.
  [[nodiscard]] std::optional<RadioId> find_due_witness() const;
  /// True if an overheard query is no answer for `subject`, and a neighbor is still to be asked.
  [[nodiscard]] bool is_answer_pending(RadioId subject) const {
    return entries_[subject].is_live_at_neighbor && find_due_witness();
  }
  /// Returns the first subject that the witness has yet to answer for.
  [[nodiscard]] RadioId get_cursor(RadioId witness) const { return entries_[witness].cursor; }
  /// Returns the number of queries since the witness's last answer.
  [[nodiscard]] int get_query_count(RadioId witness) const { return entries_[witness].query_count; }
  /// All witnesses have answered for the subjects below the returned one.
  [[nodiscard]] RadioId get_confirmed_end() const;

 private:
  using WitnessList = InlineList<RadioId, 4>;
  struct Entry {
    RadioId cursor = 0;
    /// The number of queries since its last answer.
    std::uint8_t query_count = 0;
    /// It has answered for all subjects at least once.
    bool is_complete : 1 = false;
    bool is_required : 1 = false;
    bool has_offer : 1 = false;
    /// It may have lost positions too, so other witnesses are preferred.
    bool has_restarted : 1 = false;
    /// See `record_live_subject`. It refers to the radio as a subject.
    bool is_live_at_neighbor : 1 = false;
  };

  [[nodiscard]] bool is_heard(RadioId radio, int round_count) const;
  /// Returns the strongest neighbor that satisfies `predicate`.
  template <typename Predicate>
  [[nodiscard]] std::optional<RadioId> find_strongest_neighbor(Predicate predicate) const;
  [[nodiscard]] bool is_responsive(RadioId radio) const;

  const NeighborTable& neighbors_;
  int shard_count_;
  Cycle cycle_ = 0;
  std::vector<Entry> entries_;
  std::optional<WitnessList> witnesses_;
  /// Some entry is complete.
  bool has_answer_ = false;
  bool is_released_ = false;
  /// The strongest neighbor with an offer. It is asked too, but delays no position.
  std::optional<RadioId> offerer_;
  /// A leaky bucket: the number of selected offerers that the mean rate has yet to cover.
  float offer_backlog_ = 0;
  int offer_burst_count_ = 0;
};

}  // namespace ridgeline::core
