#include "protocol/dissemination/contention_estimator.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr float filter_round_count = 1.0F / 3;
/// A radio that receives nothing is probably jammed, so it assumes that most neighbors contend.
constexpr float prior_frame_count = 0.3;
constexpr float prior_contending_count = 0.2;
constexpr float min_reception_share = 0.2;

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
  const auto neighbor_count = static_cast<float>(sites_.get_neighbor_count());
  const float frame_count = frame_count_ + prior_frame_count;
  const float reception_share = get_reception_share();
  return neighbor_count * (contending_count_ + prior_contending_count) / frame_count /
         (reception_share * reception_share);
}

}  // namespace ridgeline::core::gossip
