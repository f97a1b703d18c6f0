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
        conflicts_(state.conflicts),
        echoed_index_(state.echoed_index),
        sectors_(state.sectors) {}

  /// Returns the urgency that the present demand will have at `time_cs`: the sum of waiting time
  /// times population, in units of what justifies an extra frame. A result above 2 is only a lower
  /// bound.
  Task<float> scan_demand(Slicer& slicer, TimeCs time_cs);
  /// Returns the items of the last scan, oldest first.
  [[nodiscard]] const BoundedList<ReportIndex>& get_items() const { return items_; }
  /// Returns the weight with which the demand of the last scan contends for extra frames. In a
  /// large roster, it grows with the frame's *utility*: the bits that the mean site would gain.
  [[nodiscard]] float get_access_weight() const { return access_weight_; }
  [[nodiscard]] Priority get_priority() const { return find_priority(access_weight_); }

 private:
  /// Fills `items_` and the weights too. A repetition has the same result.
  Task<Backlog> collect_backlog(Slicer& slicer, TimeCs time_cs);
  /// These return true if the report is an item.
  bool add_held_report(ReportIndex index, TimeCs time_cs, Backlog& backlog);
  bool add_request(ReportIndex index, ReportStatus status, TimeCs time_cs, Backlog& backlog);
  void update_factors();
  [[nodiscard]] Priority select_priority(const Backlog& backlog) const;
  /// Returns about the share of the neighbors that `demand` stands for.
  [[nodiscard]] float get_demand_share(ColumnMask demand) const;
  [[nodiscard]] float get_utility_weight(const Backlog& backlog) const;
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
  const ReportIndex& echoed_index_;
  const SectorExchange& sectors_;
  BoundedList<ReportIndex> items_{get_max_item_count(context_.radio_count)};
  /// The last demand that this scan has weighed, which consecutive reports mostly share.
  ColumnMask weighted_demand_ = 0;
  float demand_weight_ = 0;
  /// The share of a keyframe's bits in the backlog, and the factor on the weight of all demand.
  float keyframe_share_ = 1;
  float latency_factor_ = 1;
  float utility_weight_ = 0;
  float access_weight_ = 1;
  /// The last urgency was high without the weighted waits, so those of held reports are omitted.
  bool is_saturated_ = false;
};

}  // namespace ridgeline::core::gossip
