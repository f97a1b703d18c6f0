#include "protocol/relay_election.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "protocol/link_selection.hpp"

namespace ridgeline::core {
namespace {

/// Energy slack, as a share of the battery, below which a relay retires or a radio is unfit.
constexpr double retiring_slack = 0.003;
constexpr double volunteer_slack = 0.006;
constexpr float join_gain = 1.25F;
/// At a cold start, a radio that hears this many relays is covered, whatever their margins.
constexpr std::size_t cold_start_relay_count = 4;
/// In a large roster's cold start, the backbone grows from a few seeds for this many cycles. A
/// radio extends it if its strongest relay exceeds `start_margin_db` by at most the window.
constexpr int growth_cycles = 5;
constexpr float seed_probability = 0.1F;
constexpr int growth_window_db = 4;

/// A crowd has this many radios with this margin. About one of them volunteers per two cycles.
constexpr int min_crowd_size = 300;
constexpr int crowd_margin_db = 36;
constexpr float crowd_volunteer_probability = 0.005F;
/// The minimum tenure of a new relay, by its reason to volunteer.
constexpr int cold_start_tenure_rounds = 3;
constexpr int weak_gap_tenure_rounds = 4;
constexpr int default_tenure_rounds = 6;

/// The gap score at which the best candidate volunteers, with and without spare capacity.
constexpr int base_gap_score = 3;
constexpr int saturated_base_gap_score = 24;
/// The same in a large roster. A candidate waits longer if its margin across the gap is below the
/// first limit, or if it hears a relay with the second.
constexpr int base_bridge_score = 6;
constexpr int full_bridge_margin_db = 11;
constexpr int duplicate_bridge_margin_db = 25;
constexpr int max_bridge_backoff_score = 6;
/// Each recent join after the first raises the required gap score by this much.
constexpr int join_backoff_score = 5;
/// Each heard relay beyond this number delays a candidate by one cycle.
constexpr int undelayed_relay_count = 4;
constexpr int max_candidate_delay_cycles = 8;
/// With fewer neighbors, a better candidate is less likely, and the delay shrinks in proportion.
constexpr int full_delay_neighbor_count = 30;

}  // namespace

RelayElection::RelayElection(const Context& context, Backbone& backbone, const SubjectTable& table,
                             const Neighborhood& neighborhood)
    : context_(context),
      backbone_(backbone),
      table_(table),
      neighborhood_(neighborhood),
      gap_evidence_(context, backbone, table, neighborhood) {}

bool RelayElection::is_retiring() const {
  return is_elected_ &&
         (neighborhood_.is_lossy() || is_barred_by_vehicle() ||
          (is_low_on_energy_ &&
           low_energy_count_ <= retirement_rounds * context_.schedule.get_shard_count()));
}

bool RelayElection::is_barred_by_restart() const {
  return context_.is_large() && fitness_.is_catching_up && !neighborhood_.is_general_start() &&
         running_count_ < log_depth * context_.schedule.get_shard_count();
}

bool RelayElection::is_in_unserved_crowd() const {
  return context_.is_large() && neighborhood_.count_relays(crowd_margin_db) == 0 &&
         neighborhood_.count_near_neighbors(crowd_margin_db) >= min_crowd_size;
}

bool RelayElection::is_fit() const {
  return fitness_.energy_slack >= volunteer_slack && !fitness_.is_aboard &&
         !neighborhood_.is_lossy() && !is_barred_by_restart();
}

int RelayElection::get_tenure_rounds() const {
  if (is_cold_start(neighborhood_.count_neighbors())) {
    return cold_start_tenure_rounds;
  }
  return gap_evidence_.has_weak_gap() ? weak_gap_tenure_rounds : default_tenure_rounds;
}

void RelayElection::volunteer(Cycle cycle) {
  is_elected_ = true;
  if (gap_evidence_.get_score() > 0 && !gap_evidence_.has_weak_gap() &&
      !backbone_.is_overloaded()) {
    backbone_.queue_component();
  }
  gap_evidence_.clear_score();
  gap_evidence_.clear_deficits_and_lapses();
  is_irreplaceable_ = is_low_on_energy_;
  // Two volunteers may be needed to close a gap, and the first must wait for the second.
  tenure_end_cycle_ = cycle + get_tenure_rounds() * context_.schedule.get_shard_count();
  claim_ = {context_.get_own_id(), never, true};
  low_energy_count_ = silent_count_ = 0;
}

void RelayElection::replace_relay(RadioId relay, Cycle cycle) {
  backbone_.merge_claim({relay, cycle, false}, cycle);
  volunteer(cycle);
  update_claim(cycle);
}

void RelayElection::reset() {
  is_elected_ = is_leaving_ = false;
  running_count_ = 0;
  gap_evidence_.clear_score();
}

bool RelayElection::is_cold_start(const NeighborCounts& counts) const {
  return fitness_.is_catching_up && counts.catching_up == counts.total &&
         running_count_ <= context_.schedule.get_shard_count();
}

/// Relays that only keep a least distance have mostly weak links, and each needs another relay.
bool RelayElection::should_extend_backbone(const NeighborCounts& counts) const {
  if (neighborhood_.get_relays().empty()) {
    return counts.covered == 0 && context_.draw_event(seed_probability);
  }
  // One hop per cycle, because a radio may have missed the uplink of the last volunteer.
  const Cycle cycle = neighborhood_.get_cycle() + 1;
  const auto min_margin_db = static_cast<int>(context_.settings.start_margin_db);
  return running_count_ > 0 && neighborhood_.get_join_cycle() < cycle &&
         !neighborhood_.has_heard_volunteer(cycle) &&
         neighborhood_.count_relays(min_margin_db) > 0 &&
         neighborhood_.count_relays(min_margin_db + growth_window_db + 1) == 0;
}

bool RelayElection::is_uncovered() const {
  const NeighborCounts counts = neighborhood_.count_neighbors();
  // Before the first relay frames, a near neighbor may have heard a volunteer that this one missed.
  if (counts.total == 0 || (running_count_ == 0 && counts.covered > 0)) {
    return false;
  }
  if (!is_cold_start(counts)) {
    return running_count_ > claim_delay_cycles &&
           neighborhood_.count_relays(coverage_margin_db) == 0 &&
           neighborhood_.get_relays().size() < context_.settings.roster.covering_relay_count;
  }
  if (context_.is_large() && running_count_ < growth_cycles) {
    return should_extend_backbone(counts);
  }
  // The first relays are placed so densely that most of them hear each other.
  return neighborhood_.count_relays(context_.settings.start_margin_db) == 0 &&
         neighborhood_.get_relays().size() < cold_start_relay_count;
}

float RelayElection::get_relative_gain() const {
  const float loss = std::clamp(neighborhood_.get_loss(), 0.1F, 0.4F);
  // Indexed by the number of a neighbor's other relays. A neighbor without any depends on an
  // elected relay, but is no reason to volunteer, because it volunteers itself. The highest
  // reported count may stand for many more.
  const std::array<float, max_reported_relay_count + 1> gains{
      is_elected_ ? std::numeric_limits<float>::infinity() : 0, (1 - loss) * loss,
      (1 - loss) * loss * loss / (is_elected_ ? 2.0F : 1.0F), 0};
  float gain = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    const Neighbor& neighbor = neighborhood_.get_neighbor(radio);
    // A neighbor with less margin does not count this radio among its relays.
    if (neighborhood_.is_neighbor(radio) && !neighbor.is_relay &&
        (!context_.is_large() || neighbor.margin_db >= coverage_margin_db)) {
      gain += gains[std::max(0, neighbor.relay_count - (is_elected_ ? 1 : 0))];
    }
  }
  return gain / static_cast<float>(context_.settings.relay_gain);
}

