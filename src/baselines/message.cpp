#include "baselines/message.hpp"

#include <mbedtls/cmac.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "protocol/platform/key_derivation.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::baselines {
namespace {

constexpr std::uint8_t key_domain = 0x40;
constexpr unsigned time_bits = 10;
constexpr IncidentTimeS time_mask = (1 << time_bits) - 1;
constexpr unsigned hop_bits = 3;
constexpr unsigned bound_bits = 6;
constexpr unsigned small_field_bits = 8;
constexpr unsigned coordinate_bits = 18;

/// Little-endian bit string of at most 128 bits.
struct Bits {
  __uint128_t value = 0;
  unsigned count = 0;
};

struct BitWriter : Bits {
  template <typename Field>
  void transfer_field(const Field& field, unsigned width, std::int32_t unit = 1,
                      std::int32_t bias = 0) {
    const auto code = static_cast<std::uint32_t>(static_cast<std::int32_t>(field) / unit + bias);
    value |= static_cast<__uint128_t>(code & ((1U << width) - 1)) << count;
    count += width;
  }
};

struct BitReader : Bits {
  template <typename Field>
  void transfer_field(Field& field, unsigned width, std::int32_t unit = 1, std::int32_t bias = 0) {
    const auto code = static_cast<std::int32_t>((value >> count) & ((1U << width) - 1));
    field = static_cast<Field>((code - bias) * unit);
    count += width;
  }
};

/// Defines the wire layout for both directions. Only the low bits of the time are transferred.
template <typename Stream>
void transfer_message(Stream& stream, Message& message, std::uint32_t radio_count) {
  Fix& fix = message.fix;
  stream.transfer_field(message.source, static_cast<unsigned>(std::bit_width(radio_count - 1)));
  stream.transfer_field(fix.time_s, time_bits);
  stream.transfer_field(message.remaining_hop_count, hop_bits);
  stream.transfer_field(message.accuracy_m, bound_bits);
  stream.transfer_field(message.has_emergency, 1);
  stream.transfer_field(message.is_aboard, 1);
  if (message.is_aboard) {
    stream.transfer_field(message.speed_ceiling_mps, bound_bits);
  }
  bool has_velocity = fix.velocity != Velocity{};
  stream.transfer_field(has_velocity, 1);
  if (has_velocity) {
    for (std::int16_t* axis_cmps : {&fix.velocity.east_cmps, &fix.velocity.north_cmps}) {
      stream.transfer_field(*axis_cmps, small_field_bits, velocity_unit_cmps, max_small_field);
    }
  }
  stream.transfer_field(message.is_delta, 1);
  const unsigned width = message.is_delta ? small_field_bits : coordinate_bits;
  for (std::int32_t* axis_cm : {&fix.position.east_cm, &fix.position.north_cm}) {
    stream.transfer_field(*axis_cm, width, position_unit_cm, 1 << (width - 1));
  }
}

void check_status(int status) {
  if (status != 0) {
    throw std::runtime_error("mbedTLS failed to compute an AES-CMAC tag");
  }
}

}  // namespace

MessageCodec::MessageCodec(const Provisioning& provisioning, std::size_t min_payload_bytes)
    : radio_count_(provisioning.radio_count), min_payload_bytes_(min_payload_bytes) {
  mbedtls_cipher_init(&cipher_);
  check_status(
      mbedtls_cipher_setup(&cipher_, mbedtls_cipher_info_from_type(MBEDTLS_CIPHER_AES_128_ECB)));
  const IncidentKey key =
      core::derive_key(provisioning.key, key_domain, core::hash_provisioning(provisioning));
  check_status(mbedtls_cipher_cmac_starts(&cipher_, key.data(), key.size() * 8));
}

MessageCodec::~MessageCodec() { mbedtls_cipher_free(&cipher_); }

std::vector<std::uint8_t> MessageCodec::encode_message(const Message& message) {
  BitWriter writer;
  Message fields = message;
  transfer_message(writer, fields, radio_count_);
  std::vector<std::uint8_t> payload;
  for (unsigned shift = 0; shift < writer.count; shift += 8) {
    payload.push_back(static_cast<std::uint8_t>(writer.value >> shift));
  }
  payload.resize(std::max(payload.size() + tag_bytes, min_payload_bytes_) - tag_bytes);
  const auto tag = compute_tag(payload, message.fix.time_s);
  payload.insert(payload.end(), tag.begin(), tag.begin() + tag_bytes);
  return payload;
}

std::optional<Message> MessageCodec::decode_message(std::span<const std::uint8_t> payload,
                                                    IncidentTimeS latest_time_s) {
  if (payload.size() <= tag_bytes) {
    return std::nullopt;
  }
  const auto body = payload.first(payload.size() - tag_bytes);
  BitReader reader;
  for (std::size_t index = 0; index < std::min(body.size(), max_message_bytes); ++index) {
    reader.value |= static_cast<__uint128_t>(body[index]) << (8 * index);
  }
  Message message;
  transfer_message(reader, message, radio_count_);
  message.fix.time_s = latest_time_s - ((latest_time_s - message.fix.time_s) & time_mask);
  const auto tag = compute_tag(body, message.fix.time_s);
  if (!std::equal(tag.begin(), tag.begin() + tag_bytes, payload.last(tag_bytes).begin()) ||
      message.source >= radio_count_) {
    return std::nullopt;
  }
  return message;
}

std::array<std::uint8_t, 16> MessageCodec::compute_tag(std::span<const std::uint8_t> body,
                                                       IncidentTimeS time_s) {
  const auto time_bytes = std::bit_cast<std::array<std::uint8_t, sizeof(time_s)>>(time_s);
  std::array<std::uint8_t, 16> tag{};
  check_status(mbedtls_cipher_cmac_reset(&cipher_));
  check_status(mbedtls_cipher_cmac_update(&cipher_, time_bytes.data(), time_bytes.size()));
  check_status(mbedtls_cipher_cmac_update(&cipher_, body.data(), body.size()));
  check_status(mbedtls_cipher_cmac_finish(&cipher_, tag.data()));
  return tag;
}

}  // namespace ridgeline::baselines
