#include "protocol/dissemination/recovery.hpp"

#include <algorithm>
#include <utility>

#include "protocol/platform/budget_guard.hpp"

namespace ridgeline::core {
namespace {

/// A map must be whole 120 s after the boot. Until shortly before, newer tracks can still arrive.
constexpr int release_s = 116;
/// Before its first query, a radio hears its neighbors and the subjects that still report.
constexpr int listening_s = 35;
/// A small roster has room for earlier queries, which reach a neighbor that is about to leave.
constexpr int small_listening_s = 20;
/// Much earlier answers would be outdated at the release, so the queries are repeated.
constexpr int repeat_s = 65;
constexpr int min_query_s = 20;
/// A radio that cannot send its queries must not hide a missing person for good.
constexpr int max_delay_s = 600;
/// About this many radios of a neighborhood query when a subject's silence changes. The others
/// overhear them, or get the answer from the relays.
constexpr int querier_count = 8;
constexpr int comparison_period_cycles = 120;
/// A partition causes several comparisons before the one that matters, so this many may exceed the
/// mean rate: usually, and while a silent subject's flag is raised.
constexpr int usual_burst_count = 3;
constexpr int emergency_burst_count = 10;
/// With slow answers, a query suspends forwarding at both ends, which silences more subjects.
constexpr int slow_interval_cycles = 120;
/// In a query, this many subjects without a track are about as long as one with a track.
constexpr int absent_subjects_per_track = 8;

}  // namespace

void Recovery::restart_timers(LocalTimeUs now_us) {
  if (is_complete_) {
    return;
  }
  query_us_ =
      now_us + (context_.is_small() ? small_listening_s : listening_s) * microseconds_per_second;
  is_repeat_due_ = query_us_ < (repeat_s - min_query_s / 2) * microseconds_per_second;
  release_us_ = std::max(release_s * microseconds_per_second,
                         query_us_ + min_query_s * microseconds_per_second);
  witnesses_.restart_queries();
  view_.check_storage_age();
  // A first run has no witnesses, but may have been paused or without a fix.
  is_comparison_due_ = view_.is_first_run();
}

bool Recovery::is_withheld(RadioId subject) const {
  const Track& track = table_[subject].track;
  return !view_.is_recovered(subject) && track.confirmed_time_s != no_time &&
         !view_.is_confirmed_since_boot(track);
}

bool Recovery::is_heard(const NeighborEntry& neighbor) const {
  return cycle_ - neighbor.heard_cycle <= request_depth * context_.schedule.get_shard_count();
}

bool Recovery::draw_querier() const {
  const auto neighbor_count = std::ranges::count_if(
      neighbors_.get_entries(), [this](const NeighborEntry& entry) { return is_heard(entry); });
  return neighbor_count < querier_count ||
         context_.draw_index(1 + static_cast<int>(neighbor_count)) < querier_count;
}

void Recovery::record_silence_changes(Cycle cycle) {
  bool has_new_silence = false;
  silence_.start_cycle(cycle, [&](RadioId subject, bool is_silent) {
    has_new_silence |= is_silent;
    // A neighbor that resumes may come from another partition.
    const NeighborEntry& neighbor = neighbors_[subject];
    if (is_complete_ && !is_silent && !neighbor.is_recovering && is_heard(neighbor) &&
        draw_querier()) {
      witnesses_.record_offer(subject);
    }
  });
  // All queries of a comparison can be lost, and the peer may get the position later.
  const bool is_periodic = (cycle + context_.get_own_id()) % comparison_period_cycles == 0 &&
                           is_complete_ && silence_.has_silent_subject() &&
                           witnesses_.is_within_offer_rate();
  is_comparison_due_ |= (has_new_silence || is_periodic) && draw_querier();
  // No later step reveals that a subject's final report was missed.
  if (is_complete_ && std::exchange(is_comparison_due_, false)) {
    witnesses_.record_distant_offer();
  }
}

void Recovery::record_last_known_news(RadioId sender) {
  // A recovering neighbor mostly receives the positions that the radios around it hold already.
  // Before the release, a small roster has room to ask it anyway. In a larger one, all neighbors
  // of any sender would query it after a mass restart.
  const bool is_recovering = neighbors_[sender].is_recovering;
  if (is_complete_ ? !is_recovering : context_.is_small() || (!is_recovering && draw_querier())) {
    witnesses_.record_offer(sender);
  }
}

void Recovery::update_offer_rate() {
  int track_count = 0;
  int absent_count = 0;
  bool has_raised_flag = false;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    if (silence_.is_silent(subject)) {
      ++(table_[subject].track.confirmed_time_s == no_time ? absent_count : track_count);
      has_raised_flag |= table_.get_notice(subject).notice.is_raised;
    }
  }
  // Only running radios query, so a few of them cannot load the channel of a large roster.
  const int running_count = table_.get_size() - track_count - absent_count;
  const int weight =
      track_count + std::min(absent_count, running_count) / absent_subjects_per_track;
  const bool is_slow = has_slow_answers(context_);
  const int burst_count = is_slow ? 0 : usual_burst_count;
  witnesses_.update_offer_rate(std::max(weight, is_slow ? slow_interval_cycles : 1),
                               has_raised_flag ? emergency_burst_count : burst_count);
}

void Recovery::start_cycle(Cycle cycle, LocalTimeUs now_us) {
  cycle_ = cycle;
  update_offer_rate();
  if (view_.is_first_run() && is_complete_) {
    witnesses_.select_offerer(cycle);
  }
  record_silence_changes(cycle);
  if (view_.is_first_run() || now_us < query_us_) {
    return;
  }
  // The first holder to come into range later may not have the newest track.
  for (RadioId subject = 0; is_complete_ && subject < table_.get_size(); ++subject) {
    if (is_withheld(subject)) {
      is_complete_ = false;
      release_us_ = now_us + min_query_s * microseconds_per_second;
      witnesses_.restart_queries();
    }
  }
  if (is_repeat_due_ && now_us >= repeat_s * microseconds_per_second) {
    is_repeat_due_ = false;
    witnesses_.repeat_queries();
  }
  witnesses_.start_cycle(cycle, now_us + min_query_s * microseconds_per_second > release_us_);
}

void Recovery::update_view(LocalTimeUs now_us) {
  if (is_complete_ || now_us < release_us_) {
    return;
  }
  // No track is older than the incident, so a radio that has run since then withholds none.
  const bool is_final =
      view_.is_first_run() || now_us - release_us_ >= max_delay_s * microseconds_per_second;
  const RadioId end = is_final ? table_.get_size() : witnesses_.get_confirmed_end();
  bool is_complete = end == table_.get_size();
  for (RadioId subject = 0; subject < end; ++subject) {
    if (!is_final && is_withheld(subject) && witnesses_.is_answer_pending(subject)) {
      is_complete = false;
    } else if (table_[subject].track.confirmed_time_s != no_time) {
      view_.show_recovered(subject);
    }
  }
  if (is_complete) {
    is_complete_ = true;
    witnesses_.mark_released();
    view_.mark_complete();
  }
}

}  // namespace ridgeline::core
