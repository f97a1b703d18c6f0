#pragma once

#include <array>
#include <cstdint>

#include "protocol/orders/order_entry.hpp"
#include "protocol/wire/field_codec.hpp"

namespace ridgeline::core {

/// The code of the order entries of one frame. Its probabilities are part of the wire format.
class OrderModel {
 public:
  explicit OrderModel(std::size_t radio_count) : layout_(radio_count) {}

  [[nodiscard]] const OrderLayout& get_layout() const { return layout_; }

  /// Codes a list that is not empty. Calls `fits` after each entry, and stops if it returns false.
  template <typename Coder, typename List, typename Fits>
  void code_entries(Coder& coder, List& entries, Fits fits) {
    BitModel is_successor_model;
    for (std::size_t count = 0;;) {
      if (!Coder::is_encoder && !require(coder, entries.append({}))) {
        return;
      }
      OrderEntry& entry = entries[count];
      const std::size_t successor = count > 0 ? entries[count - 1].index + 1U : 0;
      bool is_successor = count > 0 && entry.index == successor;
      if (count > 0 && successor < layout_.get_entry_count()) {
        coder.code_bit(is_successor_model, is_successor);
      }
      entry.index = is_successor ? static_cast<OrderIndex>(successor)
                                 : code_field(coder, layout_.get_entry_count(), entry.index);
      code_value(coder, entry.index, entry.value);
      ++count;
      if (!fits(count) || !code_field(coder, 2, count < entries.size())) {
        return;
      }
    }
  }

  /// `index` must be below the layout's entry count.
  template <typename Coder>
  void code_value(Coder& coder, OrderIndex index, OrderValue& value) {
    if (OrderLayout::is_header(index)) {
      code_header(coder, select_alternative<OrderHeader>(value));
    } else if (layout_.is_block(index)) {
      code_block(coder, layout_.get_block_size(index), select_alternative<ReceiptBlock>(value));
    } else {
      auto& acknowledgment = select_alternative<CommandAcknowledgment>(value);
      code_time(coder, acknowledgment.time_s);
      code_bits(coder, CommandAcknowledgment::tag_bits, acknowledgment.notice_tag);
    }
  }

 private:
  static constexpr std::size_t receipt_count = receipt_names.size();

  template <typename Coder, typename Field>
  static Field code_field(Coder& coder, std::size_t count, Field field) {
    code_index(coder, count, field);
    return field;
  }

  template <typename Coder>
  static void code_time(Coder& coder, IncidentTimeS& time_s) {
    auto bits = static_cast<std::uint32_t>(time_s);
    code_bits(coder, order_time_bits, bits);
    time_s = static_cast<IncidentTimeS>(bits);
    require(coder, time_s > 0);
  }

  template <typename Coder>
  static void code_coordinate(Coder& coder, std::int32_t& coordinate_m) {
    constexpr std::int32_t max_m = OrderBody::max_coordinate_m;
    coordinate_m = code_field(coder, 2 * max_m + 1, coordinate_m + max_m) - max_m;
  }

  template <typename Coder>
  void code_key(Coder& coder, OrderKey& key) {
    bool is_repeated = previous_key_.time_s > 0 && key == previous_key_;
    if (previous_key_.time_s > 0) {
      coder.code_bit(is_key_repeated_, is_repeated);
    }
    if (!is_repeated) {
      code_time(coder, key.time_s);
      code_index(coder, 1U << order_nonce_bits, key.nonce);
      previous_key_ = key;
    }
    key = previous_key_;
  }

  template <typename Coder>
  void code_header(Coder& coder, OrderHeader& header) {
    code_key(coder, header.key);
    coder.code_flag(2, header.is_ended);
    if (header.is_ended || (coder.code_flag(2, header.has_body), !header.has_body)) {
      return;
    }
    OrderBody& body = header.body;
    code_index(coder, layout_.get_radio_count(), body.issuer);
    body.kind = code_field(coder, order_kind_names.size(), body.kind);
    body.audience = code_field(coder, audience_names.size(), body.audience);
    body.is_replacement = code_field(coder, 2, body.is_replacement);
    body.has_point = code_field(coder, 2, body.has_point);
    if (body.audience != Audience::everyone) {
      body.addressee_count =
          1 + code_field(coder, layout_.get_radio_count(), body.addressee_count - 1);
      code_index(coder, UINT16_MAX + 1, body.audience_label);
    }
    if (body.has_point) {
      code_index(coder, UINT16_MAX + 1, body.point_label);
      code_coordinate(coder, body.east_m);
      code_coordinate(coder, body.north_m);
    }
  }

  /// Crews have consecutive numbers, and radios report in that order, so receipts form runs.
  template <typename Coder>
  void code_block(Coder& coder, std::size_t radio_count, ReceiptBlock& block) {
    code_key(coder, block.key);
    // GCC 12 reports a false overflow for a bytewise write into the variant.
    ReceiptArray receipts = block.receipts;
    for (std::size_t offset = 0; offset < radio_count; ++offset) {
      const auto stated = static_cast<std::size_t>(receipts.get_receipt(offset));
      const std::size_t distance = (stated + receipt_count - previous_receipt_) % receipt_count;
      std::size_t coded = 0;
      for (bool is_larger = true; is_larger && coded + 1 < receipt_count;) {
        is_larger = distance > coded;
        coder.code_bit(is_larger_[previous_receipt_][coded], is_larger);
        coded += is_larger ? 1 : 0;
      }
      previous_receipt_ = (previous_receipt_ + coded) % receipt_count;
      receipts.set_receipt(offset, static_cast<Receipt>(previous_receipt_));
    }
    block.receipts = receipts;
  }

  using DistanceModel = std::array<BitModel, receipt_count - 1>;
  static constexpr DistanceModel distance_prior = {BitModel{5, 1}, BitModel{2, 2}, BitModel{2, 2}};

  OrderLayout layout_;
  OrderKey previous_key_;
  BitModel is_key_repeated_;
  std::size_t previous_receipt_ = 0;
  /// The cyclic distance from the previous receipt in unary, by that receipt.
  std::array<DistanceModel, receipt_count> is_larger_ = {distance_prior, distance_prior,
                                                         distance_prior, distance_prior};
};

}  // namespace ridgeline::core
