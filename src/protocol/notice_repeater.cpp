#include "protocol/notice_repeater.hpp"

#include <utility>

namespace ridgeline::core {
namespace {

/// A frame repeats no more notices than this, so that many flags cannot displace the reports.
constexpr int max_repeated_notice_count = 12;
/// The same for all notices that are not urgent, while gossip has a backlog.
constexpr std::size_t max_congested_notice_count = 6;
/// In gossip mode every radio repeats notices, but none that a frame has carried this recently.
constexpr Cycle gossip_repeat_cycles = 4;

}  // namespace

bool NoticeRepeater::needs_repetition(RadioId subject, IncidentTimeS age_s, Cycle cycle) const {
  return age_s <= recent_notice_s &&
         (!state_.is_gossiping() ||
          cycle - state_.table.get_notice(subject).frame_cycle >= gossip_repeat_cycles);
}

bool NoticeRepeater::add_notices(Cycle cycle, bool is_main_frame) {
  if (!state_.table.has_notices()) {
    return false;
  }
  const IncidentTimeS now_s = state_.context.schedule.get_report_time_s(cycle + 1);
  const int radio_count = state_.table.get_size();
  const int first = next_notice_subject_;
  const bool is_congested = state_.is_gossiping() && state_.neighborhood.has_backlog();
  bool is_full = false;
  bool has_new_notice = false;
  int repeated_count = 0;
  for (int offset = 0; offset < radio_count; ++offset) {
    const auto subject = static_cast<RadioId>((first + offset) % radio_count);
    const NoticeState& state = state_.table.get_notice(subject);
    const IncidentTimeS age_s = get_notice_age_s(now_s, state.notice);
    if (state.notice.time_s == 0 || state_.table.is_notice_deferrable(subject)) {
      continue;
    }
    const bool is_urgent = age_s <= urgent_notice_s;
    if (is_congested && !is_urgent && state_.digest.notices.size() >= max_congested_notice_count) {
      next_notice_subject_ = std::exchange(is_full, true) ? next_notice_subject_ : subject;
      continue;
    }
    const bool is_repeated =
        repeated_count < max_repeated_notice_count &&
        (is_urgent || (is_main_frame && needs_repetition(subject, age_s, cycle)));
    if (state.queued_count > 0 || is_repeated) {
      state_.digest.notices.append({subject, state.notice});
      has_new_notice = has_new_notice || state.queued_count > 0 || is_urgent;
    }
    if (state.queued_count == 0 && is_repeated && ++repeated_count == max_repeated_notice_count) {
      next_notice_subject_ = (subject + 1) % radio_count;
    }
  }
  return has_new_notice;
}

}  // namespace ridgeline::core
