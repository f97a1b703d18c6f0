#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/orders/index_set.hpp"
#include "protocol/orders/order_entry.hpp"

namespace ridgeline::core {

/// The replicated orders, receipts and emergency acknowledgments.
///
/// `merge_entry` is a join. A slot's state is that of its greatest key. Under one key, the body,
/// the end and each radio's receipt only rise.
class OrderTable {
 public:
  /// The entries that have changed. Each consumer erases those that it has taken.
  struct Changes {
    IndexSet unstored;
    IndexSet unforwarded;
    /// Blocks that name new addressees.
    IndexSet unforwarded_addressees;
    /// Blocks whose only news is this radio's receipt.
    IndexSet own_receipts;
  };

  /// Without `own_id`, the table states no deliveries.
  OrderTable(std::size_t radio_count, std::optional<RadioId> own_id);

  /// Returns true if the table has changed. If the entry completes an active order to this radio,
  /// the own receipt becomes `Receipt::delivered`.
  bool merge_entry(const OrderEntry& entry);
  /// Requires that the order in `slot` is addressed to this radio.
  void raise_own_receipt(OrderIndex slot, Receipt receipt);
  /// Only for a boot, before any other radio can have heard of the slot's state.
  void erase_slot(OrderIndex slot) { set_header(slot, {}); }

  [[nodiscard]] const OrderLayout& get_layout() const { return layout_; }
  /// Returns the whole state at `index`.
  [[nodiscard]] OrderValue get_value(OrderIndex index) const;
  /// False for an unused entry, and for the blocks of an ended order.
  [[nodiscard]] bool is_shared(OrderIndex index) const;
  /// Returns what other radios need of that state. An ended order is only its key.
  [[nodiscard]] std::optional<OrderValue> find_shared_value(OrderIndex index) const;
  /// Returns a hash of `find_shared_value`, or 0 if there is none.
  [[nodiscard]] std::uint64_t hash_entry(OrderIndex index) const;
  /// Returns the XOR of `hash_entry` over all indices.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

  [[nodiscard]] const OrderHeader& get_header(OrderIndex slot) const { return headers_[slot]; }
  [[nodiscard]] const ReceiptArray& get_receipts(OrderIndex index) const {
    return blocks_[index - max_order_count];
  }
  [[nodiscard]] Receipt get_receipt(OrderIndex slot, RadioId radio) const;
  [[nodiscard]] CommandAcknowledgment get_acknowledgment(RadioId subject) const;
  /// True if the slot has a body, and all the addressees that it states.
  [[nodiscard]] bool is_complete(OrderIndex slot) const;
  /// True if `radio` has not confirmed the delivery of an active order.
  [[nodiscard]] bool has_pending_order(RadioId radio) const;

  Changes& get_changes() { return changes_; }
  [[nodiscard]] const Changes& get_changes() const { return changes_; }

 private:
  using PackedAcknowledgment = std::array<std::uint8_t, 6>;

  [[nodiscard]] std::uint64_t hash_slot(OrderIndex slot) const;
  void record_change(OrderIndex index);
  void set_header(OrderIndex slot, const OrderHeader& header);
  void set_receipts(OrderIndex index, const ReceiptArray& receipts);
  bool merge_header(OrderIndex slot, const OrderHeader& header);
  bool merge_block(OrderIndex index, const ReceiptBlock& block);
  bool merge_acknowledgment(OrderIndex index, const CommandAcknowledgment& acknowledgment);

  OrderLayout layout_;
  std::optional<RadioId> own_id_;
  std::array<OrderHeader, max_order_count> headers_{};
  std::vector<ReceiptArray> blocks_;
  std::vector<PackedAcknowledgment> acknowledgments_;
  std::uint64_t hash_ = 0;
  Changes changes_;
};

}  // namespace ridgeline::core
