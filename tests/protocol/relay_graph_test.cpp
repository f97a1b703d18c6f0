// The sweep plan and the bypass rule, on random graphs of up to `max_backbone_size` relays.
#include "protocol/relay_graph.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "protocol/generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

/// Radio numbers differ from vertex numbers, so that a test fails if the two are confused.
RadioId get_radio(std::size_t vertex) { return static_cast<RadioId>(7 * vertex + 3); }

/// An adjacency matrix and a search over it, as a reference for `RelayGraph`.
struct ReferenceGraph {
  enum Strength : std::uint8_t { none, weak, strong };

  explicit ReferenceGraph(std::size_t size) : strengths(size, std::vector(size, none)) {}

  /// Returns the vertices that `start` reaches without a vertex in `removed`.
  [[nodiscard]] std::set<std::size_t> find_component(std::size_t start, Strength min_strength,
                                                     VertexSet removed = 0) const {
    std::set<std::size_t> component{start};
    for (std::vector<std::size_t> stack{start}; !stack.empty();) {
      const std::size_t vertex = stack.back();
      stack.pop_back();
      for (std::size_t other = 0; other < strengths.size(); ++other) {
        if (strengths[vertex][other] >= min_strength && (removed & make_vertex_set(other)) == 0 &&
            component.insert(other).second) {
          stack.push_back(other);
        }
      }
    }
    return component;
  }

  std::vector<std::vector<Strength>> strengths;
  RelayGraph graph;
};

/// Draws sparse and dense graphs, with repeated links, self-links and moving relays.
ReferenceGraph draw_graph() {
  const int size = *rc::gen::element(1, 2, 5, 9, 20, 63, static_cast<int>(max_backbone_size));
  ReferenceGraph reference(size);
  const int moving_period = *rc::gen::element(1, 4, 1000);
  std::vector<bool> is_moving;
  for (int vertex = 0; vertex < size; ++vertex) {
    is_moving.push_back(draw_flag(moving_period));
    reference.graph.add_vertex(get_radio(vertex), is_moving.back());
  }
  for (int count = draw_integer(0, 3 * size); count > 0; --count) {
    const int first = draw_integer(0, size - 1);
    const int second = draw_integer(0, size - 1);
    const bool is_weak = draw_flag(3);
    reference.graph.add_link(get_radio(first), {get_radio(second), is_weak});
    const auto strength = is_weak || is_moving[first] || is_moving[second] ? ReferenceGraph::weak
                                                                           : ReferenceGraph::strong;
    auto& held = reference.strengths[first][second];
    held = reference.strengths[second][first] = first == second ? held : std::max(held, strength);
  }
  return reference;
}

std::size_t draw_vertex(const ReferenceGraph& reference) {
  return draw_integer(0, static_cast<int>(reference.strengths.size()) - 1);
}

std::size_t get_vertex(const ReferenceGraph& reference, const SweepPlan& plan, std::size_t rank) {
  return get_first_vertex(reference.graph.find_vertex(plan.get_radio(rank)));
}

ReferenceGraph::Strength get_parent_strength(const ReferenceGraph& reference, const SweepPlan& plan,
                                             std::size_t rank) {
  return reference.strengths.at(get_vertex(reference, plan, rank))
      .at(get_vertex(reference, plan, plan.get_parent(rank)));
}

RelayGraph make_line(std::size_t size) {
  RelayGraph graph;
  for (std::size_t vertex = 0; vertex < size; ++vertex) {
    graph.add_vertex(get_radio(vertex), false);
  }
  for (std::size_t vertex = 1; vertex < size; ++vertex) {
    graph.add_link(get_radio(vertex), {get_radio(vertex - 1)});
  }
  return graph;
}

