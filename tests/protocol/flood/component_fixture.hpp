#pragma once

#include <gmock/gmock.h>

#include <initializer_list>

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/dissemination/notice_queue.hpp"
#include "protocol/dissemination/relay_selection.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {

/// The components of radio 0 in a roster of 3 shards. It starts in a cycle of shard 0, whose
/// members are the multiples of 3.
class FloodComponentTest : public testing::Test {
 protected:
  static constexpr RadioId radio_count = 120;
  static constexpr int shard_count = 3;
  static constexpr IncidentTimeS round_s = 15;
  static constexpr Step delta{.residual = {2, 1}, .is_delta = true};

  void SetUp() override {
    ASSERT_EQ(schedule.get_shard_count(), shard_count);
    ASSERT_EQ(schedule.get_round_s(), round_s);
    start_cycle();
  }
  void start_cycle() {
    neighbors.start_cycle(cycle);
    selection.start_cycle(cycle, energy_slack);
    queue.start_cycle(cycle, is_relay, neighbors.get_audience());
    needs.start_cycle(cycle);
    notices.start_cycle(cycle, is_relay);
  }
  void advance_cycles(int cycle_count) {
    for (; cycle_count > 0; --cycle_count) {
      ++cycle;
      start_cycle();
    }
  }
  /// Returns the time of the subject's scheduled report `round_age` rounds before its last one.
  [[nodiscard]] IncidentTimeS get_time_s(RadioId subject, int round_age = 0) const {
    return schedule.get_due_time_s(subject, cycle) - round_age * round_s;
  }
  [[nodiscard]] Track make_anchor(RadioId subject, int round_age = 0) const {
    const IncidentTimeS time_s = get_time_s(subject, round_age);
    return {.fix_time_s = time_s, .confirmed_time_s = time_s, .is_chain_start = true};
  }
  /// Stores a track without queuing it.
  void store_track(RadioId subject, int round_age = 0) {
    table.merge_anchor(subject, make_anchor(subject, round_age));
  }
  static FloodUplink make_step_uplink() {
    FloodUplink uplink;
    uplink.step = delta;
    return uplink;
  }
  static Digest make_step_digest(RadioId subject, std::uint16_t cycle_age = 0) {
    Digest digest(radio_count);
    digest.steps.append({subject, cycle_age, delta});
    return digest;
  }
  static RelayLinks make_links(std::initializer_list<RadioId> radios, bool is_weak = false) {
    RelayLinks links;
    for (const RadioId radio : radios) {
      links.append({radio, is_weak});
    }
    return links;
  }
  void record_relay(RadioId relay, std::optional<RelayLinks> links = {}, int deficit = 0) {
    FloodHeader header;
    header.links = links;
    neighbors.record_frame(relay, 10, header, deficit);
  }
  void record_listener(RadioId radio, std::uint8_t coverage, std::uint8_t offer = 0,
                       float margin_db = 10) {
    FloodUplink uplink;
    uplink.coverage = coverage;
    uplink.offer = offer;
    neighbors.record_uplink(radio, margin_db, uplink);
  }

  Cycle cycle = 300;
  /// The role that `start_cycle` passes to the queues.
  bool is_relay = true;
  double energy_slack = 1;
  Provisioning provisioning = harness::make_provisioning(radio_count);
  harness::MemoryPlatform platform{1};
  Context context{provisioning, resolve_settings(provisioning, {}), platform};
  const Schedule& schedule = context.schedule;
  SubjectTable table{context};
  OwnEmergency emergency{context, table};
  NeighborTable neighbors{schedule};
  ReportQueue queue{context, table};
  RelaySelection selection{context, table, neighbors, queue};
  NeedTracker needs{context, table, queue};
  NoticeQueue notices{context, table, emergency};
};

template <typename List>
auto copy_to_vector(const List& list) {
  return std::vector(list.begin(), list.end());
}

}  // namespace ridgeline::core
