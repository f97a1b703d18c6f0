#include "protocol/dissemination/notice_queue.hpp"

#include <algorithm>

#include "protocol/dissemination/report_queue.hpp"

namespace ridgeline::core {

namespace {

/// Limits the repeated raises per cycle that tracks deliver too. A radio that has learned a flag
/// from a track still needs the notice's time, or an older clear would override it.
constexpr int max_refresh_count = 4;

}  // namespace

/// Relays repeat a recent notice in each cycle, and an older one in each round unless it is a clear
/// that the subject's track states too. A frame of any adjacent relay counts.
void NoticeQueue::start_cycle(Cycle cycle, bool is_relay) {
  const Schedule& schedule = context_.schedule;
  cycle_ = cycle;
  int refresh_count = 0;
  const int first_subject = refreshed_subject_ + 1;
  for (int offset = 0; table_.has_notices() && offset < table_.get_size(); ++offset) {
    const auto subject = static_cast<RadioId>((first_subject + offset) % table_.get_size());
    NoticeState& state = table_.get_notice(subject);
    const bool is_recent =
        schedule.get_report_time_s(cycle) - state.notice.time_s <= urgent_notice_s;
    bool is_due = (state.notice.is_raised || !table_.is_notice_in_track(subject)) &&
                  cycle - state.frame_cycle >= schedule.get_shard_count();
    if (is_due && is_delivered_by_track(subject)) {
      is_due = ++refresh_count <= max_refresh_count;
      refreshed_subject_ = is_due ? subject : refreshed_subject_;
    }
    const int repeat_count = state.notice.time_s > 0 && (is_recent || is_due) ? 1 : 0;
    state.queued_count = is_relay ? std::max<int>(state.queued_count, repeat_count) : 0;
  }
}

void NoticeQueue::merge_notice(const NoticeEntry& entry, bool is_from_relay) {
  if (entry.subject == context_.get_own_id()) {
    own_.receive_notice(entry.notice, true);
  } else {
    table_.merge_notice(entry.subject, entry.notice);
  }
  NoticeState& state = table_.get_notice(entry.subject);
  if (state.notice != entry.notice) {
    state.handover_count = std::max<int>(state.handover_count, is_from_relay ? 1 : 0);
  } else if (is_from_relay) {
    state.frame_cycle = cycle_;
    state.handover_count = 0;
  }
}

bool NoticeQueue::is_delivered_by_track(RadioId subject) const {
  return table_.is_notice_in_track(subject) &&
         (!table_.get_notice(subject).notice.is_raised ||
          !is_silent(context_.schedule, cycle_, table_[subject].track));
}

bool NoticeQueue::is_unconfirmed(RadioId subject) const {
  const NoticeState& state = table_.get_notice(subject);
  return state.notice.is_raised && !is_delivered_by_track(subject) &&
         cycle_ - state.frame_cycle > request_depth * context_.schedule.get_shard_count();
}

bool NoticeQueue::needs_handover(RadioId subject) const {
  if (subject == context_.get_own_id() && own_.get_notice().time_s > 0 &&
      !own_.is_notice_echoed()) {
    return true;
  }
  return table_.get_notice(subject).handover_count > 0 || is_unconfirmed(subject);
}

template <typename Visit>
void NoticeQueue::visit_handovers(std::size_t max_count, Visit visit) const {
  for (int offset = 0; table_.has_notices() && max_count > 0 && offset < table_.get_size();
       ++offset) {
    const auto subject = static_cast<RadioId>((context_.get_own_id() + offset) % table_.get_size());
    if (needs_handover(subject)) {
      visit(NoticeEntry{subject, table_.get_notice(subject).notice});
      --max_count;
    }
  }
}

std::optional<NoticeEntry> NoticeQueue::find_uplink_notice() const {
  std::optional<NoticeEntry> notice;
  visit_handovers(1, [&](const NoticeEntry& entry) { notice = entry; });
  return notice;
}

void NoticeQueue::list_handovers(std::size_t max_count, Digest& digest) const {
  visit_handovers(max_count, [&](const NoticeEntry& entry) { digest.notices.append(entry); });
}

void NoticeQueue::record_sent(const NoticeEntry& entry) {
  NoticeState& state = table_.get_notice(entry.subject);
  state.frame_cycle = cycle_;
  state.queued_count -= state.queued_count > 0 ? 1 : 0;
  state.handover_count -= state.handover_count > 0 ? 1 : 0;
  if (entry.subject == context_.get_own_id()) {
    own_.record_transmission();
  }
}

}  // namespace ridgeline::core
