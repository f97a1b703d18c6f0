#pragma once

#include "protocol/dissemination/gossip_context.hpp"

namespace ridgeline::core::gossip {

/// Measures the load, and derives two continuous responses from it: a price for frames that rises
/// with the channel's busy share, and a slack that rises with the latency and the size of reports.
class LoadControl {
 public:
  explicit LoadControl(const GossipContext& context) : context_(context) {}

  /// Call once a second.
  void update_means();
  /// A frame with a digest and this body was sent or received.
  void record_digest(std::size_t body_bytes);
  /// A subject's newest report, of `width_bits`, has arrived from `distance_m` away.
  void record_report(ReportIndex index, int width_bits, float distance_m);

  /// Returns the share of the long slots' time in which this radio receives a digest. It stays
  /// below about 0.4, because a saturated channel loses most frames to collisions.
  [[nodiscard]] float get_busy_share() const { return busy_share_; }
  /// Returns 1.1 at a busy share of 0.1, 2 at 0.3 and 10 at 0.5.
  [[nodiscard]] float get_price() const { return price_; }
  /// Returns the mean distance of the subjects as a multiple of the reference, and at least 1.
  [[nodiscard]] float get_path_factor() const;
  /// Returns an even slack level for this radio's reports.
  [[nodiscard]] std::uint8_t get_slack_level(bool is_aboard) const;

 private:
  /// Returns the mean of a decaying sum, which starts from 0.
  [[nodiscard]] float get_mean(float sum) const;
  /// Returns the least slack aboard, which rises with the bits per second of all codewords.
  [[nodiscard]] float get_stream_slack_m() const;

  const GossipContext& context_;
  std::int64_t digest_airtime_us_ = 0;
  float busy_share_ = 0;
  float price_ = 1;
  float latency_sum_s_ = 0;
  float distance_sum_m_ = 0;
  float width_sum_bits_ = 0;
  float sample_count_ = 0;
};

}  // namespace ridgeline::core::gossip
