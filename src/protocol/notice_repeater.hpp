#pragma once

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Selects the emergency notices for the frames of the relay phase.
class NoticeRepeater {
 public:
  explicit NoticeRepeater(NodeState& state) : state_(state) {}

  /// Appends notices to `NodeState::digest`. Returns true if one of them is queued or urgent.
  bool add_notices(Cycle cycle, bool is_main_frame);

 private:
  [[nodiscard]] bool needs_repetition(RadioId subject, IncidentTimeS age_s, Cycle cycle) const;

  NodeState& state_;
  int next_notice_subject_ = 0;
};

}  // namespace ridgeline::core
