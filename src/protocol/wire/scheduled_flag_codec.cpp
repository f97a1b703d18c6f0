#include "protocol/wire/scheduled_flag_codec.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// An announcement that is sealed again within this has been deferred, and is no repetition.
constexpr LocalTimeUs min_repetition_interval_us = 2 * microseconds_per_second;

}  // namespace

std::size_t ScheduledFlagCodec::select_key_index(const FlagMessage& message) {
  if (message.kind == FlagMessageKind::echo) {
    return std::clamp(message.challenge == early_challenge_ ? early_key_index_ : 0,
                      keys_.get_current_index(), keys_.get_newest_index());
  }
  const LocalTimeUs now_us = keys_.get_local_time_us();
  const bool is_new = std::exchange(own_challenge_, message.challenge) != message.challenge;
  if (is_new || now_us - repetition_us_ >= min_repetition_interval_us) {
    repetition_count_ = is_new ? 0 : repetition_count_ + 1;
    repetition_us_ = now_us;
  }
  return keys_.get_announcement_index(repetition_count_);
}

FlagFrame ScheduledFlagCodec::seal_message(const FlagMessage& message, std::uint64_t nonce) {
  codec_.set_key(keys_.get_key(select_key_index(message)));
  return codec_.seal_message(message, nonce);
}

std::optional<FlagMessage> ScheduledFlagCodec::open_message(std::span<const std::uint8_t> payload) {
  if (payload.size() != flag_frame_bytes) {
    return std::nullopt;
  }
  for (auto index = keys_.get_current_index(); index <= keys_.get_newest_index(); ++index) {
    codec_.set_key(keys_.get_key(index));
    if (const std::optional<FlagMessage> message = codec_.open_message(payload)) {
      if (index > keys_.get_current_index() && message->kind == FlagMessageKind::announcement) {
        early_challenge_ = message->challenge;
        early_key_index_ = index;
      }
      return message;
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline::core
