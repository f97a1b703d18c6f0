#include "protocol/reconciliation/track_volunteer.hpp"

#include <algorithm>

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

/// A restarted radio releases its tracks within this time of a query.
constexpr LocalTimeUs subscription_time_us = 100 * microseconds_per_second;
constexpr int max_subscription_count = 8;
/// A subscriber does not ask for a track that it has missed, since it does not know of it.
constexpr int subscription_repetition_count = 3;
constexpr std::size_t max_repeated_size = 2;
/// For a longer query, digests and the named neighbor deliver the live tracks.
constexpr std::size_t max_live_count = 16;
/// A smaller roster has fewer volunteers, and so shorter delays.
constexpr float max_delay_size = 30;

}  // namespace

TrackVolunteer::TrackVolunteer(const Context& context, const ReplicatedTable& table,
                               const Throttle& throttle)
    : context_(context),
      table_(table),
      throttle_(throttle),
      is_due_(table.get_size(EntryKind::track)) {}

void TrackVolunteer::add_track(RadioId subject, LocalTimeUs due_us, RadioId peer,
                               std::uint8_t power_index) {
  is_due_[subject] = true;
  power_index_ = due_us_ == no_timeout ? power_index : std::min(power_index_, power_index);
  peer_ = due_us < due_us_ ? peer : peer_;
  due_us_ = std::min(due_us_, due_us);
}

void TrackVolunteer::compare_versions(LocalTimeUs now_us, const ExchangeMessage& message) {
  if ((message.step == ExchangeStep::query && !message.is_open_query) || due_us_ != no_timeout ||
      !throttle_.draw_participation(message.power_index, message.step == ExchangeStep::offer
                                                             ? Throttle::Need::one_copy
                                                             : Throttle::Need::any_holder)) {
    return;
  }
  // The named neighbor answers first.
  const float roster_share = std::min(1.0F, static_cast<float>(is_due_.size()) / max_delay_size);
  const auto delay_us = static_cast<float>(draw_contention_delay_us(context_));
  const LocalTimeUs due_us =
      now_us + 2 * min_reply_delay_us + static_cast<LocalTimeUs>(roster_share * delay_us);
  const bool includes_live = message.versions.size() <= max_live_count;
  for (const auto [subject, version] : message.versions) {
    const Version own_version = table_.get_version(EntryKind::track, subject, 0);
    if (own_version > version &&
        (message.is_open_query ? includes_live || own_version != live_version
                               : table_.is_long_silent(own_version))) {
      add_track(subject, due_us, message.sender, message.power_index);
    }
  }
}

void TrackVolunteer::compare_entries(LocalTimeUs now_us, const ExchangeMessage& message) {
  const bool may_correct = message.is_answer() && message.peer != context_.get_own_id() &&
                           throttle_.draw_participation(message.power_index);
  const bool may_forward = now_us < subscription_.end_us && message.peer != subscription_.peer &&
                           message.sender != subscription_.peer &&
                           throttle_.draw_participation(subscription_.power_index);
  const LocalTimeUs correction_us = may_correct ? now_us + draw_contention_delay_us(context_) : 0;
  for (const IndexedEntry& entry : message.entries) {
    const Version version = std::get_if<Track>(&entry.value)->confirmed_time_s + 1;
    const Version own_version = table_.get_version(EntryKind::track, entry.index, 0);
    is_due_[entry.index] = is_due_[entry.index] && own_version > version;
    if (may_correct && own_version > version && own_version != live_version) {
      add_track(entry.index, correction_us, message.peer, message.power_index);
    } else if (may_forward && own_version < version && subscription_.remaining_count > 0) {
      --subscription_.remaining_count;
      repetition_count_ = subscription_repetition_count;
      add_track(entry.index, now_us + context_.draw_delay_us(min_reply_delay_us),
                subscription_.peer, subscription_.power_index);
    }
  }
}

void TrackVolunteer::receive_message(LocalTimeUs now_us, const ExchangeMessage& message) {
  const bool is_named = message.peer == context_.get_own_id();
  if (message.entries.size() > 0) {
    compare_entries(now_us, message);
  } else if (!is_named && message.versions.size() > 0) {
    compare_versions(now_us, message);
  } else if (is_named && message.step == ExchangeStep::query) {
    subscription_ = {message.sender,
                     now_us < subscription_.end_us
                         ? std::min(subscription_.power_index, message.power_index)
                         : message.power_index,
                     now_us + subscription_time_us, max_subscription_count};
  }
}

bool TrackVolunteer::fill_message(LocalTimeUs /*now_us*/, ExchangeMessage& message) {
  for (RadioId subject = 0; subject < table_.get_size(EntryKind::track); ++subject) {
    const std::optional<EntryValue> value =
        is_due_[subject] && table_.is_comparable(EntryKind::track)
            ? table_.find_value(EntryKind::track, subject)
            : std::nullopt;
    is_due_[subject] = value.has_value();
    if (value && !message.entries.append({subject, *value})) {
      break;
    }
  }
  if (message.entries.size() == 0) {
    due_us_ = no_timeout;
    repetition_count_ = 0;
    return false;
  }
  message.step = ExchangeStep::entries;
  message.peer = peer_;
  message.power_index = power_index_;
  return true;
}

void TrackVolunteer::record_sent(LocalTimeUs now_us, const ExchangeMessage& message) {
  const bool is_repeated = repetition_count_ > 0 && message.entries.size() <= max_repeated_size &&
                           throttle_.get_earliest_us(EntryKind::track, 0) <= now_us;
  repetition_count_ = is_repeated ? repetition_count_ - 1 : 0;
  // The intervals grow, since losses come in bursts.
  const int interval_count = is_repeated ? subscription_repetition_count - repetition_count_ : 1;
  due_us_ = now_us + context_.draw_delay_us(interval_count * min_reply_delay_us);
  for (const IndexedEntry& entry : message.entries) {
    is_due_[entry.index] = is_repeated;
  }
}

}  // namespace ridgeline::core
