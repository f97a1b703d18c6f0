#pragma once

#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

/// Returns a contender's share of the attempts, relative to one of the lowest priority.
constexpr float get_access_weight(Priority priority) {
  return static_cast<float>(1U << (2U * priority) >> 2U);
}

/// Returns the priority whose weight is nearest to `access_weight`, which is at least 1.
constexpr Priority find_priority(float access_weight) {
  constexpr float rounding_factor = 2.3;
  Priority priority = 1;
  while (priority < max_priority && access_weight > rounding_factor * get_access_weight(priority)) {
    ++priority;
  }
  return priority;
}

/// Estimates how many radios contend with this one for extra frames. Collisions hide those frames,
/// so it samples the owners' frames, which state whether their sender was waiting to send one.
class ContentionEstimator {
 public:
  ContentionEstimator(const GossipContext& context, const SiteTable& sites)
      : context_(context), sites_(sites) {}

  /// Call once a second.
  void decay_counts();
  /// A neighbor's frame with report `index` has arrived; see `Digest::priority`.
  void record_owner_frame(ReportIndex index, Priority priority);

  /// Returns the share of the neighbors' frames in long slots that arrive.
  [[nodiscard]] float get_reception_share() const;
  /// Counts each contender with its `get_access_weight`. Includes the radios beyond the neighbors,
  /// as far as they destroy the owners' frames.
  [[nodiscard]] float get_contender_count() const;

 private:
  const GossipContext& context_;
  const SiteTable& sites_;
  /// Decaying counts of the frames from long slots, which alone can have a digest.
  float frame_count_ = 0;
  float contending_count_ = 0;
};

}  // namespace ridgeline::core::gossip
