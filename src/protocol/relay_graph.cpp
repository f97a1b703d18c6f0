#include "protocol/relay_graph.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

/// The first distance that a plan tries for shared stages.
constexpr std::size_t max_interference_hops = 9;
constexpr std::size_t weak_link_extra_hops = 4;

/// Returns the first member of `members` with the greatest value. The set must not be empty.
template <typename GetValue>
std::size_t find_greatest(VertexSet members, GetValue get_value) {
  std::size_t greatest = get_first_vertex(members);
  for (; members != 0; members &= members - 1) {
    const std::size_t member = get_first_vertex(members);
    greatest = get_value(member) > get_value(greatest) ? member : greatest;
  }
  return greatest;
}

/// Returns the vertex that reaches all of `component` in the fewest hops.
std::size_t find_center(const RelayGraph& graph, VertexSet component, Links links) {
  for (std::size_t hop_limit = 0;; ++hop_limit) {
    const VertexSet fixed = component & ~graph.get_moving();
    for (VertexSet rest = fixed != 0 ? fixed : component; rest != 0; rest &= rest - 1) {
      if (graph.get_component(rest & -rest, links, all_vertices, hop_limit) == component) {
        return get_first_vertex(rest);
      }
    }
  }
}

/// Returns the part of `component` that strong links join, if it has three quarters of the
/// vertices, and otherwise the empty set.
VertexSet find_strong_core(const RelayGraph& graph, VertexSet component) {
  for (VertexSet rest = component; rest != 0;) {
    const VertexSet part = graph.get_component(rest & -rest, Links::strong);
    if (4 * std::popcount(part) >= 3 * std::popcount(component)) {
      return part;
    }
    rest &= ~part;
  }
  return 0;
}

}  // namespace

void RelayGraph::add_vertex(RadioId radio, bool is_moving) {
  if (size_ < max_backbone_size) {
    moving_ |= is_moving ? make_vertex_set(size_) : 0;
    radios_[size_++] = radio;
  }
}

void RelayGraph::add_link(RadioId radio, const Link& link) {
  const VertexSet first = find_vertex(radio);
  const VertexSet second = find_vertex(link.radio);
  if (first == 0 || second == 0 || first == second) {
    return;
  }
  const bool is_weak = link.is_weak || ((first | second) & moving_) != 0;
  for (std::size_t kind = 0; kind < (is_weak ? 1U : 2U); ++kind) {
    neighbors_[kind][get_first_vertex(first)] |= second;
    neighbors_[kind][get_first_vertex(second)] |= first;
  }
}

VertexSet RelayGraph::find_vertex(RadioId radio) const {
  const auto* end = radios_.begin() + size_;
  const auto* found = std::lower_bound(radios_.begin(), end, radio);
  return found != end && *found == radio ? make_vertex_set(found - radios_.begin()) : 0;
}

VertexSet RelayGraph::get_neighbors(VertexSet vertices, Links links) const {
  VertexSet neighbors = 0;
  for (; vertices != 0; vertices &= vertices - 1) {
    neighbors |= neighbors_[static_cast<std::size_t>(links)][get_first_vertex(vertices)];
  }
  return neighbors;
}

VertexSet RelayGraph::get_component(VertexSet start, Links links, VertexSet usable,
                                    std::size_t hop_limit) const {
  VertexSet component = start;
  for (VertexSet frontier = start; frontier != 0 && hop_limit > 0; --hop_limit) {
    frontier = get_neighbors(frontier, links) & usable & ~component;
    component |= frontier;
  }
  return component;
}

bool RelayGraph::is_bypassed(VertexSet vertex, Links links, VertexSet usable) const {
  const VertexSet neighbors = get_neighbors(vertex, links);
  const VertexSet starts = neighbors & usable;
  const VertexSet component = get_component(starts & -starts, links, usable & ~vertex);
  return (neighbors & ~component & ~get_neighbors(component, links)) == 0;
}