RC_GTEST_PROP(SweepPlanTest, SpansTheComponentWithParentsFirst, ()) {
  const ReferenceGraph reference = draw_graph();
  const std::size_t member = draw_vertex(reference);
  const SweepPlan plan(reference.graph, get_radio(member));
  std::set<std::size_t> planned;
  for (std::size_t rank = 0; rank < plan.get_size(); ++rank) {
    RC_ASSERT(planned.insert(get_vertex(reference, plan, rank)).second);
    RC_ASSERT(plan.find_rank(plan.get_radio(rank)) == rank);
    if (rank > 0) {
      RC_ASSERT(plan.get_parent(rank) < rank);
      RC_ASSERT(get_parent_strength(reference, plan, rank) != ReferenceGraph::none);
    }
    for (std::size_t other = 0; other < plan.get_size(); ++other) {
      const bool is_child = (plan.get_children(rank) & make_vertex_set(other)) != 0;
      RC_ASSERT(is_child == (other > 0 && plan.get_parent(other) == rank));
    }
  }
  RC_ASSERT(planned == reference.find_component(member, ReferenceGraph::weak));
}

RC_GTEST_PROP(SweepPlanTest, IsTheSameForEachMember, ()) {
  const ReferenceGraph reference = draw_graph();
  const SweepPlan expected(reference.graph, get_radio(draw_vertex(reference)));
  for (std::size_t member = 0; member < expected.get_size(); ++member) {
    const SweepPlan plan(reference.graph, expected.get_radio(member));
    RC_ASSERT(plan.get_size() == expected.get_size());
    for (std::size_t rank = 0; rank < plan.get_size(); ++rank) {
      RC_ASSERT(plan.get_radio(rank) == expected.get_radio(rank));
      RC_ASSERT(plan.get_parent(rank) == expected.get_parent(rank));
    }
  }
}

RC_GTEST_PROP(SweepPlanTest, UsesWeakLinksOnlyToJoinStrongComponents, ()) {
  const ReferenceGraph reference = draw_graph();
  const SweepPlan plan(reference.graph, get_radio(draw_vertex(reference)));
  std::set<std::set<std::size_t>> strong_components;
  std::size_t weak_link_count = 0;
  for (std::size_t rank = 0; rank < plan.get_size(); ++rank) {
    strong_components.insert(
        reference.find_component(get_vertex(reference, plan, rank), ReferenceGraph::strong));
    weak_link_count += get_parent_strength(reference, plan, rank) == ReferenceGraph::weak ? 1 : 0;
  }
  RC_ASSERT(weak_link_count + 1 == strong_components.size());
}

RC_GTEST_PROP(SweepPlanTest, SharesAStageOnlyBetweenDistantRelaysAfterTheirParents, ()) {
  const ReferenceGraph reference = draw_graph();
  const RelayGraph& graph = reference.graph;
  const auto preferred_count = static_cast<std::size_t>(draw_integer(1, 24));
  const auto min_interference_hops = static_cast<std::size_t>(draw_integer(1, 5));
  const SweepPlan plan(graph, get_radio(draw_vertex(reference)),
                       {preferred_count, min_interference_hops});
  std::set<std::size_t> stages;
  for (std::size_t rank = 0; rank < plan.get_size(); ++rank) {
    stages.insert(plan.get_stage(rank));
    RC_ASSERT((rank == 0 || plan.get_stage(rank) > plan.get_stage(plan.get_parent(rank))));
    RC_ASSERT((plan.get_size() > preferred_count || plan.get_stage(rank) == rank));
    const VertexSet near = graph.get_component(graph.find_vertex(plan.get_radio(rank)), Links::all,
                                               all_vertices, min_interference_hops);
    for (std::size_t other = 0; other < rank; ++other) {
      RC_ASSERT((plan.get_stage(other) != plan.get_stage(rank) ||
                 (graph.find_vertex(plan.get_radio(other)) & near) == 0));
    }
  }
  RC_ASSERT(stages.size() == plan.get_stage_count());
  RC_ASSERT(*stages.rbegin() + 1 == plan.get_stage_count());
}

TEST(SweepPlanTest, ArmsOfALineShareNoMoreStagesThanNeeded) {
  const RelayGraph graph = make_line(21);
  EXPECT_EQ(SweepPlan(graph, get_radio(0), {21, 3}).get_stage_count(), 21U);
  EXPECT_EQ(SweepPlan(graph, get_radio(0), {16, 3}).get_stage_count(), 15U);
  // Each arm has 10 relays. The root and the first relay of each arm need a stage of their own.
  EXPECT_EQ(SweepPlan(graph, get_radio(0), {1, 3}).get_stage_count(), 12U);
}

