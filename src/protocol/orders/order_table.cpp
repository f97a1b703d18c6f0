#include "protocol/orders/order_table.hpp"

#include <algorithm>
#include <tuple>

#include "protocol/orders/order_words.hpp"
#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

OrderWords pack_body(const OrderBody& body) { return pack_order_value(OrderHeader{.body = body}); }

}  // namespace

OrderTable::OrderTable(std::size_t radio_count, std::optional<RadioId> own_id)
    : layout_(radio_count),
      own_id_(own_id),
      blocks_(max_order_count * layout_.get_block_count()),
      acknowledgments_(radio_count),
      changes_{IndexSet(layout_.get_entry_count()), IndexSet(layout_.get_entry_count()),
               IndexSet(layout_.get_entry_count()), IndexSet(layout_.get_entry_count())} {}

CommandAcknowledgment OrderTable::get_acknowledgment(RadioId subject) const {
  const std::uint64_t bits = load_little_endian(acknowledgments_[subject]);
  return {static_cast<IncidentTimeS>(bits >> CommandAcknowledgment::tag_bits),
          static_cast<std::uint32_t>(bits % (1U << CommandAcknowledgment::tag_bits))};
}

Receipt OrderTable::get_receipt(OrderIndex slot, RadioId radio) const {
  const OrderHeader& header = headers_[slot];
  const bool is_implied =
      header.has_body && header.body.audience == Audience::everyone && radio != header.body.issuer;
  return std::max(
      get_receipts(layout_.get_block_index(slot, radio)).get_receipt(radio % ReceiptArray::size),
      is_implied ? Receipt::pending : Receipt::not_addressed);
}

bool OrderTable::is_complete(OrderIndex slot) const {
  const OrderHeader& header = headers_[slot];
  std::size_t count = 0;
  for (RadioId radio = 0; radio < layout_.get_radio_count() && count < header.body.addressee_count;
       ++radio) {
    count += get_receipt(slot, radio) != Receipt::not_addressed ? 1 : 0;
  }
  return header.has_body && count == header.body.addressee_count;
}

bool OrderTable::has_pending_order(RadioId radio) const {
  for (OrderIndex slot = 0; slot < max_order_count; ++slot) {
    if (headers_[slot].has_body && !headers_[slot].is_ended &&
        get_receipt(slot, radio) == Receipt::pending) {
      return true;
    }
  }
  return false;
}

OrderValue OrderTable::get_value(OrderIndex index) const {
  if (layout_.is_acknowledgment(index)) {
    return get_acknowledgment(index - layout_.get_subject_index(0));
  }
  const OrderHeader& header = headers_[layout_.get_slot(index)];
  return OrderLayout::is_header(index) ? OrderValue(header)
                                       : ReceiptBlock{header.key, get_receipts(index)};
}

bool OrderTable::is_shared(OrderIndex index) const {
  if (layout_.is_acknowledgment(index)) {
    return acknowledgments_[index - layout_.get_subject_index(0)] != PackedAcknowledgment{};
  }
  const OrderHeader& header = headers_[layout_.get_slot(index)];
  return header.key.time_s > 0 &&
         (OrderLayout::is_header(index) || (!header.is_ended && !get_receipts(index).is_empty()));
}

std::optional<OrderValue> OrderTable::find_shared_value(OrderIndex index) const {
  if (!is_shared(index)) {
    return std::nullopt;
  }
  return OrderLayout::is_header(index) && headers_[index].is_ended
             ? OrderHeader{.key = headers_[index].key, .is_ended = true}
             : get_value(index);
}

std::uint64_t OrderTable::hash_entry(OrderIndex index) const {
  const std::optional<OrderValue> value = find_shared_value(index);
  return value ? hash_order_words(0, index, pack_order_value(*value)) : 0;
}

std::uint64_t OrderTable::hash_slot(OrderIndex slot) const {
  std::uint64_t hash = hash_entry(slot);
  for (OrderIndex block = 0; block < layout_.get_block_count(); ++block) {
    hash ^= hash_entry(layout_.get_block_index(slot, 0) + block);
  }
  return hash;
}

void OrderTable::record_change(OrderIndex index) {
  changes_.unstored.insert(index);
  changes_.unforwarded.insert(index);
}

