#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <tuple>
#include <variant>

#include "protocol/order.hpp"

/// The entries of the replicated table that stand for orders. See journal/orders.md.
namespace ridgeline::core {

inline constexpr unsigned order_time_bits = 22;
inline constexpr unsigned order_nonce_bits = 12;
inline constexpr IncidentTimeS max_order_time_s = (1 << order_time_bits) - 1;
/// An exchange frame of this size holds any one entry.
inline constexpr std::size_t min_order_frame_bytes = 48;

/// Identifies the order in a slot. A greater key replaces the slot's whole state.
struct OrderKey {
  /// 0 in an unused slot.
  IncidentTimeS time_s = 0;
  std::uint16_t nonce = 0;
  friend bool operator==(const OrderKey&, const OrderKey&) = default;
  friend bool operator<(const OrderKey& first, const OrderKey& second) {
    return std::tie(first.time_s, first.nonce) < std::tie(second.time_s, second.nonce);
  }
};

/// What the issuer has stated. It never changes.
struct OrderBody {
  static constexpr std::int32_t max_coordinate_m = max_coordinate_cm / 100;

  std::int32_t east_m = 0;
  std::int32_t north_m = 0;
  RadioId issuer = 0;
  /// Of a list, from 1 to the radio count. It tells whether a radio has all blocks.
  std::uint16_t addressee_count = 0;
  LabelId audience_label = 0;
  LabelId point_label = 0;
  OrderKind kind = OrderKind::evacuate;
  Audience audience = Audience::everyone;
  bool has_point = false;
  bool is_replacement = false;
  friend bool operator==(const OrderBody&, const OrderBody&) = default;
};

/// Without a body and not ended, it states that its sender lacks the order.
struct OrderHeader {
  OrderKey key{};
  bool has_body = false;
  bool is_ended = false;
  OrderBody body{};
  friend bool operator==(const OrderHeader&, const OrderHeader&) = default;
};

/// The `Receipt` of each of `size` consecutive radios, in two bits.
struct ReceiptArray {
  static constexpr std::size_t size = 64;

  [[nodiscard]] Receipt get_receipt(std::size_t offset) const {
    return static_cast<Receipt>(bytes[offset / 4] >> (offset % 4 * 2) & 3U);
  }
  void set_receipt(std::size_t offset, Receipt receipt) {
    const std::size_t shift = offset % 4 * 2;
    bytes[offset / 4] = static_cast<std::uint8_t>((bytes[offset / 4] & ~(3U << shift)) |
                                                  static_cast<unsigned>(receipt) << shift);
  }
  [[nodiscard]] bool is_empty() const { return *this == ReceiptArray{}; }

  std::array<std::uint8_t, size / 4> bytes{};
  friend bool operator==(const ReceiptArray&, const ReceiptArray&) = default;
};

/// It states both the addressees and their progress. An order to everyone omits `Receipt::pending`.
struct ReceiptBlock {
  OrderKey key{};
  ReceiptArray receipts{};
  friend bool operator==(const ReceiptBlock&, const ReceiptBlock&) = default;
};

/// A command post's acknowledgment of one subject's emergency. The greater one wins.
struct CommandAcknowledgment {
  static constexpr unsigned tag_bits = 26;

  /// 0 if there is none.
  IncidentTimeS time_s = 0;
  /// A hash of the raise's notice.
  std::uint32_t notice_tag = 0;
  friend bool operator==(const CommandAcknowledgment&, const CommandAcknowledgment&) = default;
};

/// The entry's index determines the alternative; see `OrderLayout`.
using OrderValue = std::variant<OrderHeader, ReceiptBlock, CommandAcknowledgment>;
using OrderIndex = std::uint16_t;

struct OrderEntry {
  OrderIndex index = 0;
  OrderValue value;
  friend bool operator==(const OrderEntry&, const OrderEntry&) = default;
};

/// Numbers the entries: each slot's header, each slot's blocks, and each subject's acknowledgment.
class OrderLayout {
 public:
  constexpr explicit OrderLayout(std::size_t radio_count)
      : radio_count_(static_cast<RadioId>(radio_count)),
        block_count_(
            static_cast<OrderIndex>((radio_count + ReceiptArray::size - 1) / ReceiptArray::size)) {}

  [[nodiscard]] RadioId get_radio_count() const { return radio_count_; }
  /// Returns the number of blocks of one slot.
  [[nodiscard]] OrderIndex get_block_count() const { return block_count_; }
  [[nodiscard]] OrderIndex get_entry_count() const { return get_subject_index(radio_count_); }

  [[nodiscard]] static bool is_header(OrderIndex index) { return index < max_order_count; }
  [[nodiscard]] bool is_acknowledgment(OrderIndex index) const {
    return index >= get_subject_index(0);
  }
  [[nodiscard]] bool is_block(OrderIndex index) const {
    return !is_header(index) && !is_acknowledgment(index);
  }

  /// A slot is also the index of its header.
  [[nodiscard]] OrderIndex get_slot(OrderIndex index) const {
    return is_header(index) ? index : (index - max_order_count) / block_count_;
  }
  [[nodiscard]] OrderIndex get_block_index(OrderIndex slot, RadioId radio) const {
    return max_order_count + std::size_t{slot} * block_count_ + radio / ReceiptArray::size;
  }
  [[nodiscard]] constexpr OrderIndex get_subject_index(RadioId subject) const {
    return max_order_count * (1 + block_count_) + subject;
  }
  /// Returns the number of radios in the block at `index`.
  [[nodiscard]] std::size_t get_block_size(OrderIndex index) const {
    const bool is_last = (index - max_order_count + 1) % block_count_ == 0;
    return is_last ? (radio_count_ - 1U) % ReceiptArray::size + 1 : ReceiptArray::size;
  }

 private:
  RadioId radio_count_;
  OrderIndex block_count_;
};

}  // namespace ridgeline::core
