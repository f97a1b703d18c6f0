#include "protocol/dissemination/merge_detector.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core::gossip {
namespace {

/// The steps of a shorter gap spread faster than keyframes.
constexpr int gap_round_count = 4;
/// Both the current subjects and those with a gap must be this many.
constexpr int min_part_count = 150;
/// A radio that is catching up alone has both kinds of subjects too. In a merge, the current ones
/// have been so for this long, and the gaps have appeared within a round.
constexpr float min_current_round_count = 3;
constexpr float rejoin_round_count = 6;
constexpr int max_gapless_count = 30;
/// The start is a multiple of a *tick*, this part of a round. The announcement has one to two ticks
/// to spread.
constexpr int ticks_per_round = 4;
/// A keyframe round follows another one at the earliest after this many rounds.
constexpr int min_interval_round_count = 8;

}  // namespace

void MergeDetector::clear() {
  start_index_.reset();
  keyframe_index_.reset();
  is_pending_ = has_rejoined_ = false;
  isolated_cs_ = context_.now_cs;
}

int MergeDetector::get_tick_size() const { return context_.radio_count / ticks_per_round; }

bool MergeDetector::has_gap(ReportIndex index) const {
  const Report& report = window_[index];
  const ReportIndex next_index = window_.get_next_index(report.subject);
  // A radio that has only failed to decode was offered the earlier reports.
  const auto was_offered = [&](int round_count) {
    const ReportIndex earlier = index - round_count * context_.radio_count;
    return window_.contains(earlier) && window_[earlier].is_offered;
  };
  return report.has_codeword && !was_offered(1) && !was_offered(2) &&
         (next_index < 0 || index - next_index >= gap_round_count * context_.radio_count);
}

void MergeDetector::detect_merge() {
  if (!allows_batches(context_.radio_count)) {
    return;
  }
  int current_count = 0;
  gap_count = 0;
  const ReportIndex end_index = window_.get_end();
  for (ReportIndex index = std::max(window_.get_begin(), end_index - context_.radio_count);
       index < end_index; ++index) {
    current_count += window_.get_next_index(window_[index].subject) >= index ? 1 : 0;
    gap_count += has_gap(index) ? 1 : 0;
  }
  isolated_cs_ = current_count < min_part_count ? context_.now_cs : isolated_cs_;
  gapless_cs_ = gap_count <= max_gapless_count ? context_.now_cs : gapless_cs_;
  const auto round_s = static_cast<float>(context_.round_s);
  if (gap_count >= min_part_count && !is_pending_ &&
      context_.get_elapsed_s(isolated_cs_) >= min_current_round_count * round_s &&
      context_.get_elapsed_s(gapless_cs_) <= round_s) {
    schedule_round((end_index / get_tick_size() + 2) * get_tick_size());
  } else if (gap_count >= min_part_count && !is_pending_ && current_count < min_part_count &&
             context_.get_elapsed_s(context_.start_cs) >= rejoin_round_count * round_s) {
    rejoin_index_ = keyframe_index_ = end_index;
    has_rejoined_ = true;
  }
}

void MergeDetector::schedule_round(ReportIndex start_index) {
  // Of several announcements for one merge, the earliest start applies.
  if (!start_index_ ||
      (is_pending_ ? start_index < *start_index_
                   : start_index >=
                         *start_index_ + min_interval_round_count * context_.radio_count)) {
    start_index_ = start_index;
    keyframe_index_ = std::max(start_index, window_.get_end());
    is_pending_ = true;
  }
}

std::optional<ReportIndex> MergeDetector::take_start_index() {
  if (rejoin_index_) {
    return std::exchange(rejoin_index_, std::nullopt);
  }
  if (!is_pending_ || window_.get_end() < start_index_) {
    return std::nullopt;
  }
  is_pending_ = has_rejoined_ = false;
  return start_index_;
}

void MergeDetector::fill_digest(Digest& digest) const {
  if (!start_index_) {
    return;
  }
  const ReportIndex offset = (digest.end_index / get_tick_size()) - *start_index_ / get_tick_size() + 2;
  if (offset >= 0 && offset < keyframe_tick_count) {
    digest.keyframe_tick = static_cast<std::uint8_t>(offset);
  }
}

void MergeDetector::record_received(const Digest& digest) {
  if (digest.keyframe_tick) {
    schedule_round((digest.end_index / get_tick_size() + 2 - *digest.keyframe_tick) *
                   get_tick_size());
  }
}

}  // namespace ridgeline::core::gossip
