#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/orders/order_table.hpp"
#include "protocol/state/storage_layout.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Keeps the `OrderTable` in storage, after the subjects' records. A record holds one header, one
/// block or several acknowledgments, and has two copies. A boot merges both, and a write replaces
/// the one that is not the last durable one.
class OrderStore {
 public:
  OrderStore(const Context& context, OrderTable& table);

  /// Merges the stored entries into the table.
  void load_entries();
  [[nodiscard]] bool has_changes() const { return !table_.get_changes().unstored.empty(); }
  /// Call before a sync starts. As for `TrackStore::write_record`, an earlier one must have
  /// succeeded since the boot.
  void write_changes();
  void finish_sync(bool is_durable);
  /// Makes each record's next write go to the copy that `other` would write.
  void copy_write_targets(const OrderStore& other) { write_copy_ = other.write_copy_; }
  /// See `Order::is_saved`.
  [[nodiscard]] bool is_saved(OrderIndex slot) const;

 private:
  /// The checksum follows them.
  using Words = std::array<std::uint64_t, stored_record_bytes / sizeof(std::uint64_t) - 1>;

  /// What `is_saved` needs of a slot's blocks, which change with each other radio's receipt.
  struct SlotState {
    Receipt own_receipt = Receipt::not_addressed;
    bool is_complete = false;
  };
  using SlotStates = std::array<SlotState, max_order_count>;

  /// Records the states of the slots whose blocks are all written.
  void update_syncing_states();
  [[nodiscard]] OrderIndex get_record(OrderIndex index) const;
  /// Calls `visit` with each entry's index, and the record's words that hold it.
  template <typename Visitor>
  void visit_entries(OrderIndex record, Words& words, Visitor visit) const;
  [[nodiscard]] Words pack_record(OrderIndex record) const;
  [[nodiscard]] std::size_t get_offset(OrderIndex record, bool copy) const;
  [[nodiscard]] std::optional<Words> read_copy(OrderIndex record, bool copy) const;
  /// Skips the headers and blocks with a key from `end_key` on.
  void load_record(OrderIndex record, OrderKey end_key);
  void load_slot(OrderIndex slot);

  const Context& context_;
  OrderTable& table_;
  std::uint64_t checksum_seed_;
  /// By record: the copy that the next write replaces.
  std::vector<bool> write_copy_;
  IndexSet syncing_records_;
  SlotStates syncing_states_{};
  SlotStates saved_states_{};
  bool has_synced_ = false;
};

}  // namespace ridgeline::core
