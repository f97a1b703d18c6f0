#include "protocol/orders/order_words.hpp"

#include <algorithm>
#include <span>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

template <typename Value>
std::uint64_t pack_field(Value value, unsigned shift) {
  return static_cast<std::uint32_t>(value) * (std::uint64_t{1} << shift);
}

template <typename Value>
Value unpack_field(std::uint64_t word, unsigned shift, unsigned bit_count) {
  return static_cast<Value>(word >> shift & ((std::uint64_t{1} << bit_count) - 1));
}

std::uint64_t pack_key(OrderKey key) {
  return pack_field(key.time_s, 0) | pack_field(key.nonce, 32);
}

OrderWords pack_header(const OrderHeader& header) {
  const OrderBody& body = header.body;
  return {pack_key(header.key) | pack_field(header.has_body, 48) | pack_field(header.is_ended, 49) |
              pack_field(body.addressee_count, 50),
          pack_field(body.issuer, 0) | pack_field(body.audience_label, 16) |
              pack_field(body.point_label, 32) | pack_field(body.kind, 48) |
              pack_field(body.audience, 52) | pack_field(body.has_point, 56) |
              pack_field(body.is_replacement, 57),
          pack_field(body.east_m, 0) | pack_field(body.north_m, 32)};
}

/// Omits the fields that the others exclude, and those out of range.
OrderHeader unpack_header(const OrderLayout& layout, const OrderWords& words) {
  OrderHeader header{unpack_key(words[0]), unpack_field<bool>(words[0], 48, 1),
                     unpack_field<bool>(words[0], 49, 1)};
  if (!header.has_body) {
    return header;
  }
  OrderBody& body = header.body;
  body.issuer = unpack_field<RadioId>(words[1], 0, 16) % layout.get_radio_count();
  body.kind = unpack_field<OrderKind>(words[1], 48, 2);
  body.audience = unpack_field<Audience>(words[1], 52, 2);
  body.has_point = unpack_field<bool>(words[1], 56, 1);
  body.is_replacement = unpack_field<bool>(words[1], 57, 1);
  if (body.audience != Audience::everyone) {
    body.addressee_count =
        std::clamp<RadioId>(unpack_field<RadioId>(words[0], 50, 14), 1, layout.get_radio_count());
    body.audience_label = unpack_field<LabelId>(words[1], 16, 16);
  }
  if (body.has_point) {
    body.point_label = unpack_field<LabelId>(words[1], 32, 16);
    body.east_m = unpack_field<std::int32_t>(words[2], 0, 32) % (OrderBody::max_coordinate_m + 1);
    body.north_m = unpack_field<std::int32_t>(words[2], 32, 32) % (OrderBody::max_coordinate_m + 1);
  }
  return header;
}

ReceiptBlock unpack_block(std::size_t radio_count, const OrderWords& words) {
  ReceiptBlock block{unpack_key(words[0])};
  store_little_endian(words[1], std::span(block.receipts.bytes).first(8));
  store_little_endian(words[2], std::span(block.receipts.bytes).last(8));
  for (std::size_t offset = radio_count; offset < ReceiptArray::size; ++offset) {
    block.receipts.set_receipt(offset, Receipt::not_addressed);
  }
  return block;
}

}  // namespace

OrderKey unpack_key(std::uint64_t word) {
  return {unpack_field<IncidentTimeS>(word, 0, order_time_bits),
          unpack_field<std::uint16_t>(word, 32, order_nonce_bits)};
}

OrderWords pack_order_value(const OrderValue& value) {
  if (const auto* header = std::get_if<OrderHeader>(&value)) {
    return pack_header(*header);
  }
  if (const auto* block = std::get_if<ReceiptBlock>(&value)) {
    const std::span bytes(block->receipts.bytes);
    return {pack_key(block->key), load_little_endian(bytes.first(8)),
            load_little_endian(bytes.last(8))};
  }
  const CommandAcknowledgment& acknowledgment = *std::get_if<CommandAcknowledgment>(&value);
  return {pack_field(acknowledgment.time_s, 0) | pack_field(acknowledgment.notice_tag, 32), 0, 0};
}

std::optional<OrderValue> unpack_order_value(const OrderLayout& layout, OrderIndex index,
                                             const OrderWords& words) {
  const IncidentTimeS time_s = unpack_key(words[0]).time_s;
  OrderValue value = CommandAcknowledgment{
      time_s, unpack_field<std::uint32_t>(words[0], 32, CommandAcknowledgment::tag_bits)};
  if (OrderLayout::is_header(index)) {
    value = unpack_header(layout, words);
  } else if (layout.is_block(index)) {
    value = unpack_block(layout.get_block_size(index), words);
  }
  return time_s > 0 && pack_order_value(value) == words ? std::optional(value) : std::nullopt;
}

std::uint64_t hash_order_words(std::uint64_t seed, OrderIndex index,
                               std::span<const std::uint64_t> words) {
  std::uint64_t hash = mix_bits(seed + index);
  for (const std::uint64_t word : words) {
    hash = mix_bits(hash ^ word);
  }
  return hash;
}

}  // namespace ridgeline::core
