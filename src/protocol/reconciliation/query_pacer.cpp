#include "protocol/reconciliation/query_pacer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

/// Digests have stalled if no second of this time has brought 1 in 32 of the lacking tracks.
constexpr LocalTimeUs stall_time_us = 6 * microseconds_per_second;
constexpr int progress_divisor = 32;
/// Queries start at the latest after this time if storage is probably old. Otherwise few tracks
/// are outdated, and they start at the second time after the boot.
constexpr LocalTimeUs max_start_delay_us = 12 * microseconds_per_second;
constexpr LocalTimeUs recent_storage_start_us = 60 * microseconds_per_second;
constexpr int max_digest_track_count = 400;
constexpr LocalTimeUs bulk_start_delay_us = 2 * microseconds_per_second;
/// Among more contenders, peers first need this time, multiplied by the share that has restarted,
/// to get the live tracks themselves.
constexpr float max_prompt_contender_count = 10;
constexpr float common_start_delay_us = 50e6;

constexpr int estimate_round_count = 3;
/// The estimate assumes this many more radios that have not restarted.
constexpr float prior_running_count = 4;
/// The queries of all contenders are this many airtimes apart on average.
constexpr float fair_spacing = 8;
constexpr LocalTimeUs max_fair_interval_us = 12 * microseconds_per_second;
/// With recent storage, most queried subjects are only late, and queries delay their digests.
constexpr int recent_storage_spacing_factor = 3;
constexpr std::size_t short_query_bytes = 32;

/// Each query and answer postpones the next query by `spacing` airtimes, up to `max_interval_us`
/// after the last own one.
struct Pacing {
  int spacing;
  LocalTimeUs max_interval_us;
};
constexpr Pacing urgent_pacing{5, 5'000'000};
constexpr Pacing routine_pacing{20, 8'000'000};

constexpr int catch_up_spacing = 5;
constexpr int max_quiet_s = 3;
constexpr int catch_up_jitter_s = 8;

constexpr LocalTimeUs answer_timeout_us = 1'200'000;
/// With scarce airtime an answer takes seconds, and each repeated query delays it.
constexpr int scarce_airtime_factor = 8;
/// A query without an answer multiplies the backoff by these, on an idle and on a busy channel. It
/// is limited to a time, and to this many airtimes per radio of the roster.
constexpr float idle_backoff_factor = 1.1F;
constexpr float busy_backoff_factor = 1.5F;
constexpr LocalTimeUs max_backoff_us = 4 * microseconds_per_second;
constexpr int max_backoff_spacing = 4;

}  // namespace

void QueryPacer::restart(LocalTimeUs now_us) {
  restart_us_ = progress_us_ = now_us;
  restarted_share_ = contender_count_ = report_count_ = first_report_count_ = 0;
  has_supply_ = false;
}

void QueryPacer::record_report(bool is_first) {
  ++report_count_;
  first_report_count_ += is_first ? 1 : 0;
}

bool QueryPacer::update_start(LocalTimeUs now_us) {
  const LocalTimeUs elapsed_us = now_us - restart_us_;
  // Digests deliver no anchors to a radio that lacks so many.
  const bool has_bulk =
      lacking_count_ > max_digest_track_count && elapsed_us >= bulk_start_delay_us;
  const auto is_started = [&] {
    return (has_bulk || elapsed_us >= max_start_delay_us ||
            now_us - progress_us_ >= stall_time_us) &&
           (has_bulk || radio_.view.may_have_lost_positions() || now_us >= recent_storage_start_us);
  };
  if (elapsed_us < estimate_round_count * get_round_us(radio_.context) || !is_started()) {
    int live_count = 0;
    float keyframe_count = 0;
    for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) {
      const Track& track = radio_.table[subject].track;
      if (subject != radio_.context.get_own_id() && radio_.view.is_confirmed_since_boot(track)) {
        ++live_count;
        keyframe_count += track.is_chain_start ? 1 : 0;
      }
    }
    const float share = first_report_count_ / (report_count_ + prior_running_count);
    keyframe_count = std::max(keyframe_count, first_report_count_);
    if (keyframe_count * share > contender_count_) {
      contender_count_ = keyframe_count * share;
      restarted_share_ = share;
    }
    const int lacking_count = radio_.table.get_size() - live_count;
    const int arrival_count = std::exchange(lacking_count_, lacking_count) - lacking_count;
    if (!is_started() && arrival_count > lacking_count / progress_divisor) {
      progress_us_ = now_us;
    }
  }
  return is_started() &&
         (has_supply_ || contender_count_ <= max_prompt_contender_count ||
          static_cast<float>(elapsed_us) >= restarted_share_ * common_start_delay_us);
}

