#pragma once

#include <optional>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"
#include "protocol/platform/task.hpp"

namespace ridgeline::core::gossip {

/// Where a radio that rejoins gets its tracks.
enum class Supply : std::uint8_t {
  /// It is not rejoining.
  none,
  /// From a nearby radio at low power, by the `TrackFetcher`.
  near,
  /// By the missing sets of the `AnchorRequester`, whose answers serve the whole crew.
  remote
};

/// Detects the end of a long partition or pause, in a roster that allows batches. Single requests
/// for hundreds of anchors would saturate the channel for minutes; see journal/large-merges.md.
///
/// Two large parts schedule a *keyframe round*: from an agreed index on, each radio's next report
/// is a keyframe, and all earlier reports are dropped, as in a cold start. A radio of a small part
/// *rejoins*: it does so alone, and fetches the other tracks.
class MergeDetector {
 public:
  MergeDetector(const GossipContext& context, const ReportWindow& window, const SiteTable& sites)
      : context_(context), window_(window), sites_(sites) {}

  void clear();
  /// Call once a second. Returns the first index to keep, if the earlier reports are to be dropped
  /// now.
  Task<std::optional<ReportIndex>> detect_merge(Slicer& slicer);
  void fill_digest(Digest& digest) const;
  void record_received(const Digest& digest);

  /// True if a keyframe round is scheduled, but has not started.
  [[nodiscard]] bool is_round_pending() const { return is_round_pending_; }
  [[nodiscard]] Supply get_supply() const { return supply_; }
  /// True if the own report `index` is the first one after a merge.
  [[nodiscard]] bool requires_keyframe(ReportIndex index) const {
    return keyframe_index_ && index >= *keyframe_index_ &&
           index - context_.radio_count < *keyframe_index_;
  }

 private:
  struct SubjectCounts {
    int current_count = 0;
    /// Neighbors offer a recent report, which is rounds ahead of the track.
    int gap_count = 0;
    /// Such a report has arrived, and the neighbors have lacked the earlier ones too.
    int resumed_count = 0;
  };

  /// True if the track of `subject` lacks at most two reports.
  [[nodiscard]] bool is_current(RadioId subject) const;
  /// Returns `counts` plus those of the subjects from `begin` up to `end`.
  [[nodiscard]] SubjectCounts count_subjects(int begin, int end, SubjectCounts counts) const;
  [[nodiscard]] float count_rounds(TimeCs since_cs) const;
  Task<Supply> select_supply(Slicer& slicer) const;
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
  Supply supply_ = Supply::none;
  /// The last times at which the radio's part was small, and at which few subjects had a gap.
  TimeCs small_part_cs_ = 0;
  TimeCs quiet_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
