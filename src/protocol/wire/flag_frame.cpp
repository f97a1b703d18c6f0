#include "protocol/wire/flag_frame.hpp"

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/key_derivation.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint8_t flag_key_domain = 0x81;
constexpr std::size_t nonce_bytes = 8;
using Plaintext = std::array<std::uint8_t, flag_frame_bytes - nonce_bytes - tag_bytes>;

/// The random bits take the place of the sender's number and the slot's time.
FrameContext make_frame_context(std::uint64_t nonce) {
  return {static_cast<RadioId>(nonce), static_cast<IncidentTimeUs>(nonce >> 16U)};
}

std::uint64_t pack_time(IncidentTimeS time_s) { return static_cast<std::uint32_t>(time_s); }

}  // namespace

FlagFrameCodec::FlagFrameCodec(const Provisioning& provisioning)
    : cipher_(derive_key(provisioning.key, flag_key_domain,
                         static_cast<std::uint64_t>(provisioning.incident_start_unix_s)),
              provisioning.radio_count),
      radio_count_(provisioning.radio_count) {}

FlagFrame FlagFrameCodec::seal_message(const FlagMessage& message, std::uint64_t nonce) {
  Plaintext plaintext{};
  store_little_endian(std::uint64_t{message.subject} |
                          std::uint64_t{static_cast<std::uint8_t>(message.kind)} << 13U |
                          (message.notice.is_raised ? 1ULL : 0) << 15U |
                          std::uint64_t{message.notice.sequence} << 16U |
                          pack_time(message.notice.time_s) << 32U,
                      std::span(plaintext).first(8));
  store_little_endian(message.challenge | pack_time(message.verified_time_s) << 32U,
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
  const FlagMessage message{
      .kind = static_cast<FlagMessageKind>(first_word >> 13U & 3U),
      .subject = static_cast<RadioId>(first_word % max_radio_count),
      .notice = {static_cast<IncidentTimeS>(first_word >> 32U), (first_word >> 15U & 1U) != 0,
                 static_cast<std::uint16_t>(first_word >> 16U),
                 static_cast<std::uint32_t>(load_little_endian(std::span(plaintext).last(4)))},
      .challenge = static_cast<std::uint32_t>(second_word),
      .verified_time_s = static_cast<IncidentTimeS>(second_word >> 32U)};
  const bool is_valid = message.kind <= FlagMessageKind::forward &&
                        message.subject < radio_count_ && message.notice.time_s > 0 &&
                        first_word >> 32U <= max_notice_time_s &&
                        second_word >> 32U <= max_notice_time_s;
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace ridgeline::core
