#pragma once

#include <vector>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

/// What waits to be sent or asked for. `DemandScanner` turns it into an urgency.
struct Backlog {
  /// The sum of each item's wait in seconds times its weight.
  float weighted_wait = 0;
  float max_anchor_wait_s = 0;
  float max_site_wait_s = 0;
  /// Of the own requests for steps.
  float max_request_wait_s = 0;
  float bit_count = 0;
  /// The held reports that a neighbor has asked for.
  float requested_count = 0;
  /// This radio's requests that are due.
  float own_request_count = 0;
  /// Each unit justifies an extra frame by itself.
  float due_share = 0;
};

/// Tracks which neighbors wait for which anchors.
class AnchorExchange {
 public:
  AnchorExchange(const GossipContext& context, const SubjectTable& table,
                 const ReportWindow& window, const SiteTable& sites);

  void clear();
  int urgent_count = 0;
  /// `columns` lack the subject's anchor, which starts to gain urgency at `due_cs`, or is due at
  /// once from then on if `is_urgent`.
  void add_demand(RadioId subject, ColumnMask columns, TimeCs due_cs, bool is_urgent);
  void restrict_demand(RadioId subject, ColumnMask remaining) {
    if (has_demand()) {
      demands_[subject].columns &= remaining;
    }
  }
  /// The reconciler has merged the subject's track. If that is three rounds old, no step will
  /// reveal it to the next sites, and an anchor costs a fifth of the comparisons that would.
  void forward_silent_track(RadioId subject);
  /// Another radio has sent the subject's anchor, to all but `unreached`.
  void record_overheard(RadioId subject, ColumnMask unreached, bool is_new);

  [[nodiscard]] bool has_demand() const { return !subjects_.empty(); }
  /// True if the subject's anchor has just arrived, so that the next sites probably lack it too.
  [[nodiscard]] bool is_fresh(RadioId subject) const {
    constexpr float fresh_anchor_s = 20;
    const TimeCs expired_cs = context_.now_cs - to_centiseconds(fresh_anchor_s);
    return latest_arrival_cs_ > expired_cs && arrivals_cs_[subject] > expired_cs;
  }
  /// Drops the served demands, and adds the others as of `time_cs`.
  void add_backlog(TimeCs time_cs, Backlog& backlog);
  /// The reconciler compares no tracks during a backlog, so digests then repeat the silent ones.
  void record_backlog() { backlog_cs_ = context_.now_cs; }
  /// Lists the track of one random silent subject, if there has been a recent backlog.
  void list_silent_anchor(Digest& digest) const;
  /// Lists the anchors in demand in cyclic order, from the one with the longest wait.
  void list_anchors(Digest& digest);

 private:
  struct Demand {
    ColumnMask columns = 0;
    TimeCs due_cs = 0;
    bool is_urgent = false;
    bool is_listed = false;
  };

  /// Returns false if `digest` has no room. Skips a track that its format cannot state.
  bool append_anchor(RadioId subject, Digest& digest) const;

  const GossipContext& context_;
  const SubjectTable& table_;
  const ReportWindow& window_;
  const SiteTable& sites_;
  /// Both are indexed by subject.
  std::vector<Demand> demands_;
  std::vector<TimeCs> arrivals_cs_;
  /// No element of `arrivals_cs_` is later.
  TimeCs latest_arrival_cs_ = long_ago_cs;
  /// Those with `is_listed`. It never grows beyond its initial capacity.
  std::vector<RadioId> subjects_;
  TimeCs backlog_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
