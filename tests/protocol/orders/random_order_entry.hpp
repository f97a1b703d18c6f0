#pragma once

#include <random>

#include "protocol/orders/order_entry.hpp"

namespace ridgeline::core {

inline OrderBody draw_order_body(const OrderLayout& layout, std::mt19937_64& random) {
  const auto draw_coordinate_m = [&] {
    return static_cast<std::int32_t>(random() % (2 * OrderBody::max_coordinate_m + 1)) -
           OrderBody::max_coordinate_m;
  };
  OrderBody body;
  body.issuer = static_cast<RadioId>(random() % layout.get_radio_count());
  body.kind = static_cast<OrderKind>(random() % order_kind_names.size());
  body.audience = static_cast<Audience>(random() % audience_names.size());
  body.audience_label = body.audience == Audience::everyone ? 0 : random();
  body.addressee_count =
      body.audience == Audience::everyone ? 0 : 1 + random() % layout.get_radio_count();
  body.is_replacement = random() % 2 == 0;
  body.has_point = random() % 2 == 0;
  if (body.has_point) {
    body.point_label = random();
    body.east_m = draw_coordinate_m();
    body.north_m = draw_coordinate_m();
  }
  return body;
}

/// Returns an entry as a frame can have it. It is of one of the first `slot_count` slots or
/// subjects, and its time and nonce are each one of `key_count` values.
inline OrderEntry draw_shared_entry(const OrderLayout& layout, std::mt19937_64& random,
                                    std::size_t slot_count = max_order_count,
                                    std::uint32_t key_count = max_order_time_s) {
  const OrderKey key{static_cast<IncidentTimeS>(1 + random() % key_count),
                     static_cast<std::uint16_t>(random() % key_count % (1U << order_nonce_bits))};
  const auto slot = static_cast<OrderIndex>(random() % slot_count);
  const auto radio = static_cast<RadioId>(random() % layout.get_radio_count());
  switch (random() % 8) {
    case 0:
      return {slot, OrderHeader{.key = key, .is_ended = random() % 2 == 0}};
    case 1:
    case 2:
      return {slot, OrderHeader{key, true, false, draw_order_body(layout, random)}};
    case 3:
      return {layout.get_subject_index(slot_count < max_order_count ? 0 : radio),
              CommandAcknowledgment{
                  key.time_s,
                  static_cast<std::uint32_t>(random() % (1U << CommandAcknowledgment::tag_bits))}};
    default:
      break;
  }
  const OrderIndex index = layout.get_block_index(slot, radio);
  ReceiptBlock block{key};
  for (std::size_t offset = 0; offset < layout.get_block_size(index); ++offset) {
    block.receipts.set_receipt(offset, static_cast<Receipt>(random() % receipt_names.size()));
  }
  return {index, block};
}

}  // namespace ridgeline::core
