#pragma once

#include <optional>
#include <span>

#include "protocol/dissemination/batch_selector.hpp"
#include "protocol/dissemination/payload_planner.hpp"

namespace ridgeline::core::gossip {

/// Plans a *batch*: a digest that names all rounds of some subjects. In a backlog, that takes fewer
/// bits per report than a range of indexes; see `BatchModel`.
class BatchPlanner {
 public:
  BatchPlanner(const GossipContext& context, ReportWindow& window, const SiteTable& sites)
      : context_(context), window_(window), selector_(context, window, sites) {}

  /// Returns a batch if it is of more use than a frame with the items `rival`. `digest` has its
  /// header.
  [[nodiscard]] std::optional<PayloadPlan> plan_batch(float capacity_bits, const Digest& digest,
                                                      std::span<const ReportIndex> rival);
  /// Returns a query or an answer.
  [[nodiscard]] PayloadPlan plan_transfer(BatchSelection selection, BatchKind kind,
                                          float capacity_bits, const Digest& digest) const {
    return fill_batch(selection, kind, true, capacity_bits, digest.has_baseless).plan;
  }
  /// Returns the entry of a batch. A plain one carries the held reports that it serves.
  [[nodiscard]] DigestEntry make_entry(ReportIndex index, const PayloadPlan& plan) const;

 private:
  struct Batch {
    PayloadPlan plan;
    /// The sum of `BatchSelector::get_useful_bits`.
    float useful_bits = 0;
  };

  [[nodiscard]] bool is_served(ReportIndex index, BatchKind kind) const;
  /// Adds subjects until `capacity_bits` are used.
  [[nodiscard]] Batch fill_batch(BatchSelection selection, BatchKind kind, bool is_plain, float capacity_bits,
 bool has_baseless) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  BatchSelector selector_;
};

}  // namespace ridgeline::core::gossip
