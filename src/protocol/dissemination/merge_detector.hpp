#pragma once

#include <optional>

#include "protocol/dissemination/report_window.hpp"

namespace ridgeline::core::gossip {

/// Schedules a *keyframe round* when two large parts of a large roster meet after a long partition.
/// From an agreed index on, each radio's next report is a keyframe, and all earlier reports are
/// dropped, as in a cold start. Hundreds of anchors per radio would take several times as long,
/// since parity cannot carry them. See journal/large-merges.md.
class MergeDetector {
 public:
  MergeDetector(const GossipContext& context, const ReportWindow& window)
      : context_(context), window_(window) {}

  void clear();
  /// Call once a second.
  void detect_merge();
  /// Announces the keyframe round, from when it is scheduled until half of it has passed.
  void fill_digest(Digest& digest) const;
  void record_received(const Digest& digest);

  /// True if a keyframe round is scheduled, but has not started.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  /// Returns the first index of the keyframe round, once, when the window has reached it.
  std::optional<ReportIndex> take_start_index();
  /// True if the own report `index` is the first one in the keyframe round.
  [[nodiscard]] bool requires_keyframe(ReportIndex index) const {
    return keyframe_index_ && index >= *keyframe_index_ &&
           index - context_.radio_count < *keyframe_index_;
  }
  /// True while a radio of a small part lacks hundreds of tracks, which the `TrackFetcher` supplies.
  [[nodiscard]] bool has_rejoined() const { return has_rejoined_; }
  int gap_count = 0;

 private:
  /// True if a neighbor has offered a recent report of `subject` that is far ahead of its track.
  [[nodiscard]] bool has_gap(ReportIndex index) const;
  [[nodiscard]] int get_tick_size() const;
  void schedule_round(ReportIndex start_index);

  const GossipContext& context_;
  const ReportWindow& window_;
  std::optional<ReportIndex> start_index_;
  /// `start_index_`, or the window's end when this radio learned of it, if that is later.
  std::optional<ReportIndex> keyframe_index_;
  bool is_pending_ = false;
  bool has_rejoined_ = false;
  std::optional<ReportIndex> rejoin_index_;
  /// The last times at which few subjects were current, and at which few had a gap.
  TimeCs isolated_cs_ = 0;
  TimeCs gapless_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
