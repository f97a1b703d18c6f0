#include "protocol/wire/flag_frame.hpp"

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint8_t flag_key_domain = 0x81;
constexpr std::size_t nonce_bytes = 8;
using Plaintext = std::array<std::uint8_t, flag_frame_bytes - nonce_bytes - tag_bytes>;

/// The random bits take the place of the sender's number and the slot's time.
FrameContext make_frame_context(std::uint64_t nonce) {
  return {static_cast<RadioId>(nonce), static_cast<IncidentTimeUs>(nonce >> 16U)};
}

IncidentKey derive_flag_key(const IncidentKey& key, std::int64_t start_unix_s) {
  return derive_key(key, flag_key_domain, static_cast<std::uint64_t>(start_unix_s));
}

std::uint64_t pack_time(IncidentTimeS time_s) { return static_cast<std::uint32_t>(time_s); }

}  // namespace

FlagFrameCodec::FlagFrameCodec(const Provisioning& provisioning)
    : key_(provisioning.key),
      start_unix_s_(provisioning.incident_start_unix_s),
      cipher_(derive_flag_key(key_, start_unix_s_), provisioning.radio_count),
      radio_count_(provisioning.radio_count) {}

void FlagFrameCodec::set_key(const IncidentKey& key) {
  if (key != key_) {
    key_ = key;
    cipher_.set_key(derive_flag_key(key, start_unix_s_));
  }
}

FlagFrame FlagFrameCodec::seal_message(const FlagMessage& message, std::uint64_t nonce) {
  Plaintext plaintext{};
  const bool is_bounded = message.verified_time_s == 0 && message.notice.latest_time_s > 0;
  const IncidentTimeS extra_time_s =
      is_bounded ? message.notice.latest_time_s : message.verified_time_s;
  store_little_endian(
      std::uint64_t{message.subject} |
          std::uint64_t{static_cast<std::uint8_t>(message.kind)} << 13U |
          (message.notice.is_provisional_raise ? 1ULL : 0) << 14U |
          (message.notice.is_raised ? 1ULL : 0) << 15U |
          std::uint64_t{message.notice.sequence} << 16U | pack_time(message.notice.time_s) << 32U |
          (message.notice.is_first_raise ? 1ULL : 0) << 62U | (is_bounded ? 1ULL : 0) << 63U,
      std::span(plaintext).first(8));
  store_little_endian(message.challenge |
                          pack_time(std::min(extra_time_s, max_verified_time_s)) << 26U |
                          std::uint64_t{message.notice.lineage_root} << 48U,
                      std::span(plaintext).subspan(8, 8));
  store_little_endian(message.notice.lineage, std::span(plaintext).last(4));
  FlagFrame frame{};
  store_little_endian(nonce, std::span(frame).first(nonce_bytes));
  cipher_.seal(make_frame_context(nonce), plaintext, std::span(frame).subspan(nonce_bytes));
  return frame;
}

std::optional<FlagMessage> FlagFrameCodec::open_message(std::span<const std::uint8_t> payload) {
  Plaintext plaintext{};
  if (payload.size() != flag_frame_bytes ||
      !cipher_.open(make_frame_context(load_little_endian(payload.first(nonce_bytes))),
                    payload.subspan(nonce_bytes), plaintext)) {
    return std::nullopt;
  }
  const std::uint64_t first_word = load_little_endian(std::span(plaintext).first(8));
  const std::uint64_t second_word = load_little_endian(std::span(plaintext).subspan(8, 8));
  const auto time_s = static_cast<IncidentTimeS>(first_word << 2U >> 34U);
  const bool is_bounded = first_word >> 63U != 0;
  const auto extra_time_s =
      static_cast<IncidentTimeS>((second_word >> 26U) % (max_verified_time_s + 1));
  const FlagMessage message{
      .kind = static_cast<FlagMessageKind>(first_word >> 13U & 1U),
      .subject = static_cast<RadioId>(first_word % max_radio_count),
      .notice = {time_s, (first_word >> 15U & 1U) != 0,
                 static_cast<std::uint16_t>(first_word >> 16U),
                 static_cast<std::uint32_t>(load_little_endian(std::span(plaintext).last(4))),
                 static_cast<std::uint16_t>(second_word >> 48U), (first_word >> 14U & 1U) != 0,
                 (first_word >> 62U & 1U) != 0, is_bounded ? extra_time_s : 0},
      .challenge = static_cast<std::uint32_t>(second_word % challenge_count),
      .verified_time_s = is_bounded ? 0 : extra_time_s};
  const bool is_valid = message.subject < radio_count_ && time_s > 0;
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace ridgeline::core
