#pragma once

#include <array>
#include <optional>

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Compares the neighbors' queries with the held tracks, for the `QueryAnswer` in each uplink.
class QueryAnswers {
 public:
  explicit QueryAnswers(const NodeState& state) : state_(state) { newer_cycles_.fill(never); }

  /// Call for a neighbor's request in `NodeState::digest`.
  void record_request(Cycle cycle);
  /// Returns the answer for the uplink of `cycle`, or `nullopt` if no query is recent.
  [[nodiscard]] std::optional<QueryAnswer> find_answer(Cycle cycle) const;

 private:
  const NodeState& state_;
  /// The cycle of the last query at full power.
  Cycle query_cycle_ = never;
  /// Per bucket, the last cycle in which a query was older than the held fix.
  std::array<Cycle, QueryAnswer::bucket_count> newer_cycles_{};
};

}  // namespace ridgeline::core