TEST(SweepPlanTest, RootOfALineIsItsMiddle) {
  for (std::size_t size = 1; size <= max_backbone_size; ++size) {
    const SweepPlan plan(make_line(size), get_radio(0));
    ASSERT_EQ(plan.get_size(), size);
    EXPECT_EQ(plan.get_radio(0), get_radio((size - 1) / 2)) << "size=" << size;
  }
}

TEST(SweepPlanTest, RadioThatIsNoRelayHasAnEmptyPlan) {
  EXPECT_EQ(SweepPlan(make_line(3), get_radio(1) + 1).get_size(), 0U);
  EXPECT_EQ(SweepPlan(RelayGraph{}, 0).find_rank(0), std::nullopt);
}

TEST(SweepPlanTest, RelaysBeyondTheLimitAreLeftOut) {
  const RelayGraph graph = make_line(max_backbone_size + 10);
  EXPECT_EQ(SweepPlan(graph, get_radio(0)).get_size(), max_backbone_size);
  EXPECT_EQ(SweepPlan(graph, get_radio(max_backbone_size)).get_size(), 0U);
}

TEST(BypassTest, CutVertexIsBypassedOnlyByAUsablePathOfTheGivenStrength) {
  const VertexSet middle = make_vertex_set(2);
  RelayGraph graph = make_line(5);
  EXPECT_FALSE(graph.is_bypassed(middle, Links::all, all_vertices));
  EXPECT_TRUE(graph.is_bypassed(make_vertex_set(0), Links::all, all_vertices));
  graph.add_link(get_radio(0), {get_radio(4), true});
  EXPECT_TRUE(graph.is_bypassed(middle, Links::all, all_vertices));
  EXPECT_FALSE(graph.is_bypassed(middle, Links::strong, all_vertices));
  EXPECT_FALSE(graph.is_bypassed(middle, Links::all, ~make_vertex_set(4)));
}

RC_GTEST_PROP(BypassTest, HoldsForEachVertexThatIsNoCutVertex, ()) {
  const ReferenceGraph reference = draw_graph();
  const std::size_t vertex = draw_vertex(reference);
  std::set<std::size_t> others = reference.find_component(vertex, ReferenceGraph::weak);
  others.erase(vertex);
  const bool is_cut_vertex =
      !others.empty() && others != reference.find_component(*others.begin(), ReferenceGraph::weak,
                                                            make_vertex_set(vertex));
  RC_ASSERT(reference.graph.is_bypassed(make_vertex_set(vertex), Links::all, all_vertices) ==
            !is_cut_vertex);
}

RC_GTEST_PROP(BypassTest, AllBypassedRelaysMayResignAtOnce, ()) {
  const ReferenceGraph reference = draw_graph();
  const Links links = *rc::gen::element(Links::all, Links::strong);
  const auto min_strength = links == Links::all ? ReferenceGraph::weak : ReferenceGraph::strong;
  const VertexSet staying = *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<VertexSet>());
  VertexSet resigned = 0;
  for (std::size_t vertex = 0; vertex < reference.graph.get_size(); ++vertex) {
    const VertexSet candidate = make_vertex_set(vertex) & ~staying;
    resigned |= reference.graph.is_bypassed(candidate, links, staying) ? candidate : 0;
  }
  const auto is_resigned = [&](std::size_t vertex) {
    return (resigned & make_vertex_set(vertex)) != 0;
  };
  for (std::size_t vertex = 0; vertex < reference.graph.get_size(); ++vertex) {
    std::set<std::size_t> expected = reference.find_component(vertex, min_strength);
    std::erase_if(expected, is_resigned);
    RC_ASSERT(is_resigned(vertex) ||
              reference.find_component(vertex, min_strength, resigned) == expected);
  }
}

}  // namespace
}  // namespace ridgeline::core
