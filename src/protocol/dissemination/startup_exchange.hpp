#pragma once

#include <vector>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/dissemination/contention_estimator.hpp"
#include "protocol/dissemination/load_control.hpp"

namespace ridgeline::core::gossip {

/// Keeps the `rebuild` promise. During its startup, a radio states in each digest how many subjects
/// it has seen live. While a neighbor's count is higher, it sends its missing set, and any neighbor
/// answers with anchors. This needs no decoded step and no neighbor's position.
class StartupExchange {
 public:
  StartupExchange(const GossipContext& context, const SubjectTable& table,
                  const ReportWindow& window, const SiteTable& sites, const LoadControl& load,
                  const ContentionEstimator& contention, AnchorExchange& anchors);

  void clear();
  /// Call when the subject's track may have changed.
  void record_track(RadioId subject) {
    if (!is_seen_[subject] && is_live(subject)) {
      record_first_track(subject);
    }
  }
  /// Call after the digest's reports are stored. `requester` is the sender's column.
  void record_received(const Digest& digest, ColumnMask requester, bool is_near);
  void record_sent(const Digest& digest);

  /// True from the first fix to about the `rebuild` deadline.
  [[nodiscard]] bool is_starting() const;
  /// Returns whether the first keyframes of a common boot can still be in flight.
  [[nodiscard]] bool is_in_first_round() const;
  /// True if the radio lacks so many anchors that only missing sets and the reconciler ask for
  /// them. Single requests would hold up the reports of all its neighbors.
  [[nodiscard]] bool is_far_behind() const {
    return static_cast<float>(context_.radio_count - seen_count_) > reference_radio_count &&
           is_starting();
  }
  [[nodiscard]] int get_unseen_count() const { return context_.radio_count - seen_count_; }
  void add_backlog(TimeCs time_cs, Backlog& backlog) const;
  /// Sets the count, and the whole missing set if at least half of its interval has passed.
  void fill_digest(Digest& digest) const;

 private:
  void record_first_track(RadioId subject);
  [[nodiscard]] bool is_live(RadioId subject) const;
  [[nodiscard]] bool is_comparing() const;
  [[nodiscard]] bool is_behind() const;
  /// Returns the elapsed share of the interval after which the missing set is due.
  [[nodiscard]] float get_wait_share(TimeCs time_cs) const;
  void answer_missing_set(const Digest& digest, ColumnMask requester, bool is_near);
  void update_target_count(const Digest& digest);

  const GossipContext& context_;
  const SubjectTable& table_;
  const ReportWindow& window_;
  const SiteTable& sites_;
  const LoadControl& load_;
  const ContentionEstimator& contention_;
  AnchorExchange& anchors_;
  /// Indexed by subject.
  std::vector<bool> is_seen_;
  int seen_count_ = 0;
  /// The highest recent count of a neighbor, and when one last exceeded `seen_count_`.
  int target_count_ = 0;
  TimeCs target_cs_ = long_ago_cs;
  int missing_begin_ = 0;
  TimeCs missing_since_cs_ = 0;
};

}  // namespace ridgeline::core::gossip
