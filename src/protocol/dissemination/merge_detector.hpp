#pragma once

#include <optional>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

/// Detects the end of a long partition in a roster that allows batches. Single requests for
/// hundreds of anchors would saturate the channel for minutes; see journal/large-merges.md.
///
/// Two large parts schedule a *keyframe round*: from an agreed index on, each radio's next report is
/// a keyframe, and all earlier reports are dropped, as in a cold start. A small part *rejoins*: only
/// its own radios do that, and they request the other tracks with missing sets.
class MergeDetector {
 public:
  MergeDetector(const GossipContext& context, const ReportWindow& window, const SiteTable& sites)
      : context_(context), window_(window), sites_(sites) {}

  void clear();
  /// Call once a second. Returns the first index to keep, if the earlier reports are to be dropped
  /// now.
  std::optional<ReportIndex> detect_merge();
  void fill_digest(Digest& digest) const;
  void record_received(const Digest& digest);

  /// True if a keyframe round is scheduled, but has not started.
  [[nodiscard]] bool is_round_pending() const { return is_round_pending_; }
  /// True for a few minutes after a merge without a keyframe round.
  [[nodiscard]] bool is_rejoining() const { return context_.now_cs < rejoin_end_cs_; }
  /// True if the own report `index` is the first one after a merge.
  [[nodiscard]] bool requires_keyframe(ReportIndex index) const {
    return keyframe_index_ && index >= *keyframe_index_ &&
           index - context_.radio_count < *keyframe_index_;
  }

 private:
  /// True if a recent report of `subject` has arrived, after several that no neighbor has offered.
  [[nodiscard]] bool has_resumed(RadioId subject) const;
  /// True if the track of `subject` lacks at most two reports.
  [[nodiscard]] bool is_current(RadioId subject) const;
  /// True if the nearby subjects are mostly in this radio's part, so that one answer serves all.
  [[nodiscard]] bool is_part_together() const;
  [[nodiscard]] ReportIndex get_tick_size() const;
  void schedule_round(ReportIndex start_tick);

  const GossipContext& context_;
  const ReportWindow& window_;
  const SiteTable& sites_;
  /// The first index of the last keyframe round, divided by the tick size.
  std::optional<ReportIndex> start_tick_;
  /// The first index from which this radio sends its keyframe.
  std::optional<ReportIndex> keyframe_index_;
  bool is_round_pending_ = false;
  TimeCs rejoin_end_cs_ = long_ago_cs;
  /// The last times at which the radio was in no part, and in no large part.
  TimeCs alone_cs_ = 0;
  TimeCs small_part_cs_ = 0;
  /// The last time at which few subjects had ended a silence.
  TimeCs quiet_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
