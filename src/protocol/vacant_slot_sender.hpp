#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/node_state.hpp"
#include "protocol/requester.hpp"
#include "protocol/responder.hpp"

namespace ridgeline::core {

/// Sends queries for last known positions, and their replies, in *vacant* gossip slots: those whose
/// owner is silent. The contention slots cannot carry hundreds of last known positions within a
/// catch-up, and the number of vacant slots grows with the number of those positions.
/// See journal/last-known-evidence.md.
class VacantSlotSender {
 public:
  VacantSlotSender(NodeState& state, CatchUp& catch_up, Requester& requester, Responder& responder)
      : state_(state), catch_up_(catch_up), requester_(requester), responder_(responder) {}

  void start_cycle(Cycle cycle);
  /// Returns this radio's first turn in a vacant slot of `cycle` after `after_us`.
  [[nodiscard]] std::optional<Slot> find_next_slot(Cycle cycle, IncidentTimeUs after_us) const;
  /// Call in each slot that `find_next_slot` has returned.
  void send(LocalTimeUs now_us, const Slot& slot);
  /// Call once the frame in `NodeState::digest` is known to be sent.
  void record_sent_frame(Cycle cycle);
  /// A neighbor has sent a query in a vacant slot of `cycle`.
  void record_query(Cycle cycle, std::uint8_t power_index);

 private:
  [[nodiscard]] bool is_silent(RadioId radio, Cycle cycle) const;
  void update_silent_count(Cycle cycle);
  [[nodiscard]] bool has_reply(Cycle cycle);
  /// Encodes a query for as many subjects from `next_subject_` on as fit into `capacity`.
  bool build_query(Cycle cycle, std::size_t capacity, Body& body);

  NodeState& state_;
  CatchUp& catch_up_;
  Requester& requester_;
  Responder& responder_;
  /// The last cycle in which the radio contends for vacant slots.
  Cycle active_cycle_ = never;
  Cycle heard_query_cycle_ = never;
  Cycle full_power_query_cycle_ = never;
  /// Selects the radio's turns in `active_cycle_`.
  std::uint64_t turn_seed_ = 0;
  NeighborCounts neighbor_counts_;
  int silent_count_ = 0;
  /// The sum of the decreases of `silent_count_`, halved in each cycle.
  float revived_count_ = 0;
  /// The subject after the last one of the previous query.
  RadioId next_subject_ = 0;
};

}  // namespace ridgeline::core
