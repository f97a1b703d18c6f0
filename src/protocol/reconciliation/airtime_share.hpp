#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// The unslotted frames that a radio sends of its own accord. Each class has its own
/// share of the channel, so that none starves another. Their rate bounds that of the replies.
enum class TrafficClass : std::uint8_t { announcement, notices, orders, tracks, query };
inline constexpr std::size_t traffic_class_count = 5;

/// Divides the share of each `TrafficClass` among the radios that contend for it. Collisions hide
/// most of their frames, so the rate of those is no measure of the load. But they hide all radios
/// alike, so the fraction of the heard radios that contend is. See journal/airtime-shares.md.
class AirtimeShare {
 public:
  explicit AirtimeShare(const Context& context) : context_(context) {}

  /// Call for each frame with a known sender.
  void record_sender(RadioId sender, std::optional<TrafficClass> traffic_class = std::nullopt);
  /// Call for each own frame with a class.
  void record_frame(TrafficClass traffic_class, std::int64_t airtime_us);
  /// Call once a second with the number of contenders for the extra frames of gossip.
  void record_contention(float count) { gossip_count_ = std::max(gossip_count_, count); }
  /// Call at least once a second. `restarted_share` is that of the neighbors which catch up
  /// together with this radio.
  void update_debts(LocalTimeUs now_us, float restarted_share);
  /// Forgives the debt that would delay the next frame by more than `wait_s`.
  void limit_wait(TrafficClass traffic_class, float wait_s);
  [[nodiscard]] bool has_airtime(TrafficClass traffic_class) const;
  /// True if gossip has recently had so many contenders that queries have half of their share.
  [[nodiscard]] bool is_congested() const;

 private:
  /// One of the radios that are heard, with the remaining times for which it counts as present and
  /// as a contender.
  struct Sample {
    RadioId sender = 0;
    std::uint8_t presence_s = 0;
    std::array<std::uint8_t, traffic_class_count> contention_s{};
  };
  struct Account {
    /// The airtime that is not yet repaid, and the share of the channel that repays it.
    float debt_s = 0;
    float share = 1;
  };

  using Counts = std::array<float, traffic_class_count>;

  /// Ages the samples, and returns the estimated number of other contenders for each class.
  Counts update_samples(LocalTimeUs elapsed_s);

  const Context& context_;
  std::array<Sample, 32> samples_{};
  std::array<Account, traffic_class_count> accounts_{};
  /// The decaying peak of `record_contention`.
  float gossip_count_ = 0;
  LocalTimeUs update_s_ = 0;
};

}  // namespace ridgeline::core
