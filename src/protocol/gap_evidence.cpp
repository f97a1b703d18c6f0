#include "protocol/gap_evidence.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/link_selection.hpp"

namespace ridgeline::core {
namespace {

constexpr int deficit_timeout_cycles = 3;
constexpr double lapse_smoothing = 0.25;
constexpr float max_lapse_share = 0.55F;
/// With this many relays in range, congestion explains missing reports and claims better than a
/// gap.
constexpr std::size_t dense_relay_count = 8;
/// In gossip mode, a split counts in one of this many cycles.
constexpr Cycle gossip_split_interval_cycles = 2;
/// In a large roster, a radio trusts its backbone for this long after its hash has matched.
constexpr Cycle trusted_backbone_cycles = 60;
constexpr std::size_t max_bridged_relay_count = 26;
constexpr int isolated_relay_margin_db = 5;
/// Links that replace a weak one must be strong with a reserve.
constexpr int replacement_margin_db = strong_margin_db + 1;

}  // namespace

GapEvidence::GapEvidence(const Context& context, const Backbone& backbone,
                         const SubjectTable& table, const Neighborhood& neighborhood)
    : context_(context), backbone_(backbone), table_(table), neighborhood_(neighborhood) {}

void GapEvidence::update_score(Cycle cycle, bool is_catching_up) {
  if (context_.is_large() && neighborhood_.matches_strongest_relay(backbone_)) {
    matched_cycle_ = cycle;
  }
  const int weight = weigh_gap(cycle, is_catching_up);
  deficit_cycles_ = std::max(0, deficit_cycles_ - 1);
  lapse_share_ +=
      ((std::exchange(has_lapse_, false) ? 1.0F : 0.0F) - lapse_share_) * lapse_smoothing;
  // Without new evidence the score decays, because a new relay may have closed the gap.
  score_ = weight > 0 ? score_ + weight : score_ / 2;
}

void GapEvidence::record_deficit() { deficit_cycles_ = deficit_timeout_cycles; }

void GapEvidence::clear_deficits_and_lapses() {
  deficit_cycles_ = 0;
  lapse_share_ = 0;
}

bool GapEvidence::has_delivery_gap(bool is_catching_up) const {
  const bool is_saturated =
      !context_.schedule.has_spare_capacity() && (backbone_.is_crowded() || is_catching_up);
  return !is_saturated && neighborhood_.get_relays().size() < dense_relay_count &&
         (deficit_cycles_ > 0 ||
          (lapse_share_ > max_lapse_share && neighborhood_.count_relays(weak_margin_db) >= 2));
}

int GapEvidence::weigh_split(Cycle cycle, bool is_quiet) const {
  if (backbone_.is_overloaded() && neighborhood_.get_relays().size() >= dense_relay_count) {
    return 0;
  }
  if (is_quiet) {
    return split_weight;
  }
  return backbone_.is_suspended() && cycle % gossip_split_interval_cycles != 0 ? 0 : 1;
}

int GapEvidence::weigh_gap(Cycle cycle, bool is_catching_up) const {
  if (has_delivery_gap(is_catching_up)) {
    return split_weight;
  }
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  if (relays.size() < 2) {
    return 0;
  }
  if (std::all_of(relays.begin(), relays.end(), [&](const HeardRelay& relay) {
        return relay.backbone_hash && relay.backbone_hash == relays.front().backbone_hash;
      })) {
    return has_weak_gap() ? split_weight : 0;
  }
  const RelayGraph& graph = backbone_.get_graph();
  const VertexSet component = graph.find_component(relays.front().radio, Links::all);
  const bool is_split = std::any_of(relays.begin() + 1, relays.end(), [&](const HeardRelay& relay) {
    return (graph.find_vertex(relay.radio) & component) == 0;
  });
  // While claims are arriving, the relays may yet link themselves.
  const bool is_quiet = backbone_.is_quiet(cycle);
  // A radio that has restarted among running ones lacks most claims, and sees splits everywhere.
  // Only different hashes are evidence for it.
  if (is_split && context_.is_large() && !neighborhood_.is_general_start() &&
      cycle - matched_cycle_ > trusted_backbone_cycles) {
    const bool has_other_hash = std::ranges::any_of(relays, [&](const HeardRelay& relay) {
      return relay.backbone_hash && relay.margin_db >= coverage_margin_db &&
             relay.backbone_hash != relays.front().backbone_hash;
    });
    return has_other_hash && relays.front().backbone_hash ? 1 : 0;
  }
  if (is_split) {
    // The claims of a large roster's mass start are never quiet, and a split adds to its backlog.
    return weigh_split(cycle, is_quiet || neighborhood_.is_mass_start());
  }
  // In gossip mode the relays rarely send their hashes, so a missing one is no evidence.
  return has_weak_gap() || (is_quiet && context_.is_small() && !backbone_.is_suspended()) ? 1 : 0;
}

VertexSet GapEvidence::find_strongly_linked(VertexSet vertex) const {
  return backbone_.get_graph().get_component(vertex, Links::strong, all_vertices,
                                             context_.settings.roster.max_strong_path_hops);
}

bool GapEvidence::has_weak_gap() const {
  const RelayGraph& graph = backbone_.get_graph();
  // A large roster's shared stages jam a weak link, so it replaces one even if it is crowded.
  const bool is_crowded = backbone_.is_crowded();
  if (backbone_.is_suspended() ||
      (is_crowded && (!context_.is_large() || graph.get_size() >= max_bridged_relay_count))) {
    return false;
  }
  VertexSet heard = 0;
  for (const HeardRelay& relay : neighborhood_.get_relays()) {
    if (relay.get_lasting_margin_db() >= replacement_margin_db) {
      heard |= graph.find_vertex(relay.radio);
    }
  }
  heard &= ~graph.get_moving();
  const VertexSet linked = is_crowded ? graph.get_component(heard & -heard, Links::strong)
                                      : find_strongly_linked(heard & -heard);
  return (heard & ~linked) != 0 && neighborhood_.matches_strongest_relay(backbone_);
}

int GapEvidence::get_bridge_margin_db() const {
  const RelayGraph& graph = backbone_.get_graph();
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  if (relays.empty()) {
    return 0;
  }
  const VertexSet near = find_strongly_linked(graph.find_vertex(relays.front().radio));
  int margin_db = 0;
  for (const HeardRelay& relay : std::span(relays).subspan(1)) {
    const VertexSet vertex = graph.find_vertex(relay.radio);
    if ((vertex & (near | graph.get_moving())) == 0) {
      margin_db = std::max(margin_db, relay.get_lasting_margin_db());
    }
  }
  return margin_db;
}

bool GapEvidence::has_unlinked_relay(Cycle cycle) const {
  const RelayGraph& graph = backbone_.get_graph();
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return cycle - backbone_.get_change_cycle() > claim_delay_cycles &&
         std::any_of(relays.begin(), relays.end(), [&](const HeardRelay& relay) {
           return !relay.backbone_hash && graph.find_vertex(relay.radio) == 0;
         });
}

bool GapEvidence::hears_isolated_relay() const {
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return neighborhood_.count_relays(coverage_margin_db) >= 2 &&
         std::any_of(relays.begin(), relays.end(), [&](const HeardRelay& relay) {
           const Neighbor& neighbor = neighborhood_.get_neighbor(relay.radio);
           return relay.margin_db >= isolated_relay_margin_db && neighbor.is_relay &&
                  neighbor.relay_count == 0 && neighborhood_.is_neighbor(relay.radio) &&
                  neighbor.heard_cycle >= neighborhood_.get_join_cycle();
         });
}

bool GapEvidence::has_unrelayed_neighbors(Cycle cycle, bool is_catching_up) const {
  // Indexed by the number of absences. One is usually a lost uplink. While the radio catches up,
  // there is no time to wait for many more.
  constexpr std::array<int, 4> weights = {0, 0, 1, 4};
  constexpr std::array<int, 4> starting_weights = {0, 0, 2, 4};
  int weight = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    const Subject& subject = table_[radio];
    if (subject.absence_count > 0 && neighborhood_.is_neighbor(radio)) {
      // A retry may still make up for the newest absence.
      const bool is_pending = cycle - subject.log_time_s / context_.schedule.get_cycle_s() == 1;
      const int count = std::min(subject.absence_count - (is_pending ? 1 : 0), 3);
      weight += (is_catching_up ? starting_weights : weights)[count];
    }
  }
  return weight >= weights.back();
}

}  // namespace ridgeline::core
