#pragma once

#include <optional>

#include "protocol/gossip_reporter.hpp"
#include "protocol/node_state.hpp"
#include "protocol/tracking/reporter.hpp"
#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// Makes this radio's reports, sends them in its uplink slot, and tracks whether they arrived.
class UplinkSender {
 public:
  explicit UplinkSender(NodeState& state) : state_(state), gossip_reporter_(state) {}

  /// Reports `observation`, if it is the sample of the slot's cycle.
  void send(LocalTimeUs now_us, const Slot& slot, const Observation& observation);
  /// Another radio has sent this radio's report of `time_s`.
  void record_echo(IncidentTimeS time_s, bool is_anchor);
  /// A relay's spread frame lacks this radio's report of the same cycle.
  void record_absence();
  /// A relay has listed this radio among its needs.
  void record_need(const NeedEntry& need, Cycle cycle);
  /// Returns the own items that should be repeated in a contention slot of `cycle`.
  [[nodiscard]] ItemMask take_retry(Cycle cycle);

 private:
  /// True if, in gossip mode, the neighbors seem to lack the base of the next step.
  [[nodiscard]] bool should_restart_chain(IncidentTimeS time_s) const;
  [[nodiscard]] ReportInput make_report_input(Cycle cycle, const Observation& observation);
  [[nodiscard]] std::uint8_t measure_load_level(const Observation& observation) const;
  [[nodiscard]] bool has_lasting_gap(Cycle cycle) const;
  [[nodiscard]] NeighborStatus get_status(Cycle cycle) const;
  [[nodiscard]] std::optional<CycleRequest> find_cycle_request(Cycle cycle) const;
  [[nodiscard]] int count_missed_steps(Cycle missed_cycle) const;
  void track_report(const Observation& observation, bool is_anchor);
  bool transmit(const Slot& slot, Uplink& uplink, std::size_t capacity);

  NodeState& state_;
  GossipReporter gossip_reporter_;
  IncidentTimeS report_time_s_ = no_time;
  ItemMask report_item_ = 0;
  bool is_acknowledged_ = false;
  /// A relay has carried an anchor of the current chain.
  bool is_anchor_acknowledged_ = false;
  /// The report is from a vehicle, or follows a lost one.
  bool is_urgent_ = false;
  ItemMask lacked_items_ = 0;
  /// The number of reports since the last echo, from the last anchor or the start of gossip on.
  int unechoed_count_ = 0;
  int need_count_ = 0;
  int retry_count_ = 0;
  Cycle retry_cycle_ = never;
};

}  // namespace ridgeline::core
