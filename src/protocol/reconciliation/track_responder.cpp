#include "protocol/reconciliation/track_responder.hpp"

#include <algorithm>

#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/link_power.hpp"

namespace ridgeline::core {
namespace {

/// Each frame postpones the next one by this many airtimes, and twice as many at full power.
constexpr int frame_spacing = 1;
/// After this delay, the peer has asked another radio. With scarce airtime it waits longer, so the
/// answer only yields to another query.
constexpr LocalTimeUs max_overdue_us = 2 * microseconds_per_second;
/// A substitute waits for the named radio's answer for once to twice this time.
constexpr int substitute_delay_us = 2 * min_reply_delay_us;
constexpr float interference_margin_db = 14;

}  // namespace

TrackResponder::TrackResponder(const Context& context, const ReplicatedTable& table,
                               const Throttle& throttle)
    : context_(context),
      table_(table),
      throttle_(throttle),
      is_newer_(table.get_size(EntryKind::track)) {}

void TrackResponder::receive_message(LocalTimeUs now_us, const ExchangeMessage& message,
                                     float rssi_dbm) {
  if (message.step == ExchangeStep::query) {
    receive_query(now_us, message, rssi_dbm);
  } else if (is_substitute_ && message.is_answer() && message.peer == peer_) {
    due_us_ = no_timeout;
  }
}

void TrackResponder::receive_query(LocalTimeUs now_us, const ExchangeMessage& query,
                                   float rssi_dbm) {
  const bool is_substitute = query.peer != context_.get_own_id();
  const bool is_busy = due_us_ != no_timeout && now_us < due_us_ + max_overdue_us;
  if (is_busy && query.sender != peer_ && (is_substitute || !is_substitute_)) {
    return;
  }
  // Substitutes would not hear each other at full power, or with grouped slots, where answers are
  // sent without carrier sense.
  if (is_substitute && (query.power_index == 0 || context_.layout.get_group_size() > 1 ||
                        !throttle_.draw_participation(query.power_index))) {
    return;
  }
  is_newer_.assign(is_newer_.size(), false);
  bool has_newer_track = false;
  for (const auto [subject, version] : query.versions) {
    is_newer_[subject] = table_.get_held_version(subject) > version;
    has_newer_track = has_newer_track || is_newer_[subject];
  }
  peer_ = query.sender;
  is_substitute_ = is_substitute;
  // A query at full power seeks other holders, which its answer need not reach.
  const std::uint8_t link_power_index =
      find_power_index(context_.provisioning.radio, rssi_dbm - interference_margin_db);
  power_index_ =
      query.needs_full_power ? query.power_index : std::max(query.power_index, link_power_index);
  begin_index_ = query.begin_index;
  end_index_ = query.end_index;
  if (!is_substitute) {
    due_us_ = now_us + context_.draw_delay_us(min_reply_delay_us);
  } else {
    due_us_ = has_newer_track
                  ? now_us + substitute_delay_us + context_.draw_index(substitute_delay_us)
                  : no_timeout;
  }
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
    due_us_ = begin_index_ < end_index_ && !is_substitute_
                  ? now_us + context_.draw_delay_us((message.power_index > 0 ? 1 : 2) *
                                                    frame_spacing * airtime_us)
                  : no_timeout;
  }
}

}  // namespace ridgeline::core
