#include "protocol/dissemination/gap_monitor.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr int gap_round_count = 2;
/// A merge starts with this many subjects with a gap, and ends at the next count.
constexpr int start_gap_count = 40;
constexpr int end_gap_count = 15;
constexpr float keyframe_gap_share = 0.15;
constexpr float cutoff_round_count = 0.7;
constexpr float max_merge_round_count = 5;
constexpr float min_interval_round_count = 7;
constexpr float catch_up_gap_share = 0.75;

}  // namespace

bool GapMonitor::has_gap(RadioId subject) const {
  const int radio_count = context_.radio_count;
  const ReportIndex last_index = window_.get_end() - 1;
  const ReportIndex next_index = window_.get_next_index(subject);
  const ReportIndex min_index =
      std::max(next_index < 0 ? 0 : next_index + ReportIndex{gap_round_count} * radio_count,
               window_.get_end() - (is_merging_ ? 3 : 1) * radio_count);
  if (min_index > last_index) {
    return false;
  }
  for (ReportIndex index = last_index - (last_index + radio_count - subject) % radio_count;
       index >= min_index; index -= radio_count) {
    if (window_[index].is_offered) {
      return true;
    }
  }
  return false;
}

void GapMonitor::update_state() {
  // Until the first keyframes have left the window, they serve the subjects without a track.
  const bool has_keyframes = context_.get_elapsed_s(context_.start_cs) * context_.radio_count <
                             window_.get_size() * context_.round_s;
  int count = 0;
  for (RadioId subject = 0; subject < context_.radio_count && context_.layout.get_group_size() > 1;
       ++subject) {
    count += (!has_keyframes || window_.get_next_index(subject) >= 0) && has_gap(subject) ? 1 : 0;
  }
  gap_count = count;
  const float round_count = context_.get_elapsed_s(merge_cs_) / context_.round_s;
  if (count > start_gap_count && round_count > min_interval_round_count) {
    is_merging_ = true;
    merge_cs_ = context_.now_cs;
    cutoff_index_ = window_.get_end() - static_cast<int>(cutoff_round_count * context_.radio_count);
  } else if (count <= end_gap_count || round_count > max_merge_round_count) {
    is_merging_ = false;
  }
  const float share = count / (context_.active_scale * reference_radio_count);
  if (is_merging_ && share > keyframe_gap_share && keyframe_index_ < cutoff_index_) {
    keyframe_index_ = window_.get_end() + 1;
  }
  is_catching_up_ = is_catching_up_ ? count > end_gap_count : share > catch_up_gap_share;
}

}  // namespace ridgeline::core::gossip
