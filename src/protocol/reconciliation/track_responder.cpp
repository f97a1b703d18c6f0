#include "protocol/reconciliation/track_responder.hpp"

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

/// Each frame postpones the next one by this many airtimes, and twice as many at full power.
constexpr int frame_spacing = 1;
/// After this delay, the peer has asked another radio. With scarce airtime it waits longer, so the
/// answer only yields to another query.
constexpr LocalTimeUs max_overdue_us = 2 * microseconds_per_second;

}  // namespace

TrackResponder::TrackResponder(const Context& context, const ReplicatedTable& table)
    : context_(context), table_(table), is_newer_(table.get_size(EntryKind::track)) {}

void TrackResponder::receive_query(LocalTimeUs now_us, const ExchangeMessage& query) {
  if (due_us_ != no_timeout && query.sender != peer_ && now_us < due_us_ + max_overdue_us) {
    return;
  }
  is_newer_.assign(is_newer_.size(), false);
  for (const auto [subject, version] : query.versions) {
    is_newer_[subject] = table_.get_held_version(subject) > version;
  }
  peer_ = query.sender;
  power_index_ = query.power_index;
  begin_index_ = query.begin_index;
  end_index_ = query.end_index;
  due_us_ = now_us + context_.draw_delay_us(min_reply_delay_us);
}

bool TrackResponder::fill_message(LocalTimeUs now_us, ExchangeMessage& message) {
  if (now_us > due_us_ + max_overdue_us && !has_scarce_airtime(context_.provisioning)) {
    due_us_ = no_timeout;
    return false;
  }
  RadioId subject = begin_index_;
  for (; subject < end_index_ && table_.is_comparable(EntryKind::track); ++subject) {
    if (!is_newer_[subject]) {
      continue;
    }
    const std::optional<EntryValue> value = table_.find_value(EntryKind::track, subject);
    // No range may include a newer track that cannot be sent yet.
    if (!value && subject == begin_index_) {
      ++begin_index_;
    } else if (!value || !message.entries.append({subject, *value})) {
      break;
    }
  }
  if (subject == begin_index_) {
    due_us_ = no_timeout;
    return false;
  }
  message.step = ExchangeStep::entries;
  message.peer = peer_;
  message.power_index = power_index_;
  message.begin_index = begin_index_;
  message.end_index = subject;
  return true;
}

void TrackResponder::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                                 std::int64_t airtime_us) {
  // A query can arrive between the submission of a frame and its result.
  if (message.peer == peer_ && message.begin_index == begin_index_) {
    begin_index_ = message.end_index;
    due_us_ = begin_index_ < end_index_
                  ? now_us + context_.draw_delay_us((message.power_index > 0 ? 1 : 2) *
                                                    frame_spacing * airtime_us)
                  : no_timeout;
  }
}

}  // namespace ridgeline::core
