#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/dissemination/demand_scanner.hpp"

namespace ridgeline::core::gossip {

/// Names the first `item_count` items: by a list below `begin`, and by a bitmap from there to
/// `end`.
struct PayloadPlan {
  bool is_plain = false;
  ReportIndex begin = 0;
  ReportIndex end = 0;
  /// See `Digest::batch_round_count`.
  int batch_round_count = 0;
  BatchKind batch_kind = BatchKind::broadcast;
  std::size_t item_count = 0;
  RowCounts row_counts{};
  /// An estimate.
  float bit_count = 0;
};

/// Selects the reports that a digest names, where its list ends, and the kind of its payload.
class PayloadPlanner {
 public:
  PayloadPlanner(const GossipContext& context, const ReportWindow& window,
                 const BoundedList<ReportIndex>& items);

  /// Returns the plan that serves the most bits of demanded codewords per bit on air. It is plain
  /// if many items are for `lagging_columns`, which lack too much to decode parity. `digest` has
  /// its header.
  PayloadPlan plan_payload(float capacity_bits, const Digest& digest, ColumnMask lagging_columns,
                           float contender_count);
  /// True if many of `items` are held, and in demand by `lagging_columns`.
  [[nodiscard]] bool has_lagging_demand(std::span<const ReportIndex> items,
                                        ColumnMask lagging_columns) const;
  /// Returns the entry of a bitmap. A plain payload carries the held reports that are in demand.
  [[nodiscard]] DigestEntry make_entry(ReportIndex index, bool is_plain) const;

 private:
  /// The cost of the items up to one.
  struct PrefixCost {
    float list_bits = 0;
    /// The widths of the held items, and their size in a plain payload.
    std::uint16_t codeword_bits = 0;
    std::uint16_t plain_bits = 0;
    RowCounts row_counts{};
  };
  struct Limits {
    float capacity_bits = 0;
    bool has_baseless = false;
    /// The bitmap has this many entries if they fit.
    int min_bitmap_size = 0;
    /// Adds to the value of each index of the bitmap.
    float extra_value_bits = 0;
  };

  /// `first_fit` only decides whether any naming fits, and leaves the plan incomplete.
  enum class Search : std::uint8_t { first_fit, best_fit };

  void update_prefix_costs();
  [[nodiscard]] PayloadPlan plan_longest_prefix(bool is_plain, Limits limits) const;
  /// Plans the first `item_count` items in the kind of payload that `plan` has. Returns false if
  /// they do not fit.
  bool plan_prefix(std::size_t item_count, Limits limits, Search search, PayloadPlan& plan) const;
  /// Returns `bits` plus those of a list of the first `item_count` items, which ends at `end`.
  [[nodiscard]] float add_list_bits(float bits, std::size_t item_count, ReportIndex end) const;
  /// Sets `begin` and adds the bits that name the reports. Returns false if they cannot fit.
  [[nodiscard]] bool plan_naming(PayloadPlan& plan, Limits limits, Search search) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  const BoundedList<ReportIndex>& items_;
  std::vector<PrefixCost> costs_;
};

/// Returns the capacity of `Digest::entries`.
constexpr std::size_t get_max_entry_count(int radio_count) {
  const int bitmap_size = allows_batches(radio_count) ? 3 * radio_count / 2 : radio_count / 2;
  return get_max_item_count(radio_count) + static_cast<std::size_t>(bitmap_size);
}

}  // namespace ridgeline::core::gossip
