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
  /// True if the current value of the header or block at `index` is durable.
  [[nodiscard]] bool is_saved(OrderIndex index) const {
    return has_synced_ && !table_.get_changes().unstored.contains(index) &&
           !syncing_records_.contains(index);
  }

 private:
  /// The checksum follows them.
  using Words = std::array<std::uint64_t, stored_record_bytes / sizeof(std::uint64_t) - 1>;

  [[nodiscard]] OrderIndex get_record(OrderIndex index) const;
  /// Calls `visit` with each entry's index, and the record's words that hold it.
  template <typename Visitor>
  void visit_entries(OrderIndex record, Words& words, Visitor visit) const;
  [[nodiscard]] Words pack_record(OrderIndex record) const;
  [[nodiscard]] std::size_t get_offset(OrderIndex record, bool copy) const;
  [[nodiscard]] std::optional<Words> read_copy(OrderIndex record, bool copy) const;
  void load_record(OrderIndex record);

  const Context& context_;
  OrderTable& table_;
  std::uint64_t checksum_seed_;
  /// By record: the copy that the next write replaces.
  std::vector<bool> write_copy_;
  IndexSet syncing_records_;
  bool has_synced_ = false;
};

}  // namespace ridgeline::core
