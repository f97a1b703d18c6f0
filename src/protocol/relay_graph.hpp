#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/wire/message.hpp"

namespace ridgeline::core {

inline constexpr std::size_t max_backbone_size = 64;

/// Bit `k` stands for vertex `k` of a `RelayGraph`, or for rank `k` of a `SweepPlan`.
using VertexSet = std::uint64_t;
inline constexpr VertexSet all_vertices = ~VertexSet{0};
constexpr VertexSet make_vertex_set(std::size_t vertex) { return VertexSet{1} << vertex; }
constexpr std::size_t get_first_vertex(VertexSet vertices) {
  return static_cast<std::size_t>(std::countr_zero(vertices));
}

enum class Links : std::uint8_t { all, strong };

/// The relays, in order of radio number, and the links that their claims list.
class RelayGraph {
 public:
  /// Add the vertices in ascending order, and then the links. Excess vertices are ignored.
  void add_vertex(RadioId radio, bool is_moving);
  /// Ignores a link to a radio that is not a vertex.
  void add_link(RadioId radio, const Link& link);

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] RadioId get_radio(std::size_t vertex) const { return radios_[vertex]; }
  [[nodiscard]] VertexSet get_moving() const { return moving_; }
  /// Returns the set that holds the vertex of `radio`, or the empty set.
  [[nodiscard]] VertexSet find_vertex(RadioId radio) const;
  [[nodiscard]] VertexSet get_neighbors(VertexSet vertices, Links links) const;
  /// Returns the vertices that `start` reaches in at most `hop_limit` hops through `usable` ones.
  [[nodiscard]] VertexSet get_component(VertexSet start, Links links,
                                        VertexSet usable = all_vertices,
                                        std::size_t hop_limit = max_backbone_size) const;
  /// Returns the component of `radio`, which is empty if `radio` is not a vertex.
  [[nodiscard]] VertexSet find_component(RadioId radio, Links links) const {
    return get_component(find_vertex(radio), links);
  }
  /// True if the neighbors of `vertex` are joined by a component of `usable` vertices.
  [[nodiscard]] bool is_bypassed(VertexSet vertex, Links links, VertexSet usable) const;

 private:
  std::array<RadioId, max_backbone_size> radios_{};
  std::array<std::array<VertexSet, max_backbone_size>, 2> neighbors_{};
  VertexSet moving_ = 0;
  std::size_t size_ = 0;
};

/// A spanning tree of one component. Rank 0 is the root, and a parent ranks before its children.
/// Each rank sends in one *stage* of a sweep, which is later than its parent's. Reports are
/// gathered in descending order of stage, and spread in ascending order.
class SweepPlan {
 public:
  SweepPlan() = default;
  /// Plans the component of `member`. The result is the same for each of its vertices. Ranks
  /// share stages at the greatest distance that reaches the preferred count of `sharing`.
  SweepPlan(const RelayGraph& graph, RadioId member, StageSharing sharing = {});

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::optional<std::size_t> find_rank(RadioId radio) const;
  [[nodiscard]] RadioId get_radio(std::size_t rank) const { return radios_[rank]; }
  /// The root is its own parent.
  [[nodiscard]] std::size_t get_parent(std::size_t rank) const { return parents_[rank]; }
  [[nodiscard]] std::size_t get_stage(std::size_t rank) const { return stages_[rank]; }
  [[nodiscard]] std::size_t get_stage_count() const { return stage_count_; }
  [[nodiscard]] int get_depth(std::size_t rank) const;
  [[nodiscard]] VertexSet get_children(std::size_t rank) const;

 private:
  [[nodiscard]] bool has_weak_link(const RelayGraph& graph, std::size_t rank) const;
  void share_stages(const RelayGraph& graph, std::size_t interference_hops);

  std::array<RadioId, max_backbone_size> radios_{};
  std::array<std::uint8_t, max_backbone_size> parents_{};
  std::array<std::uint8_t, max_backbone_size> stages_{};
  std::size_t size_ = 0;
  std::size_t stage_count_ = 0;
};

}  // namespace ridgeline::core
