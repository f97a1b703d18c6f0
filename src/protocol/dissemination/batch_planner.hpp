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
  Task<std::optional<PayloadPlan>> plan_batch(Slicer& slicer, float capacity_bits,
                                              const Digest& digest,
                                              std::span<const ReportIndex> rival);
  /// Returns the entry of a batch. A plain one carries the held reports that are in demand.
  [[nodiscard]] DigestEntry make_entry(ReportIndex index, bool is_plain) const;

 private:
  struct Batch {
    PayloadPlan plan;
    /// The sum of `BatchSelector::get_useful_bits`.
    float useful_bits = 0;
  };

  /// Adds subjects until `capacity_bits` are used.
  Task<Batch> fill_batch(Slicer& slicer, BatchSelection selection, bool is_plain,
                         float capacity_bits, bool has_baseless) const;

  const GossipContext& context_;
  const ReportWindow& window_;
  BatchSelector selector_;
};

}  // namespace ridgeline::core::gossip
