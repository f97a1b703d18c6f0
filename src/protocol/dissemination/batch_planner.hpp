#pragma once

#include "protocol/dissemination/payload_planner.hpp"

namespace ridgeline::core::gossip {

/// Fits the subjects of a `BatchSelection` to a frame.
class BatchPlanner {
 public:
  BatchPlanner(const GossipContext& context, const ReportWindow& window,
               const BatchSelector& selector)
      : context_(context), window_(window), selector_(selector) {}

  /// Adds subjects until `capacity_bits` are used. `digest` has its header.
  [[nodiscard]] PayloadPlan plan_batch(const BatchSelection& selection, bool is_plain,
                                       float capacity_bits, const Digest& digest) const;
  /// Returns the entry of a batch. A plain one carries the held reports that are in demand.
  [[nodiscard]] DigestEntry make_entry(ReportIndex index, bool is_plain) const;

 private:
  const GossipContext& context_;
  const ReportWindow& window_;
  const BatchSelector& selector_;
};

}  // namespace ridgeline::core::gossip
