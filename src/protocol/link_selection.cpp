#include "protocol/link_selection.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

constexpr std::size_t max_detour_hops = 6;
constexpr std::size_t max_local_bypass_hops = 3;
/// A link is weak if the team at its other end has been silent for longer.
constexpr Cycle failing_link_cycles = 3;

/// Returns the backbone's graph with `links` in place of this relay's claim.
RelayGraph make_trial_graph(const Backbone& backbone, RadioId own_id, const LinkList& links) {
  const RelayGraph& current = backbone.get_graph();
  RelayGraph graph;
  bool has_own_vertex = current.find_vertex(own_id) != 0;
  for (std::size_t vertex = 0; vertex < current.get_size(); ++vertex) {
    if (!has_own_vertex && current.get_radio(vertex) > own_id) {
      graph.add_vertex(own_id, false);
      has_own_vertex = true;
    }
    graph.add_vertex(current.get_radio(vertex),
                     (current.get_moving() & make_vertex_set(vertex)) != 0);
  }
  if (!has_own_vertex) {
    graph.add_vertex(own_id, false);
  }
  for (std::size_t vertex = 0; vertex < graph.get_size(); ++vertex) {
    const RadioId radio = graph.get_radio(vertex);
    for (const Link& link : radio == own_id ? links : backbone.find_claim(radio)->links) {
      graph.add_link(radio, link);
    }
  }
  return graph;
}

bool is_reachable(const RelayGraph& graph, RadioId own_id, RadioId other, Links links) {
  return (graph.find_component(own_id, links) & graph.find_vertex(other)) != 0;
}

/// True if the paths over `links` between the two vertices are long, or all pass through one
/// vertex. A path of more than `max_bypass_hops` does not count as a way around that vertex.
bool is_detour(const RelayGraph& graph, VertexSet own, VertexSet other, Links links,
               std::size_t max_bypass_hops) {
  const VertexSet near = graph.get_component(own, links, all_vertices, max_detour_hops);
  for (VertexSet rest = near & ~own & ~other; rest != 0; rest &= rest - 1) {
    if ((graph.get_component(own, links, ~(rest & -rest), max_bypass_hops) & other) == 0) {
      return true;
    }
  }
  return (near & other) == 0;
}

/// Removes one candidate link whose ends stay connected without it, if there is one.
template <typename IsCandidate>
void remove_redundant_link(const Backbone& backbone, RadioId own_id, LinkList& links,
                           IsCandidate is_candidate) {
  for (const Link& candidate : links) {
    if (!is_candidate(candidate)) {
      continue;
    }
    LinkList others;
    for (const Link& link : links) {
      if (link.radio != candidate.radio) {
        others.append(link);
      }
    }
    if (is_reachable(make_trial_graph(backbone, own_id, others), own_id, candidate.radio,
                     candidate.is_weak ? Links::all : Links::strong)) {
      links = others;
      return;
    }
  }
}

/// A plan cannot tell a weak link from one that hardly works, and might choose the latter.
void remove_marginal_link(const Backbone& backbone, const Neighborhood& neighborhood,
                          RadioId own_id, LinkList& links) {
  remove_redundant_link(backbone, own_id, links, [&](const Link& link) {
    return link.is_weak && neighborhood.find_relay(link.radio)->margin_db < weak_margin_db;
  });
}

/// Returns those of `links` whose relay is still heard, with `is_weak` updated.
LinkList refresh_links(const Neighborhood& neighborhood, const LinkList& links, Cycle cycle,
                       bool is_optimizing) {
  LinkList refreshed;
  for (const Link& link : links) {
    if (const HeardRelay* relay = neighborhood.find_relay(link.radio)) {
      const bool is_weak = link.is_weak ? relay->get_lasting_margin_db() < strong_margin_db
                                        : relay->margin_db < weak_margin_db;
      const bool is_failing = cycle - relay->team_cycle > failing_link_cycles;
      refreshed.append({link.radio, is_failing || (is_optimizing ? is_weak : link.is_weak)});
    }
  }
  return refreshed;
}

/// False if `relay` has resigned, or if its first claim is due and probably has the link.
bool is_link_candidate(const Backbone& backbone, const HeardRelay& relay, Cycle cycle,
                       bool is_own_claim_new) {
  const ClaimEntry* claim = backbone.find_claim(relay.radio);
  if (claim == nullptr) {
    return is_own_claim_new || cycle - relay.first_cycle >= claim_delay_cycles;
  }
  return claim->is_relay || relay.heard_cycle >= claim->cycle + claim_delay_cycles;
}

}  // namespace

LinkList select_links(const Backbone& backbone, const Neighborhood& neighborhood, RadioId own_id,
                      const LinkList& links, Cycle cycle, bool is_optimizing, bool is_large) {
  LinkList selected = refresh_links(neighborhood, links, cycle, is_optimizing);
  const std::size_t max_strong_bypass_hops = is_large ? max_local_bypass_hops : max_backbone_size;
  const bool is_new = backbone.get_graph().find_vertex(own_id) == 0;
  RelayGraph graph = make_trial_graph(backbone, own_id, selected);
  for (const HeardRelay& relay : neighborhood.get_relays()) {
    if (!is_link_candidate(backbone, relay, cycle, is_new) ||
        std::any_of(selected.begin(), selected.end(),
                    [&](const Link& link) { return link.radio == relay.radio; })) {
      continue;
    }
    const Link link{relay.radio, relay.get_lasting_margin_db() < strong_margin_db};
    const VertexSet own = graph.find_vertex(own_id);
    const VertexSet other = graph.find_vertex(relay.radio);
    const bool is_weak = link.is_weak || ((own | other) & graph.get_moving()) != 0;
    const bool is_required = !is_reachable(graph, own_id, relay.radio,
                                           is_weak || !is_optimizing ? Links::all : Links::strong);
    const bool is_usable =
        !is_weak || (is_large && relay.get_lasting_margin_db() >= weak_margin_db);
    // Of two established relays, the one with the higher number claims an optional link.
    const bool is_useful =
        is_optimizing && is_usable && (is_new || own_id > relay.radio) &&
        (graph.get_neighbors(own, Links::all) & other) == 0 &&
        (is_weak ? is_detour(graph, own, other, Links::all, max_backbone_size)
                 : is_detour(graph, own, other, Links::strong, max_strong_bypass_hops));
    if (is_required && other != 0 && selected.size() == LinkList::capacity) {
      remove_redundant_link(backbone, own_id, selected, [](const Link& /*link*/) { return true; });
    }
    if ((is_required || is_useful) && selected.append(link)) {
      graph = make_trial_graph(backbone, own_id, selected);
    }
  }
  if (is_large && is_optimizing) {
    remove_marginal_link(backbone, neighborhood, own_id, selected);
  }
  return selected;
}

}  // namespace ridgeline::core
