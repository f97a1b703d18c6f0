#include "protocol/dissemination/merge_detector.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

/// The steps of a shorter partition spread faster than keyframes.
constexpr int min_silent_round_count = 4;
/// A radio's *part* is the subjects whose tracks are current. A large part has this many, and so
/// has the other side of a merge.
constexpr int large_part_size = 150;
constexpr int small_part_size = 3;
/// A radio that catches up alone has current and resumed subjects too. In a merge, its part has
/// existed for this long, and the resumed subjects were at most the next count a round ago.
constexpr float min_part_round_count = 3;
constexpr int max_quiet_count = 20;
/// A keyframe round starts at a multiple of a *tick*, which is this part of a round. Its
/// announcement starts `lead_tick_count` ticks earlier, and lasts for `keyframe_tick_count`.
constexpr int ticks_per_round = 4;
constexpr int lead_tick_count = 2;
/// The keyframes of one round must have spread before the next one.
constexpr int min_interval_round_count = 8;
constexpr float near_distance_m = 300;
constexpr float rejoin_s = 250;

}  // namespace

void MergeDetector::clear() {
  start_tick_.reset();
  keyframe_index_.reset();
  is_round_pending_ = false;
  alone_cs_ = small_part_cs_ = context_.now_cs;
  quiet_cs_ = rejoin_end_cs_ = long_ago_cs;
}

ReportIndex MergeDetector::get_tick_size() const { return context_.radio_count / ticks_per_round; }

bool MergeDetector::has_resumed(RadioId subject) const {
  const ReportIndex round_size = context_.radio_count;
  const ReportIndex index = window_.get_last_index(subject);
  const ReportIndex next_index = window_.get_next_index(subject);
  if (next_index >= 0 && index - next_index < min_silent_round_count * round_size) {
    return false;
  }
  // A radio that has only failed to decode the earlier reports was offered them in time.
  const auto was_offered = [&](ReportIndex earlier) {
    return window_.contains(earlier) && window_[earlier].was_offered_in_time;
  };
  return (window_.find_codeword(index) != nullptr ||
          window_.find_codeword(index - round_size) != nullptr) &&
         !was_offered(index - 2 * round_size) && !was_offered(index - 3 * round_size);
}

bool MergeDetector::is_current(RadioId subject) const {
  return window_.get_next_index(subject) >=
         std::max<ReportIndex>(0, window_.get_last_index(subject) - context_.radio_count);
}

bool MergeDetector::is_part_together() const {
  int balance = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    if (sites_.find_distance_m(subject).value_or(near_distance_m) < near_distance_m) {
      balance += is_current(subject) ? 1 : -1;
    }
  }
  return balance >= small_part_size;
}

std::optional<ReportIndex> MergeDetector::detect_merge() {
  if (!allows_batches(context_.radio_count)) {
    return std::nullopt;
  }
  const ReportIndex end_index = window_.get_end();
  if (is_round_pending_ && end_index / get_tick_size() >= start_tick_) {
    is_round_pending_ = false;
    rejoin_end_cs_ = long_ago_cs;
    return start_tick_.value_or(0) * get_tick_size();
  }
  int part_size = 0;
  int resumed_count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    if (is_current(subject)) {
      ++part_size;
    } else if (has_resumed(subject)) {
      ++resumed_count;
    }
  }
  alone_cs_ = part_size < small_part_size ? context_.now_cs : alone_cs_;
  small_part_cs_ = part_size < large_part_size ? context_.now_cs : small_part_cs_;
  quiet_cs_ = resumed_count <= max_quiet_count ? context_.now_cs : quiet_cs_;
  const auto count_rounds = [&](TimeCs since_cs) {
    return context_.get_elapsed_s(since_cs) / static_cast<float>(context_.round_s);
  };
  // In a backlog, resumed subjects are only late, and keyframes would add to it.
  if (resumed_count < large_part_size || is_round_pending_ || count_rounds(quiet_cs_) > 1 ||
      count_rounds(alone_cs_) < min_part_round_count ||
      count_rounds(context_.start_cs) < min_silent_round_count || context_.backlog_share >= 1) {
    return std::nullopt;
  }
  if (count_rounds(small_part_cs_) >= min_part_round_count) {
    schedule_round(end_index / get_tick_size() + lead_tick_count);
  } else if (part_size < large_part_size && is_part_together()) {
    rejoin_end_cs_ = context_.now_cs + to_centiseconds(rejoin_s);
    return keyframe_index_ = end_index;
  }
  return std::nullopt;
}

void MergeDetector::schedule_round(ReportIndex start_tick) {
  // Of several announcements for one merge, the earliest start applies.
  if (!start_tick_ ||
      (is_round_pending_
           ? start_tick < *start_tick_
           : start_tick >= *start_tick_ + ReportIndex{min_interval_round_count} * ticks_per_round)) {
    start_tick_ = start_tick;
    keyframe_index_ = std::max(start_tick * get_tick_size(), window_.get_end());
    is_round_pending_ = true;
  }
}

void MergeDetector::fill_digest(Digest& digest) const {
  if (!start_tick_) {
    return;
  }
  const ReportIndex tick = digest.end_index / get_tick_size() - *start_tick_ + lead_tick_count;
  if (tick >= 0 && tick < keyframe_tick_count) {
    digest.keyframe_tick = static_cast<std::uint8_t>(tick);
  }
}

void MergeDetector::record_received(const Digest& digest) {
  if (digest.keyframe_tick) {
    schedule_round(digest.end_index / get_tick_size() + lead_tick_count - *digest.keyframe_tick);
  }
}

}  // namespace ridgeline::core::gossip
