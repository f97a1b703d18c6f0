#pragma once

#include "protocol/dissemination/gossip_state.hpp"

namespace ridgeline::core::gossip {

/// A digest names at most this many items.
inline constexpr std::size_t max_item_count = 512;

/// Lists the *items*, the reports that the next digest must name, and decides how urgent it is.
class DemandScanner {
 public:
  explicit DemandScanner(GossipState& state)
      : context_(state.context),
        window_(state.window),
        sites_(state.sites),
        load_(state.load),
        anchors_(state.anchors),
        startup_(state.startup),
        notices_(state.notices),
        conflicts_(state.conflicts) {}

  /// Returns the urgency that the present demand will have at `time_cs`: the sum of waiting time
  /// times population, in units of what justifies an extra frame.
  float scan_demand(TimeCs time_cs);
  /// Returns the items of the last scan, oldest first.
  [[nodiscard]] const BoundedList<ReportIndex>& get_items() const { return items_; }

 private:
  /// These return true if the report is an item.
  bool add_held_report(ReportIndex index, TimeCs time_cs, Backlog& backlog);
  bool add_request(ReportIndex index, ReportStatus status, TimeCs time_cs, Backlog& backlog);
  [[nodiscard]] float get_urgency(const Backlog& backlog) const;

  const GossipContext& context_;
  ReportWindow& window_;
  const SiteTable& sites_;
  const LoadControl& load_;
  AnchorExchange& anchors_;
  const StartupExchange& startup_;
  const NoticeForwarder& notices_;
  const ConflictForwarder& conflicts_;
  BoundedList<ReportIndex> items_{max_item_count};
  /// The last demand that this scan has weighed, which consecutive reports mostly share.
  ColumnMask weighted_demand_ = 0;
  float demand_weight_ = 0;
};

}  // namespace ridgeline::core::gossip
