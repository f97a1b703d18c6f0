#pragma once

#include <optional>

#include "protocol/node_state.hpp"
#include "protocol/tracking/reporter.hpp"

namespace ridgeline::core {

/// Makes this radio's reports in gossip mode. There a new fix costs every region an anchor, and
/// the neighbors often lack the report before. So fixes are rare, and reports need no exact base.
class GossipReporter {
 public:
  explicit GossipReporter(const NodeState& state) : state_(state) {}

  /// Sets the congestion level, the motion class and the sparseness of `input`. Call once per
  /// report.
  void adapt_input(Cycle cycle, ReportInput& input);
  /// Like `core::make_report`, with a renewal for a confirmation. The report fits into the uplink
  /// together with `status`, if any does. `is_echoed` tells if a neighbor has forwarded the last
  /// one.
  [[nodiscard]] std::optional<Uplink> make_report(Cycle cycle, const Track& own_track,
                                                  const ReportInput& input,
                                                  const NeighborStatus& status,
                                                  bool is_echoed) const;

 private:
  [[nodiscard]] bool fits_slot(Cycle cycle, Uplink uplink, const NeighborStatus& status) const;

  const NodeState& state_;
  Cycle backlog_cycle_ = never;
  IncidentTimeS aboard_time_s_ = no_time;
};

}  // namespace ridgeline::core