SweepPlan::SweepPlan(const RelayGraph& graph, RadioId member, StageSharing sharing) {
  const VertexSet component = graph.find_component(member, Links::all);
  if (component == 0) {
    return;
  }
  VertexSet planned = 0;
  const auto append = [&](std::size_t vertex, std::size_t parent) {
    planned |= make_vertex_set(vertex);
    radios_[size_] = graph.get_radio(vertex);
    stages_[size_] = static_cast<std::uint8_t>(stage_count_++);
    parents_[size_++] = static_cast<std::uint8_t>(parent);
  };
  const auto find_unplanned = [&](std::size_t rank, Links links) {
    return graph.get_neighbors(graph.find_vertex(radios_[rank]), links) & ~planned;
  };
  const VertexSet core = sharing.has_strong_center ? find_strong_core(graph, component) : 0;
  append(core != 0 ? find_center(graph, core, Links::strong)
                   : find_center(graph, component, Links::all),
         0);
  // A breadth-first search over strong links, which takes one weak link whenever it ends early.
  for (std::size_t rank = 0; rank < static_cast<std::size_t>(std::popcount(component)); ++rank) {
    for (const VertexSet usable : {~graph.get_moving(), all_vertices}) {
      for (std::size_t parent = 0; rank == size_ && parent < size_; ++parent) {
        if (const VertexSet weak = find_unplanned(parent, Links::all) & usable;
            weak != 0 && (graph.find_vertex(radios_[parent]) & usable) != 0) {
          append(get_first_vertex(weak), parent);
        }
      }
    }
    for (VertexSet rest = find_unplanned(rank, Links::strong); rest != 0; rest &= rest - 1) {
      append(get_first_vertex(rest), rank);
    }
  }
  for (std::size_t hops = max_interference_hops;
       hops >= sharing.min_interference_hops && stage_count_ > sharing.preferred_stage_count;
       --hops) {
    share_stages(graph, hops);
  }
}

/// True if the link to the parent of `rank` or to one of its children is weak.
bool SweepPlan::has_weak_link(const RelayGraph& graph, std::size_t rank) const {
  const VertexSet strong = graph.get_neighbors(graph.find_vertex(radios_[rank]), Links::strong);
  for (VertexSet rest = get_children(rank) | (rank > 0 ? make_vertex_set(parents_[rank]) : 0);
       rest != 0; rest &= rest - 1) {
    if ((graph.find_vertex(radios_[get_first_vertex(rest)]) & strong) == 0) {
      return true;
    }
  }
  return false;
}

/// List scheduling: each stage takes the ranks with the largest subtrees first. A weak link
/// tolerates less interference, so its ends keep a greater distance.
void SweepPlan::share_stages(const RelayGraph& graph, std::size_t interference_hops) {
  std::array<std::uint8_t, max_backbone_size> descendant_counts{};
  for (std::size_t rank = size_; rank-- > 1;) {
    descendant_counts[parents_[rank]] += descendant_counts[rank] + 1;
  }
  VertexSet ready_ranks = make_vertex_set(0);
  for (stage_count_ = 0; ready_ranks != 0; ++stage_count_) {
    VertexSet senders = 0;
    VertexSet near_senders = 0;
    for (VertexSet candidates = ready_ranks; candidates != 0;) {
      const std::size_t rank =
          find_greatest(candidates, [&](std::size_t other) { return descendant_counts[other]; });
      candidates &= ~make_vertex_set(rank);
      const VertexSet vertex = graph.find_vertex(radios_[rank]);
      const VertexSet near = graph.get_component(
          vertex, Links::all, all_vertices,
          interference_hops + (has_weak_link(graph, rank) ? weak_link_extra_hops : 0));
      if ((vertex & near_senders) == 0 && (near & senders) == 0) {
        senders |= vertex;
        near_senders |= near;
        stages_[rank] = static_cast<std::uint8_t>(stage_count_);
        ready_ranks = (ready_ranks & ~make_vertex_set(rank)) | get_children(rank);
      }
    }
  }
}

std::optional<std::size_t> SweepPlan::find_rank(RadioId radio) const {
  const auto* end = radios_.begin() + size_;
  const auto* found = std::find(radios_.begin(), end, radio);
  return found == end ? std::nullopt : std::optional<std::size_t>(found - radios_.begin());
}

int SweepPlan::get_depth(std::size_t rank) const {
  int depth = 0;
  for (; rank != 0; rank = parents_[rank]) {
    ++depth;
  }
  return depth;
}

VertexSet SweepPlan::get_children(std::size_t rank) const {
  VertexSet children = 0;
  for (std::size_t other = rank + 1; other < size_; ++other) {
    children |= parents_[other] == rank ? make_vertex_set(other) : 0;
  }
  return children;
}

}  // namespace ridgeline::core
