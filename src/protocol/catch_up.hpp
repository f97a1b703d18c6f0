#pragma once

#include <cstdint>
#include <vector>

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Takes a radio from its boot to a complete map. It first waits for new reports, then queries its
/// neighbors for the last known positions of the silent subjects. Any storage may be old, so it
/// shows such a position only after each neighbor has answered that it holds no newer fix.
class CatchUp {
 public:
  explicit CatchUp(NodeState& state)
      : state_(state), queries_(state.table.get_size()), answers_(state.table.get_size()) {}

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  void start_cycle(LocalTimeUs now_us);
  /// Call once per second while the clock has a time.
  void update_view(LocalTimeUs now_us);

  /// True if the radio's requests should ask for any newer track of the subject.
  [[nodiscard]] bool needs_last_known(RadioId subject) const;
  /// Returns the items that satisfy a neighbor's `need` of `cycle`.
  [[nodiscard]] ItemMask find_answer(const NeedEntry& need, Cycle cycle) const;
  /// Call for each sent or received request in `NodeState::digest`.
  void record_query();
  /// The subject's track has been replaced or has advanced.
  void record_news(RadioId subject);
  /// A relay's need shows that it holds the subject's track of `time_s`.
  void record_offer(RadioId subject, IncidentTimeS time_s);
  /// Call for each received uplink that has an answer.
  void record_answer(RadioId sender, QueryAnswer answer) { answers_[sender] = {answer, 0}; }

 private:
  /// A number of cycles that saturates at `max_age`.
  using Age = std::uint8_t;
  static constexpr Age max_age = UINT8_MAX;

  /// The state of the query for one subject.
  struct Query {
    /// The fix that the other fields refer to.
    IncidentTimeS fix_time_s = no_time;
    /// The cycles since the first query at full power, or 0 before it.
    Age age = 0;
    /// For a shown position, the remaining cycles in which the radio asks for a newer one.
    std::uint8_t refresh_cycles = 0;
    /// Each neighbor has answered that it holds no newer fix.
    bool is_verified = false;
  };
  /// The last answer of one neighbor.
  struct HeardAnswer {
    QueryAnswer answer;
    Age age = max_age;
  };
  /// The last answers of all current neighbors.
  struct AnswerSummary {
    /// The union of the answers.
    QueryAnswer answer;
    /// The age of the oldest answer that is required.
    Age oldest_age = 0;
    bool has_strong_neighbor = false;
  };

  /// True if the radio holds a last known position of the subject that it does not show yet.
  [[nodiscard]] bool is_withheld(RadioId subject) const;
  [[nodiscard]] AnswerSummary summarize_answers() const;
  void update_queries();

  NodeState& state_;
  LocalTimeUs start_us_ = 0;
  /// Indexed by subject.
  std::vector<Query> queries_;
  /// Indexed by neighbor.
  std::vector<HeardAnswer> answers_;
  /// False only if no position is withheld or being refreshed.
  bool has_queries_ = true;
  bool is_complete_ = false;
};

}  // namespace ridgeline::core
