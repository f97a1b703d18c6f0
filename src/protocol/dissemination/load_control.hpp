#pragma once

#include "protocol/dissemination/gossip_context.hpp"
#include "protocol/state/subject_table.hpp"

namespace ridgeline::core::gossip {

/// Measures the load, and derives two continuous responses from it: a price for frames that rises
/// with the channel's busy share, and a slack that limits the bits in flight.
///
/// The bits in flight are the rate of all codewords times their latency. The rate is predicted from
/// the number of drivers, which the slack does not change, so only the latency closes a loop.
class LoadControl {
 public:
  explicit LoadControl(const GossipContext& context);

  /// Call once a second.
  void update_means();
  /// Assumes the latency that a keyframe of each radio causes.
  void expect_keyframes();
  /// Counts the moving vehicles among the subjects that have reported since `min_time_s`.
  void update_driver_share(const SubjectTable& table, IncidentTimeS min_time_s);
  /// A frame with a digest and this body was sent or received.
  void record_digest(std::size_t body_bytes);
  /// A subject's newest report has arrived from `distance_m` away.
  void record_report(ReportIndex index, float distance_m);

  /// Returns the share of the long slots' time in which this radio receives a digest. It stays
  /// below about 0.4, because a saturated channel loses most frames to collisions.
  [[nodiscard]] float get_busy_share() const { return busy_share_; }
  /// Returns 1.1 at a busy share of 0.1, 2 at 0.3 and 10 at 0.5.
  /// Rises from 0 to 1 with the latency of reports, in a roster that allows batches.
  [[nodiscard]] float get_backlog_share() const;
  /// True while reports arrive so late that batches are draining a backlog.
  [[nodiscard]] bool is_draining() const;
  [[nodiscard]] float get_latency_s() const { return latency_s_; }
  [[nodiscard]] float get_price() const { return price_; }
  /// Returns the mean distance of the subjects as a multiple of the reference, and at least 1.
  [[nodiscard]] float get_path_factor() const;
  /// Returns the factor on the urgency of reports. It exceeds 1 while the latency is near one that
  /// a limit on the median radius allows.
  [[nodiscard]] float get_latency_factor() const { return latency_factor_; }
  /// Returns the target of `ReportPolicy` for this radio's reports.
  [[nodiscard]] float get_slack_level(bool is_aboard) const;

 private:
  const GossipContext& context_;
  std::int64_t digest_airtime_us_ = 0;
  float busy_share_ = 0;
  float price_ = 1;
  float latency_factor_ = 1;
  float latency_s_ = 0;
  float distance_sum_m_ = 0;
  float driver_share_ = 0;
  float sample_count_ = 0;
};

}  // namespace ridgeline::core::gossip
