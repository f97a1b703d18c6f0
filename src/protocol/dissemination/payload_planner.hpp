#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/dissemination/demand_scanner.hpp"
#include "protocol/platform/task.hpp"

namespace ridgeline::core::gossip {

/// Names the first `item_count` items: by a list below `begin`, and by a bitmap from there to
/// `end`.
struct PayloadPlan {
  bool is_plain = false;
  ReportIndex begin = 0;
  ReportIndex end = 0;
  /// See `Digest::batch_round_count`.
  int batch_round_count = 0;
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
  /// its header, and `sectors` is the table that it names.
  Task<PayloadPlan> plan_payload(Slicer& slicer, float capacity_bits, const Digest& digest,
                                 ColumnMask lagging_columns, float contender_count,
                                 const SectorTable* sectors = nullptr);
  /// True if many of `items` are held, and in demand by `lagging_columns`.
  [[nodiscard]] bool has_lagging_demand(std::span<const ReportIndex> items,
                                        ColumnMask lagging_columns) const;
  /// Returns the entry of a bitmap. A plain payload carries the held reports that are in demand.
  [[nodiscard]] DigestEntry make_entry(ReportIndex index, bool is_plain) const;

 private:
  /// The cost of the items up to one.
  struct PrefixCost {
    float list_bits = 0;
    /// The size of the held items in a plain payload.
    std::uint16_t plain_bits = 0;
    /// `RowCounts` in units of `row_count_step`, which saturate above `max_row_count`.
    std::array<std::uint8_t, layer_count> row_steps{};
  };
  struct Limits {
    float capacity_bits = 0;
    const Digest* digest = nullptr;
    /// The bitmap has this many entries if they fit.
    int min_bitmap_size = 0;
    /// Adds to the value of each index of the bitmap.
    float extra_value_bits = 0;
    const SectorTable* sectors = nullptr;
    /// What a plain payload adds to the header.
    float plain_header_bits = 0;
  };

  /// `first_fit` only decides whether any naming fits, and leaves the plan incomplete.
  enum class Search : std::uint8_t { first_fit, best_fit };

  Task<> update_prefix_costs(Slicer& slicer);
  Task<PayloadPlan> plan_longest_prefix(Slicer& slicer, bool is_plain, Limits limits) const;
  /// Plans the first `item_count` items in the kind of payload that `plan` has. Returns false if
  /// they do not fit.
  Task<bool> plan_prefix(Slicer& slicer, std::size_t item_count, Limits limits, Search search,
                         PayloadPlan& plan) const;
  /// Returns `bits` plus those of a list of the first `item_count` items, which ends at `end`.
  [[nodiscard]] float add_list_bits(float bits, std::size_t item_count, ReportIndex end) const;
  /// Sets `begin` and adds the bits that name the reports. Returns false if they cannot fit.
  Task<bool> plan_naming(Slicer& slicer, PayloadPlan& plan, Limits limits, Search search) const;

  /// Returns the total width of the held reports among the first `item_count` items.
  [[nodiscard]] int count_codeword_bits(std::size_t item_count) const;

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
