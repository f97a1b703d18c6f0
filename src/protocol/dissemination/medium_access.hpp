#pragma once

#include <optional>

#include "protocol/dissemination/contention_estimator.hpp"
#include "protocol/dissemination/load_control.hpp"
#include "protocol/dissemination/site_table.hpp"

namespace ridgeline::core::gossip {

/// Decides in which long slots a radio with urgent demand contends, and when its frame starts.
class MediumAccess {
 public:
  MediumAccess(const GossipContext& context, const SiteTable& sites, const LoadControl& load,
               const ContentionEstimator& contention)
      : context_(context), sites_(sites), load_(load), contention_(contention) {}

  /// Call once a second.
  void decay_activity();
  void record_extra_frame() { activity_ += 1; }
  /// True if the radio has recently sent extra frames.
  [[nodiscard]] bool is_active() const { return activity_ > 0.5F; }

  /// Returns whether a radio with urgent demand contends now. If not, it draws again after
  /// `interval_us`. This bounds the total rate of many contenders, and divides it by `weight`.
  [[nodiscard]] bool draw_attempt(float weight, std::int64_t interval_us);
  /// Returns whether the attempt goes ahead in its slot. Frames since the draw can have lowered the
  /// `weight`.
  [[nodiscard]] bool confirm_attempt(float weight) const;
  /// Returns the next slot to contend in, after `time_us`.
  [[nodiscard]] Slot draw_slot(IncidentTimeUs time_us) const;
  /// Returns `slot` with a random backoff. That comes before the frame is built and limits its
  /// size, so that full frames start at different times too.
  [[nodiscard]] Slot draw_backoff(Slot slot) const;
  /// Extends `slot` over the following slots that no neighbor owns. Few of the receivers
  /// hear those, and a longer frame spends less on framing and naming.
  [[nodiscard]] Slot extend_slot(Slot slot) const;
  /// Delays a frame with `body_bytes` toward the slot's end. So all frames of a slot
  /// overlap, and carrier sense lets the longest one win.
  [[nodiscard]] Slot align_frame(Slot slot, std::size_t body_bytes) const;

 private:
  /// A radio that often wins extra frames is usually the only one that can send them, such as a
  /// bridge over a ridge. At the common access rate, its backlog would grow on an idle channel.
  [[nodiscard]] float get_access_gain() const {
    return 1 + activity_ * (1 - load_.get_busy_share());
  }
  /// True if a frame of this radio would reach some receivers of the long slot's owner.
  [[nodiscard]] bool may_jam_owner(Period period) const;
  /// Returns the mean number of periods between the attempts of a sole contender.
  [[nodiscard]] float get_min_wait_count() const;
  /// Returns the part of that wait that follows the draw of an attempt.
  [[nodiscard]] float get_slot_wait_count() const;
  /// Returns the attempts per slot that carrier sense can resolve.
  [[nodiscard]] float get_max_attempt_count() const;
  /// Returns the time for which a frame that has begun goes unnoticed.
  [[nodiscard]] std::int64_t get_sense_us() const;
  [[nodiscard]] std::int64_t get_max_backoff_us() const;

  const GossipContext& context_;
  const SiteTable& sites_;
  const LoadControl& load_;
  const ContentionEstimator& contention_;
  /// A decaying count of the own extra frames.
  float activity_ = 0;
  /// Of the last call of `draw_attempt`.
  float drawn_weight_ = 1;
};

}  // namespace ridgeline::core::gossip
