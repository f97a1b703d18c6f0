#pragma once

#include <cstdint>
#include <vector>

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Takes a radio from its boot to a complete map. It first waits for new reports, then asks its
/// neighbors for the last known positions of the silent subjects, and finally shows those. A radio
/// that may have lost storage shows them only when its neighbors have had the chance to answer.
class CatchUp {
 public:
  explicit CatchUp(NodeState& state) : state_(state), evidence_(state.table.get_size()) {}

  /// The clock has been set or has stepped.
  void record_first_fix(LocalTimeUs now_us);
  void start_cycle(LocalTimeUs now_us);
  /// Call once per second while the clock has a time.
  void update_view(LocalTimeUs now_us);

  /// True if the radio's requests should ask for any newer track of the subject.
  [[nodiscard]] bool needs_last_known(RadioId subject) const;
  /// Returns the time after which a track answers this radio's query.
  [[nodiscard]] IncidentTimeS get_query_time_s(RadioId subject) const;
  /// False while the subject's track is from storage that may be old.
  [[nodiscard]] bool may_answer(RadioId subject) const;
  /// Returns the items that satisfy a neighbor's `need` of `cycle`, if the radio may answer.
  [[nodiscard]] ItemMask find_answer(const NeedEntry& need, Cycle cycle) const;
  /// Call for each sent or received request in `NodeState::digest`.
  void record_query(bool is_near);
  /// A new step or anchor of the subject has been merged.
  void record_news(RadioId subject, bool is_replied_anchor);
  /// A reply has had the same track as this radio holds.
  void record_match(RadioId subject) { evidence_[subject].is_updated = true; }

 private:
  /// The evidence that no neighbor holds a newer track of a subject.
  struct Evidence {
    /// Grows with each query that has brought nothing newer.
    std::uint8_t score = 0;
    /// The score of this cycle's queries, whose answers may be on their way.
    std::uint8_t pending_score = 0;
    /// Another radio has replaced or matched the stored track.
    bool is_updated = false;
  };

  void update_evidence();
  /// True if the evidence suffices to show a track after a possible storage loss.
  [[nodiscard]] bool may_show(RadioId subject) const;

  NodeState& state_;
  LocalTimeUs first_fix_us_ = 0;
  std::vector<Evidence> evidence_;
  /// The number of anchors that replies have brought in this cycle.
  int answer_count_ = 0;
  bool is_complete_ = false;
};

}  // namespace ridgeline::core
