#pragma once

#include <cstdint>

#include "protocol/state/notice.hpp"
#include "protocol/tracking/track.hpp"

/// The units in which radios exchange the replicated state.
namespace ridgeline::core {

/// Radios keep, and may send, each subject's steps of this many rounds.
inline constexpr int log_depth = 4;
/// Radios request the steps of this many rounds, and otherwise an anchor.
inline constexpr int request_depth = 3;

struct StepEntry {
  RadioId subject = 0;
  /// The report's cycle is this many before the frame's.
  std::uint16_t cycle_age = 0;
  Step step;
  friend bool operator==(const StepEntry&, const StepEntry&) = default;
};

struct AnchorEntry {
  RadioId subject = 0;
  Track track;
  friend bool operator==(const AnchorEntry&, const AnchorEntry&) = default;
};

struct NoticeEntry {
  RadioId subject = 0;
  Notice notice;
  friend bool operator==(const NoticeEntry&, const NoticeEntry&) = default;
};

enum class NeedKind : std::uint8_t {
  /// Lacks the steps in `NeedEntry::step_mask`.
  steps,
  /// Holds no track that recent steps can be applied to, and asks for a recent one.
  anchor,
  /// Holds nothing recent, and asks for any track newer than `NeedEntry::held_time_s`.
  last_known
};

struct NeedEntry {
  RadioId subject = 0;
  NeedKind kind = NeedKind::steps;
  /// Bit `k` is the step `k` rounds before the last cycle of the subject's shard.
  std::uint8_t step_mask = 0;
  IncidentTimeS held_time_s = no_time;
  friend bool operator==(const NeedEntry&, const NeedEntry&) = default;
};

}  // namespace ridgeline::core
