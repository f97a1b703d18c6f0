#pragma once

#include "protocol/dissemination/report_window.hpp"

namespace ridgeline::core::gossip {

/// Detects that a radio lacks several rounds of hundreds of subjects whose reports its neighbors
/// offer, as after a merge. Single requests for those would saturate the channel, so the radio
/// *catches up*: it leaves those subjects to the `TrackFetcher`.
class GapMonitor {
 public:
  GapMonitor(const GossipContext& context, const ReportWindow& window)
      : context_(context), window_(window) {}

  void clear() { is_catching_up_ = false; }
  /// Call once a second.
  void update_state();

  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  /// True if the subject's reports are not to be requested.
  [[nodiscard]] bool is_fetched(RadioId subject) const {
    return is_catching_up_ && get_gap_end(subject) < window_.get_end();
  }
  int gap_count = 0;

 private:
  /// Returns the first report of `subject` that is too far ahead of its track.
  [[nodiscard]] ReportIndex get_gap_end(RadioId subject) const;
  [[nodiscard]] bool has_gap(RadioId subject) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  bool is_catching_up_ = false;
};

}  // namespace ridgeline::core::gossip