void OrderTable::set_header(OrderIndex slot, const OrderHeader& header) {
  hash_ ^= hash_slot(slot);
  if (header.key != headers_[slot].key) {
    std::fill_n(blocks_.begin() + std::ptrdiff_t{slot} * layout_.get_block_count(),
                layout_.get_block_count(), ReceiptArray{});
  }
  headers_[slot] = header;
  hash_ ^= hash_slot(slot);
  record_change(slot);
}

void OrderTable::set_receipts(OrderIndex index, const ReceiptArray& receipts) {
  hash_ ^= hash_entry(index);
  blocks_[index - max_order_count] = receipts;
  hash_ ^= hash_entry(index);
}

bool OrderTable::merge_header(OrderIndex slot, const OrderHeader& header) {
  const OrderHeader& held = headers_[slot];
  OrderHeader joined = held.key < header.key ? header : held;
  if (header.key == held.key) {
    // Only a forgery or a collision of nonces gives one key two bodies.
    joined.has_body = header.has_body || held.has_body;
    if (header.has_body && (!held.has_body || pack_body(held.body) < pack_body(header.body))) {
      joined.body = header.body;
    }
    joined.is_ended = header.is_ended || held.is_ended;
  }
  if (joined == held) {
    return false;
  }
  set_header(slot, joined);
  return true;
}

bool OrderTable::merge_block(OrderIndex index, const ReceiptBlock& block) {
  const OrderIndex slot = layout_.get_slot(index);
  const bool has_new_key = merge_header(slot, {.key = block.key});
  const OrderHeader& header = headers_[slot];
  if (block.key != header.key || block.receipts == get_receipts(index)) {
    return has_new_key;
  }
  ReceiptArray joined = get_receipts(index);
  const bool has_list = header.has_body && header.body.audience != Audience::everyone;
  for (std::size_t offset = 0; offset < ReceiptArray::size; ++offset) {
    const Receipt held = joined.get_receipt(offset);
    const Receipt stated = block.receipts.get_receipt(offset);
    if (stated > held) {
      joined.set_receipt(offset, stated);
      if (held == Receipt::not_addressed && (has_list || stated == Receipt::pending)) {
        changes_.unforwarded_addressees.insert(index);
      }
    }
  }
  if (joined == get_receipts(index)) {
    return has_new_key;
  }
  set_receipts(index, joined);
  record_change(index);
  return true;
}

bool OrderTable::merge_acknowledgment(OrderIndex index,
                                      const CommandAcknowledgment& acknowledgment) {
  const RadioId subject = index - layout_.get_subject_index(0);
  const CommandAcknowledgment held = get_acknowledgment(subject);
  if (std::tie(acknowledgment.time_s, acknowledgment.notice_tag) <=
      std::tie(held.time_s, held.notice_tag)) {
    return false;
  }
  hash_ ^= hash_entry(index);
  store_little_endian(static_cast<std::uint64_t>(acknowledgment.time_s)
                              << CommandAcknowledgment::tag_bits |
                          acknowledgment.notice_tag,
                      acknowledgments_[subject]);
  hash_ ^= hash_entry(index);
  record_change(index);
  return true;
}

bool OrderTable::merge_entry(const OrderEntry& entry) {
  if (const auto* acknowledgment = std::get_if<CommandAcknowledgment>(&entry.value)) {
    return merge_acknowledgment(entry.index, *acknowledgment);
  }
  const auto* header = std::get_if<OrderHeader>(&entry.value);
  const bool has_changed = header != nullptr
                               ? merge_header(entry.index, *header)
                               : merge_block(entry.index, *std::get_if<ReceiptBlock>(&entry.value));
  const OrderIndex slot = layout_.get_slot(entry.index);
  if (own_id_ && headers_[slot].has_body && !headers_[slot].is_ended &&
      get_receipt(slot, *own_id_) == Receipt::pending) {
    raise_own_receipt(slot, Receipt::delivered);
  }
  return has_changed;
}

void OrderTable::raise_own_receipt(OrderIndex slot, Receipt receipt) {
  if (!own_id_ || get_receipt(slot, *own_id_) >= receipt) {
    return;
  }
  const OrderIndex index = layout_.get_block_index(slot, *own_id_);
  ReceiptArray receipts = get_receipts(index);
  receipts.set_receipt(*own_id_ % ReceiptArray::size, receipt);
  set_receipts(index, receipts);
  changes_.unstored.insert(index);
  changes_.own_receipts.insert(index);
}

}  // namespace ridgeline::core
