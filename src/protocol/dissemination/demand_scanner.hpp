#pragma once

#include "protocol/dissemination/gossip_state.hpp"

namespace ridgeline::core::gossip {

/// Returns the most items that a digest names.
constexpr std::size_t get_max_item_count(int radio_count) {
  return 2 * static_cast<std::size_t>(get_row_limit(radio_count));
}

/// Lists the *items*, the reports that the next digest must name, and decides how urgent it is.
class DemandScanner {
 public:
  explicit DemandScanner(GossipState& state)
      : context_(state.context),
        window_(state.window),
        sites_(state.sites),
        load_(state.load),
        anchors_(state.anchors),
        requester_(state.requester),
        merges_(state.merges),
        startup_(state.startup),
        notices_(state.notices),
        orders_(state.orders),
        conflicts_(state.conflicts) {}

  /// Returns the urgency that the present demand will have at `time_cs`: the sum of waiting time
  /// times population, in units of what justifies an extra frame. A result above 2 is only a lower
  /// bound.
  float scan_demand(TimeCs time_cs);
  /// Returns the items of the last scan, oldest first.
  [[nodiscard]] const BoundedList<ReportIndex>& get_items() const { return items_; }
  /// Returns the priority with which the demand of the last scan contends for extra frames.
  [[nodiscard]] Priority get_priority() const { return priority_; }

 private:
  /// These return true if the report is an item.
  bool add_held_report(ReportIndex index, TimeCs time_cs, Backlog& backlog);
  bool add_request(ReportIndex index, ReportStatus status, TimeCs time_cs, Backlog& backlog);
  [[nodiscard]] Priority select_priority(const Backlog& backlog) const;
  [[nodiscard]] float get_urgency(const Backlog& backlog) const;

  const GossipContext& context_;
  ReportWindow& window_;
  const SiteTable& sites_;
  const LoadControl& load_;
  AnchorExchange& anchors_;
  const AnchorRequester& requester_;
  const MergeDetector& merges_;
  const StartupExchange& startup_;
  const NoticeForwarder& notices_;
  const OrderForwarder& orders_;
  const ConflictForwarder& conflicts_;
  BoundedList<ReportIndex> items_{get_max_item_count(context_.radio_count)};
  /// The last demand that this scan has weighed, which consecutive reports mostly share.
  ColumnMask weighted_demand_ = 0;
  float demand_weight_ = 0;
  Priority priority_ = 1;
};

}  // namespace ridgeline::core::gossip