LocalTimeUs QueryPacer::get_fair_interval_us(std::int64_t airtime_us) const {
  // With grouped slots, the queries also fetch the live tracks.
  const bool is_routine =
      !radio_.view.may_have_lost_positions() && radio_.context.layout.get_group_size() == 1;
  return (is_routine ? recent_storage_spacing_factor : 1) *
         std::min(static_cast<LocalTimeUs>(fair_spacing * contender_count_ *
                                           static_cast<float>(airtime_us)),
                  max_fair_interval_us);
}

void QueryPacer::record_frame(LocalTimeUs now_us, std::int64_t airtime_us, bool is_urgent) {
  if (is_catching_up_) {
    quiet_until_us_ = std::min(std::max(quiet_until_us_, now_us) + catch_up_spacing * airtime_us, now_us + microseconds_per_second*max_quiet_s);
    return;
  }
  const Pacing& pacing = is_urgent ? urgent_pacing : routine_pacing;
  quiet_until_us_ = std::min(std::max(quiet_until_us_, now_us) + pacing.spacing * airtime_us,
                             query_us_ + std::max(pacing.max_interval_us, fair_interval_us_));
}

void QueryPacer::record_query(LocalTimeUs now_us, std::int64_t airtime_us, std::uint8_t power_index,
                              bool was_deferred) {
  query_us_ = now_us;
  fair_interval_us_ = get_fair_interval_us(airtime_us);
  // A lower power has fewer contenders in range.
  min_interval_us_ = fair_interval_us_ / (1 + power_index);
  const float backoff_us = static_cast<float>(std::max(backoff_us_, answer_timeout_us)) *
                           (was_deferred ? busy_backoff_factor : idle_backoff_factor);
  failure_backoff_us_ = std::min({static_cast<LocalTimeUs>(backoff_us), max_backoff_us,
                                  max_backoff_spacing * airtime_us * radio_.table.get_size()});
}

void QueryPacer::record_result(bool is_answered) {
  backoff_us_ = is_answered ? backoff_us_ / 2 : failure_backoff_us_;
}

LocalTimeUs QueryPacer::get_earliest_us(bool is_deadline_near) const {
  const LocalTimeUs fair_us = query_us_ + min_interval_us_;
  return is_deadline_near ? fair_us : std::max({fair_us, quiet_until_us_, query_us_ + backoff_us_});
}

LocalTimeUs QueryPacer::draw_jitter_us() const {
  const Context& context = radio_.context;
  if (is_catching_up_) {
    return context.draw_index(catch_up_jitter_s * 1000000);
  }
  const LocalTimeUs interval_us =
      get_fair_interval_us(get_airtime_us(context.provisioning.radio, short_query_bytes));
  return context.draw_index(static_cast<int>(min_reply_delay_us + interval_us / 4));
}

LocalTimeUs QueryPacer::draw_answer_timeout_us() const {
  const bool is_scarce = has_scarce_airtime(radio_.context.provisioning);
  return radio_.context.draw_delay_us(answer_timeout_us * (is_scarce ? scarce_airtime_factor : 1));
}

}  // namespace ridgeline::core
