#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/catch_up.hpp"
#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Returns the index of the least power that is at most `spare_db` below the highest.
std::uint8_t find_least_power_index(const RadioParameters& radio, int spare_db);

/// Asks the neighbors for the reports that the relays have not delivered: first the near ones at
/// low power, and then all. A neighbor's request for the same subjects replaces the radio's own.
class Requester {
 public:
  Requester(NodeState& state, CatchUp& catch_up);

  /// Decides whether to send a request before the next call. Call once per cycle, after the relay
  /// phase. Without `is_allowed`, it sends none.
  void plan_request(Cycle cycle, bool is_allowed);
  /// Returns the need for the subject, if its track is too old to wait for the relays.
  [[nodiscard]] std::optional<NeedEntry> find_overdue_need(RadioId subject, Cycle cycle) const;
  /// Call for a neighbor's request in `NodeState::digest`.
  void record_request(Cycle cycle, bool is_near);
  /// A reply has brought a report that this radio lacked.
  void record_progress() { ++progress_count_; }

  [[nodiscard]] bool is_pending() const { return is_pending_; }
  [[nodiscard]] std::uint8_t get_power_index() const {
    return preceding_power_index_ > 0 ? preceding_power_index_ : power_index_;
  }
  /// Returns the least power for the best neighbor, and more after each failure.
  [[nodiscard]] std::uint8_t find_power_index(int failure_count) const;
  /// Encodes the pending request. Returns false if it is obsolete or does not fit.
  bool build_request(Cycle cycle, std::size_t capacity, Body& body);
  /// Call once the request in `NodeState::digest` is known to be sent.
  void record_sent_request();

 private:
  struct NeedCounts {
    int due = 0;
    /// The due needs that ask for a last known position.
    int queries = 0;
    /// The due needs of stale subjects whose steps arrive without a base.
    int stale_gaps = 0;
    /// Those of them that a first request should have closed by now.
    int lasting_gaps = 0;
    /// The needs that wait for a later cycle.
    int deferred = 0;
  };

  [[nodiscard]] bool is_overdue(RadioId subject, Cycle cycle) const;
  [[nodiscard]] bool is_deferred(const NeedEntry& need, Cycle cycle) const;
  [[nodiscard]] bool should_wait_for_relays(const NeedCounts& counts) const;
  [[nodiscard]] std::uint8_t select_power_index(Cycle cycle, const NeedCounts& counts) const;
  /// Returns the power of the queries that alternate with those at full power.
  [[nodiscard]] std::uint8_t find_query_power_index() const;
  /// The request stays pending only if one at full power follows.
  void finish_request();
  [[nodiscard]] bool has_long_backoff() const;
  void update_backoff(Cycle cycle);
  /// Returns the newest confirmation time with which a track is overdue.
  [[nodiscard]] IncidentTimeS get_overdue_time_s(Cycle cycle, bool is_pulled) const;
  NeedCounts reset_weights(Cycle cycle);

  NodeState& state_;
  CatchUp& catch_up_;
  /// Per subject, how much it counts toward a request. Overheard requests reduce it.
  std::vector<std::uint8_t> weights_;
  /// No other radio's track is older. Tracks only advance, so the result of a scan stays valid.
  IncidentTimeS oldest_held_s_ = no_time;
  int total_weight_ = 0;
  /// The request is canceled when `total_weight_` falls to this.
  int min_weight_ = 0;
  bool is_pending_ = false;
  std::uint8_t power_index_ = 0;
  /// If not 0, a request at this low power precedes the one at full power.
  std::uint8_t preceding_power_index_ = 0;
  /// The number of subjects in the last request, or 0 if the last cycle had none.
  int requested_count_ = 0;
  /// All needs are deferred while the relays have a backlog.
  bool is_waiting_for_relays_ = false;
  int progress_count_ = 0;
  int failure_count_ = 0;
  Cycle next_cycle_ = 0;
};

}  // namespace ridgeline::core
