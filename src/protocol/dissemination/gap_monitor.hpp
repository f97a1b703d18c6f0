#pragma once

#include "protocol/dissemination/report_window.hpp"

namespace ridgeline::core::gossip {

/// Detects a merge in a large roster: neighbors offer reports of many subjects whose tracks are
/// rounds behind here. Requests for all those rounds would saturate the channel. So the subjects
/// send keyframes, and the radio neither requests nor serves the reports from before the merge.
class GapMonitor {
 public:
  GapMonitor(const GossipContext& context, const ReportWindow& window)
      : context_(context), window_(window) {}

  void clear() { is_merging_ = is_catching_up_ = false; merge_cs_ = long_ago_cs; cutoff_index_ = 0; keyframe_index_ = -1000000; }
  /// Call once a second.
  void update_state();

  /// True while keyframes are expected, so that anchors are not to be requested.
  [[nodiscard]] bool is_merging() const { return is_merging_; }
  /// True if the report is from before the last merge.
  [[nodiscard]] bool is_obsolete(ReportIndex index) const { return index < cutoff_index_; }
  /// True if the own report `index` is the first after a merge with many radios.
  [[nodiscard]] bool requires_keyframe(ReportIndex index) const {
    return index >= keyframe_index_ && index - context_.radio_count < keyframe_index_;
  }
  /// True if no keyframes will close the gaps, which the `TrackFetcher` is then to close.
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  int gap_count = 0;

 private:
  [[nodiscard]] bool has_gap(RadioId subject) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  bool is_merging_ = false;
  bool is_catching_up_ = false;
  TimeCs merge_cs_ = long_ago_cs;
  ReportIndex cutoff_index_ = 0;
  ReportIndex keyframe_index_ = -1'000'000;
};

}  // namespace ridgeline::core::gossip
