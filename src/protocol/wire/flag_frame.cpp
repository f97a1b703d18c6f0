#include "protocol/wire/flag_frame.hpp"

#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/notice_codec.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint8_t flag_key_domain = 0x81;
constexpr std::size_t nonce_bytes = 8;
using Plaintext = std::array<std::uint8_t, flag_frame_bytes - nonce_bytes - tag_bytes>;

/// The first byte of a table frame spares most other frames a decryption.
constexpr std::uint8_t table_marker = 0xf5;
constexpr std::size_t table_clear_bytes = 1 + nonce_bytes;

/// The random bits take the place of the sender's number and the slot's time. `salt` separates
/// table frames from flag frames.
FrameContext make_frame_context(std::uint64_t nonce, std::uint64_t salt = 0) {
  return {static_cast<RadioId>(nonce), static_cast<IncidentTimeUs>(nonce >> 16U), salt};
}

template <typename Coder>
void code_table_message(Coder& coder, std::uint32_t radio_count, TableMessage& message) {
  code_index(coder, UINT16_MAX + 1, message.table_hash.flags);
  code_index(coder, UINT8_MAX + 1, message.table_hash.notices);
  coder.code_flag(2, message.is_flags_only);
  coder.code_flag(2, message.has_slots);
  if (!message.has_slots) {
    coder.code_flag(2, message.is_in_long_outage);
  }
  code_index(coder, max_power_level_count, message.power_index);
  code_list(coder, message.bucket_hashes,
            [&](std::uint8_t& hash) { code_index(coder, bucket_hash_count, hash); });
  NumberModel gap_model = NumberModel::centered_on(1);
  BitModel has_time_model;
  TimeSeriesModel time_model;
  NoticeModel notice_model;
  std::uint32_t next_subject = 0;
  code_list(coder, message.notices, [&](NoticeEntry& entry) {
    std::uint32_t gap = (entry.subject + radio_count - next_subject) % radio_count;
    code_number(coder, gap_model, gap);
    entry.subject = static_cast<RadioId>((next_subject + gap) % radio_count);
    next_subject = entry.subject + 1U;
    code_notice(coder, notice_model, max_notice_time_s, entry.notice, [&](IncidentTimeS& time_s) {
      // A subject that knows no time issues the time 1, which would break the series.
      bool has_time = time_s != 1;
      coder.code_bit(has_time_model, has_time);
      if (has_time) {
        code_series_time(coder, time_model, max_notice_time_s, time_s);
      } else {
        time_s = 1;
      }
    });
  });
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

std::size_t FlagFrameCodec::seal_table_message(TableMessage& message,
                                               std::span<std::uint8_t> buffer) {
  std::array<std::uint8_t, max_frame_payload_bytes> plaintext{};
  RangeEncoder encoder(plaintext);
  code_table_message(encoder, radio_count_, message);
  const std::size_t body_bytes = encoder.finish();
  const std::size_t size = table_clear_bytes + body_bytes + tag_bytes;
  if (size <= buffer.size()) {
    buffer[0] = table_marker;
    store_little_endian(message.nonce, buffer.subspan(1, nonce_bytes));
    cipher_.seal(make_frame_context(message.nonce, table_marker),
                 std::span(plaintext).first(body_bytes), buffer.subspan(table_clear_bytes));
  }
  return size;
}

std::optional<TableMessage> FlagFrameCodec::open_table_message(
    std::span<const std::uint8_t> payload) {
  if (payload.size() < table_clear_bytes + tag_bytes || payload.size() > max_frame_payload_bytes ||
      payload[0] != table_marker) {
    return std::nullopt;
  }
  std::array<std::uint8_t, max_frame_payload_bytes> plaintext{};
  TableMessage message{.nonce = load_little_endian(payload.subspan(1, nonce_bytes))};
  if (!cipher_.open(make_frame_context(message.nonce, table_marker),
                    payload.subspan(table_clear_bytes), plaintext)) {
    return std::nullopt;
  }
  RangeDecoder decoder{std::span(plaintext).first(payload.size() - table_clear_bytes - tag_bytes)};
  code_table_message(decoder, radio_count_, message);
  return decoder.is_valid() ? std::optional(message) : std::nullopt;
}

}  // namespace ridgeline::core
