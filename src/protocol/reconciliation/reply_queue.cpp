#include "protocol/reconciliation/reply_queue.hpp"

#include "protocol/reconciliation/bucket_hashes.hpp"
#include "protocol/reconciliation/delays.hpp"
#include "protocol/reconciliation/link_power.hpp"

namespace ridgeline::core {
namespace {

/// Each frame postpones its sender's next one by this many airtimes.
constexpr int reply_spacing = 4;

}  // namespace

ReplyQueue::ReplyQueue(const Context& context, const ReplicatedTable& table, EntryKind kind)
    : context_(context),
      table_(table),
      kind_(kind),
      size_(table.get_size(kind)),
      is_version_due_(size_),
      is_entry_due_(size_) {}

void ReplyQueue::record_entry(RadioId index, bool is_own_newer, bool is_named) {
  is_entry_due_[index] = is_own_newer && (is_named || is_entry_due_[index]);
  is_version_due_[index] = is_version_due_[index] && offer_index_;
}

void ReplyQueue::answer_buckets(const ExchangeMessage& message) {
  const std::size_t bucket_count = message.bucket_hashes.size();
  const auto is_different = find_different_buckets(table_, message);
  for (RadioId index = 0; index < size_; ++index) {
    const std::size_t bucket = index * bucket_count / size_;
    if (is_different[bucket]) {
      // A bucket of live tracks is empty too.
      const bool is_lacked =
          message.bucket_hashes[bucket] == empty_bucket_hash && kind_ != EntryKind::track;
      (is_lacked || table_.is_short(kind_, index) ? is_entry_due_ : is_version_due_)[index] = true;
    }
  }
  // An offer without versions only tells the peer that nothing differs.
  if (std::ranges::count(is_version_due_, true) > 0 ||
      std::ranges::count(is_entry_due_, true) == 0) {
    offer_index_ = 0;
  }
}

void ReplyQueue::schedule_reply(LocalTimeUs now_us, const ExchangeMessage& message,
                                float rssi_dbm) {
  peer_ = message.sender;
  const bool is_idle = due_us_ == no_timeout;
  // The neighbors of a radio that lacks a silent track usually lack it too.
  const bool is_shared_need = kind_ == EntryKind::track && message.step == ExchangeStep::request;
  const std::uint8_t power_index = is_shared_need || message.needs_full_power
                                       ? 0
                                       : find_power_index(context_.provisioning.radio, rssi_dbm);
  power_index_ = is_idle ? power_index : std::min(power_index, power_index_);
  due_us_ = is_idle ? now_us + context_.draw_delay_us(min_reply_delay_us) : due_us_;
}

RadioId ReplyQueue::fill_versions(const std::vector<bool>& is_selected,
                                  ExchangeMessage& message) const {
  RadioId index = message.begin_index;
  while (index < size_ &&
         (!is_selected[index] ||
          message.versions.append({index, table_.get_version(kind_, index, message.nonce)}))) {
    ++index;
  }
  return index;
}

bool ReplyQueue::fill_reply(ExchangeMessage& message) {
  message.peer = peer_;
  message.power_index = power_index_;
  message.step = ExchangeStep::entries;
  for (const bool is_urgent : {true, false}) {
    for (RadioId index = 0; index < size_; ++index) {
      if (is_entry_due_[index] && table_.is_urgent(kind_, index) == is_urgent) {
        const std::optional<EntryValue> value = table_.find_value(kind_, index);
        is_entry_due_[index] = value.has_value();
        if (value && !message.entries.append({index, *value})) {
          break;
        }
      }
    }
  }
  if (message.entries.size() > 0) {
    return true;
  }
  message.step = offer_index_ ? ExchangeStep::offer : ExchangeStep::request;
  message.begin_index = offer_index_.value_or(0);
  const RadioId end_index = fill_versions(is_version_due_, message);
  message.end_index = offer_index_ ? end_index : 0;
  return offer_index_ || message.versions.size() > 0;
}

bool ReplyQueue::fill_message(LocalTimeUs now_us, ExchangeMessage& message) {
  if (now_us < due_us_) {
    return false;
  }
  const bool is_filled = fill_reply(message);
  due_us_ = is_filled ? due_us_ : no_timeout;
  return is_filled;
}

void ReplyQueue::record_sent(LocalTimeUs now_us, const ExchangeMessage& message,
                             std::int64_t airtime_us) {
  for (const IndexedEntry& entry : message.entries) {
    is_entry_due_[entry.index] = false;
  }
  for (const IndexedVersion& entry : message.versions) {
    is_version_due_[entry.index] = false;
  }
  if (message.step == ExchangeStep::offer) {
    offer_index_ = message.end_index < size_ ? std::optional(message.end_index) : std::nullopt;
  }
  due_us_ = now_us + context_.draw_delay_us(reply_spacing * airtime_us);
}

}  // namespace ridgeline::core