int RelayElection::get_required_bridge_score(const NeighborCounts& counts) const {
  const int deficit_db = std::max(0, full_bridge_margin_db - gap_evidence_.get_bridge_margin_db());
  const int delay_cycles = deficit_db * 2 / 3 + (is_fit() ? 0 : 2) +
                           (counts.has_deputy_candidates() ? 0 : 1) +
                           (neighborhood_.count_relays(duplicate_bridge_margin_db) > 0 ? 2 : 0);
  const int backoff_score = join_backoff_score * std::max(0, backbone_.count_recent_joins() - 1);
  return base_bridge_score + delay_cycles * split_weight +
         std::min(backoff_score, max_bridge_backoff_score);
}

int RelayElection::get_required_gap_score(const NeighborCounts& counts) const {
  if (context_.is_large()) {
    return get_required_bridge_score(counts);
  }
  // The more relays there are in range, the less likely it is that they need another.
  const int delay_cycles =
      (is_fit() ? 0 : 2) + (counts.has_deputy_candidates() ? 0 : 1) +
      std::max(0, static_cast<int>(neighborhood_.get_relays().size()) - undelayed_relay_count);
  const int delay_score = std::min(delay_cycles, max_candidate_delay_cycles) * split_weight *
                          std::min(counts.total, full_delay_neighbor_count) /
                          full_delay_neighbor_count;
  // Each join changes the plan, which looks like a gap elsewhere. So joins slow down each other.
  const int backoff_score =
      context_.is_small() || (fitness_.is_catching_up && counts.are_catching_up())
          ? 0
          : join_backoff_score * std::max(0, backbone_.count_recent_joins() - 1);
  return (context_.schedule.has_spare_capacity() ? base_gap_score : saturated_base_gap_score) +
         delay_score + backoff_score;
}

