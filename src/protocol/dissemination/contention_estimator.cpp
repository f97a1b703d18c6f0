#include "protocol/dissemination/contention_estimator.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr float filter_round_count = 1.0F / 3;
/// A radio that receives nothing is probably jammed, so it assumes that most neighbors contend.
constexpr float prior_frame_count = 0.3;
constexpr float prior_contending_count = 0.2;
constexpr float min_reception_share = 0.2;
/// The radios of a small roster send eagerly, and all may interfere although each hears only a few.
/// They then assume this many neighbors. Fewer radios than the next constant rarely saturate the
/// channel, and those of a roster near the last one are no longer eager.
constexpr float assumed_neighbor_count = 115;
constexpr float saturating_radio_count = 50;
constexpr float max_eager_radio_count = 300;

}  // namespace

void ContentionEstimator::decay_counts() {
  const float decay =
      1 - 1 / std::max(1.0F, filter_round_count * static_cast<float>(context_.round_s));
  frame_count_ *= decay;
  contending_count_ *= decay;
}

void ContentionEstimator::record_owner_frame(ReportIndex index, Priority priority) {
  if (context_.layout.has_long_slot(index)) {
    frame_count_ += 1;
    contending_count_ += get_access_weight(priority);
  }
}

float ContentionEstimator::get_reception_share() const {
  const auto neighbor_count = static_cast<float>(sites_.get_neighbor_count());
  const float expected_count =
      neighbor_count * filter_round_count / static_cast<float>(context_.layout.get_group_size());
  return std::clamp((frame_count_ + prior_frame_count) / (expected_count + prior_frame_count),
                    min_reception_share, 1.0F);
}

float ContentionEstimator::get_contender_count() const {
  const float radio_count = context_.active_scale * reference_radio_count;
  const float saturation = radio_count / saturating_radio_count;
  const float eagerness =
      (max_eager_radio_count - radio_count) / (max_eager_radio_count - saturating_radio_count);
  const float neighbor_count =
      std::max(static_cast<float>(sites_.get_neighbor_count()),
               assumed_neighbor_count * std::min(saturation * saturation, eagerness));
  const float frame_count = frame_count_ + prior_frame_count;
  const float reception_share = get_reception_share();
  return neighbor_count * (contending_count_ + prior_contending_count) / frame_count /
         (reception_share * reception_share);
}

}  // namespace ridgeline::core::gossip
