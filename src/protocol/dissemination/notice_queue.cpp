#include "protocol/dissemination/notice_queue.hpp"

#include <algorithm>

namespace ridgeline::core {

/// Relays repeat a recent notice in each cycle.
void NoticeQueue::start_cycle(Cycle cycle, bool is_relay) {
  for (RadioId subject = 0; table_.has_notices() && subject < table_.get_size(); ++subject) {
    NoticeState& state = table_.get_notice(subject);
    const bool is_recent =
        state.notice.time_s > 0 && get_notice_age_s(context_.schedule.get_report_time_s(cycle),
                                                    state.notice) <= urgent_notice_s;
    state.queued_count = is_relay && !table_.is_notice_deferrable(subject)
                             ? std::max<int>(state.queued_count, is_recent ? 1 : 0)
                             : 0;
  }
}

void NoticeQueue::merge_notice(const NoticeEntry& entry, bool is_from_relay) {
  if (entry.subject == context_.get_own_id()) {
    own_.receive_notice(entry.notice, true);
  } else {
    table_.merge_notice(entry.subject, entry.notice);
  }
  NoticeState& state = table_.get_notice(entry.subject);
  if (is_from_relay && table_.is_notice_deferrable(entry.subject)) {
    state.queued_count = 0;
  }
  if (state.notice != entry.notice) {
    state.handover_count = std::max<int>(state.handover_count, is_from_relay ? 1 : 0);
  } else if (is_from_relay) {
    state.handover_count = 0;
  }
}

bool NoticeQueue::needs_handover(RadioId subject) const {
  if (subject == context_.get_own_id() && own_.get_notice().time_s > 0 &&
      !own_.is_notice_echoed()) {
    return true;
  }
  return table_.get_notice(subject).handover_count > 0;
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
  state.queued_count -= state.queued_count > 0 ? 1 : 0;
  state.handover_count -= state.handover_count > 0 ? 1 : 0;
  if (entry.subject == context_.get_own_id()) {
    own_.record_transmission();
  }
}

}  // namespace ridgeline::core
