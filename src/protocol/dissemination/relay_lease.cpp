#include "protocol/dissemination/relay_lease.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {
namespace {

/// Energy slack, as a share of the battery, below which a relay resigns, and offers rank last.
constexpr double min_relay_slack = 0.001;
constexpr double min_preferred_slack = 0.005;

}  // namespace

/// `own_count` is 1 if the neighbors count this radio as a relay.
float RelayLease::estimate_coverage_gain(std::uint8_t own_count, Cycle since_cycle) const {
  return static_cast<float>(neighbors_.count_neighbors(own_count, since_cycle)) +
         static_cast<float>(neighbors_.count_neighbors(own_count + 1, since_cycle)) / (role_ == Role::relay ? O(keep2, 12) : O(join2, 20));
}

/// A neighbor's coverage from before the last join may be outdated.
float RelayLease::estimate_gain(int absent_count) const {
  const Cycle since_cycle =
      std::max(neighbors_.get_join_cycle(), cycle_ - context_.schedule.get_shard_count() - 1);
  return estimate_coverage_gain(0, since_cycle) + static_cast<float>(absent_count) / O(abs, 3);
}

void RelayLease::renew_lease() {
  const int shard_count = context_.schedule.get_shard_count();
  role_ = Role::relay;
  end_cycle_ = cycle_ + O(lease, 2) * shard_count + context_.draw_index(O(lease, 2) * shard_count);
}

void RelayLease::start_cycle(Cycle cycle, const LeaseInput& input) {
  cycle_ = cycle;
  input_ = input;
}

bool RelayLease::may_resign() const {
  const int shard_count = context_.schedule.get_shard_count();
  return (cycle_ > end_cycle_ || input_.energy_slack < min_relay_slack) &&
         estimate_coverage_gain(1, cycle_ - 2 * shard_count) < 1 &&
         (neighbors_.get_leave_cycle() < cycle_ - O(lq, 1) * shard_count || neighbors_.count_neighbors(2, cycle_ - shard_count - 1) == 0);
}

bool RelayLease::needs_successor() const {
  return role_ == Role::relay && (input_.energy_slack < min_relay_slack || input_.is_aboard) && cycle_ > end_cycle_ && neighbors_.get_join_cycle() < cycle_ - 2 * context_.schedule.get_shard_count() && O(succ, 1);
}

void RelayLease::record_visit(int absent_count) {
  if (role_ != Role::relay && (estimate_gain(absent_count) >= 1 || (input_.has_heard_separate_walks && O(sepjoin, 0)))) {
    STAT(estimate_gain(0) >= 1 ? "jcover" : "jabsent");
    renew_lease();
  }
}

std::uint8_t RelayLease::get_offer() const {
  const float gain =
      estimate_gain(input_.absent_count) + (input_.has_heard_separate_walks ? 16.0F : 0.0F) + (input_.could_bridge && neighbors_.get_join_cycle() < cycle_ - 2 ? O(wb, 1) : 0);
  if (role_ != Role::listener || gain < 1) {
    return 0;
  }
  const int level = std::min<int>(3 + static_cast<int>(std::log2(gain) * O(og, 1)), max_offer) -
                    (input_.is_aboard ? 2 : 0);
  return static_cast<std::uint8_t>(input_.energy_slack < min_preferred_slack ? 1 : level);
}

}  // namespace ridgeline::core