bool RelayElection::should_volunteer_for_gain(const NeighborCounts& counts) const {
  if (!is_fit() || backbone_.is_crowded() || neighborhood_.has_backlog() ||
      fitness_.is_catching_up) {
    return false;
  }
  const float preference = counts.has_deputy_candidates() ? 1 : 0.1F;
  const float relative_gain = get_relative_gain();
  // The steep power makes the best candidate the most likely one to volunteer first.
  return relative_gain >= join_gain &&
         neighborhood_.get_relays().front().margin_db >= strong_margin_db &&
         context_.draw_event(preference * 0.5F * std::pow(relative_gain / join_gain, 3.0F) /
                             static_cast<float>(counts.total + 1));
}

bool RelayElection::should_volunteer(Cycle cycle) const {
  const std::size_t heard_count = neighborhood_.get_relays().size();
  if (heard_count >= excess_relay_count ||
      (is_barred_by_vehicle() && (heard_count > 0 || running_count_ == 0))) {
    return false;
  }
  if (is_uncovered()) {
    // A radio that is low on energy leaves the role to its neighbors, if there are any.
    return !is_low_on_energy_ || context_.draw_event(0.5F);
  }
  if (is_barred_by_restart()) {
    return false;
  }
  if (is_in_unserved_crowd() && is_fit() && context_.draw_event(crowd_volunteer_probability)) {
    return true;
  }
  const Cycle quiet_cycles = cycle - neighborhood_.get_join_cycle();
  if (heard_count == 0 || quiet_cycles < claim_delay_cycles ||
      backbone_.get_graph().get_size() >= max_backbone_size) {
    return false;
  }
  const NeighborCounts counts = neighborhood_.count_neighbors();
  if (!context_.is_large() && !is_cold_start(counts) && gap_evidence_.hears_isolated_relay()) {
    return true;
  }
  if (gap_evidence_.get_score() >= get_required_gap_score(counts) &&
      gap_evidence_.weigh_gap(cycle, fitness_.is_catching_up) > 0) {
    return true;
  }
  // The remaining evidence is current only when all neighbors have reported since the last join.
  const int settling_cycles = context_.schedule.get_shard_count() + 1;
  if (quiet_cycles <= settling_cycles || heard_count >= sufficient_relay_count) {
    return false;
  }
  if (gap_evidence_.has_unrelayed_neighbors(cycle, fitness_.is_catching_up) &&
      (context_.schedule.has_spare_capacity() || !neighborhood_.has_backlog())) {
    return true;
  }
  return should_volunteer_for_gain(counts);
}

void RelayElection::review_role(Cycle cycle, const Fitness& fitness) {
  fitness_ = fitness;
  if (!is_relay() && (context_.settings.relay_selection == 0 || should_volunteer(cycle))) {
    volunteer(cycle);
  }
}

void RelayElection::start_cycle(Cycle cycle, const Fitness& fitness) {
  fitness_ = fitness;
  ++running_count_;
  is_low_on_energy_ = fitness.energy_slack < (is_low_on_energy_ ? volunteer_slack : retiring_slack);
  low_energy_count_ = is_low_on_energy_ ? low_energy_count_ + 1 : 0;
  is_leaving_ = is_leaving_ && cycle - claim_.cycle < claim_delay_cycles;
  if (!is_elected_) {
    gap_evidence_.update_score(cycle, fitness.is_catching_up);
    return;
  }
  update_claim(cycle);
  resign_silent_relays(cycle);
  // Two roots send at the same time, so neither hears the other's hash.
  if (!backbone_.is_overloaded() && gap_evidence_.has_unlinked_relay(cycle) &&
      context_.draw_event(0.5F)) {
    backbone_.queue_component();
  }
}

}  // namespace ridgeline::core
