#include "protocol/dissemination/merge_detector.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

/// A subject has a *gap* if its track lacks this many rounds. The steps of a shorter partition
/// spread faster than keyframes.
constexpr int min_gap_round_count = 4;
/// A radio's *part* is the subjects whose tracks are current. A large part has this many, and so
/// has the other side of a merge.
constexpr int large_part_size = 150;
/// A radio that lags or catches up has current subjects and gaps too. In a merge, its part has been
/// large for this long, and the gaps were at most the next count a round ago.
constexpr float min_part_round_count = 3;
constexpr int max_quiet_count = 30;
/// A radio of a small part rejoins from this many gaps. That lasts until they are few, and at least
/// for the next constant.
constexpr int min_rejoin_gap_count = 300;
constexpr float min_rejoin_round_count = 2;
/// For this long after a start, the window has the keyframes that close the gaps.
constexpr float min_start_round_count = 6;
/// Nearby radios of one part share the answers to their missing sets, unless those of the other
/// part outnumber them by this.
constexpr int max_remote_ratio = 4;
constexpr float near_distance_m = 300;
/// A keyframe round starts at a multiple of a *tick*, which is this part of a round. Its
/// announcement starts `lead_tick_count` ticks earlier, and lasts for `keyframe_tick_count`.
constexpr int ticks_per_round = 4;
constexpr int lead_tick_count = 2;
/// The keyframes of one round must have spread before the next one.
constexpr int min_interval_round_count = 8;

}  // namespace

void MergeDetector::clear() {
  start_tick_.reset();
  keyframe_index_.reset();
  is_round_pending_ = false;
  small_part_cs_ = context_.now_cs;
  quiet_cs_ = long_ago_cs;
  supply_ = Supply::none;
}

ReportIndex MergeDetector::get_tick_size() const { return context_.radio_count / ticks_per_round; }

bool MergeDetector::is_current(RadioId subject) const {
  return window_.get_next_index(subject) >=
         std::max<ReportIndex>(0, window_.get_last_index(subject) - context_.radio_count);
}

MergeDetector::SubjectCounts MergeDetector::count_subjects(int begin, int end,
                                                           SubjectCounts counts) const {
  const ReportIndex round_size = context_.radio_count;
  const Report absent;
  const auto get_report = [&](ReportIndex index) -> const Report& {
    return window_.contains(index) ? window_[index] : absent;
  };
  for (auto subject = static_cast<RadioId>(begin); subject < static_cast<RadioId>(end); ++subject) {
    const ReportIndex index = window_.get_last_index(subject);
    const ReportIndex next_index = window_.get_next_index(subject);
    if (next_index >= 0 && index - next_index < min_gap_round_count * round_size) {
      counts.current_count += is_current(subject) ? 1 : 0;
      continue;
    }
    const Report& last = get_report(index);
    const Report& previous = get_report(index - round_size);
    const bool has_arrived = last.has_codeword || previous.has_codeword;
    counts.gap_count += has_arrived || last.is_offered || previous.is_offered ? 1 : 0;
    // A radio that has only failed to decode the earlier reports was offered them in time.
    const bool was_silent = !get_report(index - 2 * round_size).was_offered_in_time &&
                            !get_report(index - 3 * round_size).was_offered_in_time;
    counts.resumed_count += has_arrived && was_silent ? 1 : 0;
  }
  return counts;
}

float MergeDetector::count_rounds(TimeCs since_cs) const {
  return context_.get_elapsed_s(since_cs) / static_cast<float>(context_.round_s);
}

Task<Supply> MergeDetector::select_supply(Slicer& slicer) const {
  int current_count = 0;
  int other_count = 0;
  for (RadioId subject = 0; subject < context_.radio_count; ++subject) {
    co_await slicer.check_slice(subject);
    if (sites_.find_distance_m(subject).value_or(near_distance_m) < near_distance_m) {
      ++(is_current(subject) ? current_count : other_count);
    }
  }
  // A nearby subject from the other part holds that part's tracks.
  co_return other_count > max_remote_ratio* current_count ? Supply::near : Supply::remote;
}

Task<std::optional<ReportIndex>> MergeDetector::detect_merge(Slicer& slicer) {
  if (!allows_batches(context_.radio_count)) {
    co_return std::nullopt;
  }
  const ReportIndex end_index = window_.get_end();
  if (is_round_pending_) {
    is_round_pending_ = end_index / get_tick_size() < start_tick_;
    co_return is_round_pending_ ? std::nullopt
                                : std::optional(start_tick_.value_or(0) * get_tick_size());
  }
  SubjectCounts counts;
  constexpr int slice_size = 256;
  for (int begin = 0; begin < context_.radio_count; begin += slice_size) {
    counts = count_subjects(begin, std::min(begin + slice_size, context_.radio_count), counts);
    co_await slicer.check_slice();
  }
  small_part_cs_ = counts.current_count < large_part_size ? context_.now_cs : small_part_cs_;
  quiet_cs_ = counts.gap_count <= max_quiet_count ? context_.now_cs : quiet_cs_;
  if (count_rounds(context_.start_cs) < min_start_round_count) {
    const bool is_complete = counts.gap_count <= max_quiet_count &&
                             count_rounds(context_.start_cs) > min_rejoin_round_count;
    supply_ = is_complete ? Supply::none : supply_;
    co_return std::nullopt;
  }
  supply_ = Supply::none;
  if (count_rounds(quiet_cs_) > 1) {
    co_return std::nullopt;
  }
  if (counts.current_count < large_part_size && counts.gap_count >= min_rejoin_gap_count) {
    supply_ = co_await select_supply(slicer);
    co_return keyframe_index_ = end_index;
  }
  // In a backlog, resumed subjects are only late, and keyframes would add to it.
  if (count_rounds(small_part_cs_) >= min_part_round_count &&
      counts.resumed_count >= large_part_size && context_.backlog_share < 1) {
    schedule_round(end_index / get_tick_size() + lead_tick_count);
  }
  co_return std::nullopt;
}

void MergeDetector::schedule_round(ReportIndex start_tick) {
  // Of several announcements for one merge, the earliest start applies.
  if (!start_tick_ ||
      (is_round_pending_ ? start_tick < *start_tick_
                         : start_tick >= *start_tick_ + ReportIndex{min_interval_round_count} *
                                                            ticks_per_round)) {
    start_tick_ = start_tick;
    keyframe_index_ = std::max(start_tick * get_tick_size(), window_.get_end());
    is_round_pending_ = true;
    supply_ = Supply::none;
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
