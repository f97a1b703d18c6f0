#include "scoring/bounded_reach.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <numeric>
#include <vector>

#include "protocol/platform/vector_clones.hpp"

namespace ridgeline {
namespace {

using Words = std::span<std::uint64_t>;
using ConstWords = std::span<const std::uint64_t>;

/// Part of a row of links. The same part of all rows fits the second-level cache.
using Stripe = std::array<std::uint64_t, 16>;

/// A node of the tree of `JointSearch`. Nodes are listed in preorder.
struct TreeNode {
  std::size_t depth = 0;
  /// In the list of radios, the end of those that the node has and its parent lacks.
  std::size_t radio_end = 0;
  /// Empty except in a leaf.
  Words set;
};

/// Adds the words from `first_word` on of their radios' `rows` to the sets of the leaves.
RIDGELINE_VECTOR_CLONES void add_neighbors(std::span<const TreeNode> nodes,
                                           std::span<const RadioId> radios,
                                           std::span<const Stripe> rows, std::size_t first_word) {
  std::array<Stripe, std::bit_width(max_radio_count) + 2> inherited_by_depth{};
  std::size_t position = 0;
  for (const TreeNode& node : nodes) {
    Stripe neighbors = inherited_by_depth[node.depth];
    for (; position < node.radio_end; ++position) {
      std::ranges::transform(neighbors, rows[radios[position]], neighbors.begin(), std::bit_or<>());
    }
    const Stripe& result = inherited_by_depth[node.depth + 1] = neighbors;
    if (!node.set.empty()) {
      const Words words = node.set.subspan(first_word);
      std::ranges::transform(words, result, words.begin(), std::bit_or<>());
    }
  }
}

/// Advances the searches of all sources together. The reached sets are sorted, so that similar ones
/// are adjacent and equal ones continue as one. They are the leaves of a binary tree in which each
/// node has their intersection, so the links of a radio are read once for a whole range of sets.
class JointSearch {
 public:
  JointSearch(const BitMatrix& links, const RadioSet& members, std::span<const std::size_t> sources)
      : word_count_(members.size()),
        words_(2 * sources.size() * word_count_),
        order_(sources.size()) {
    for (std::size_t first_word = 0; first_word < word_count_; first_word += Stripe().size()) {
      std::vector<Stripe>& rows = stripes_.emplace_back(word_count_ * bits_per_word);
      visit_set_bits(members, [&](std::size_t radio) {
        const ConstWords words = links.get_row(radio).subspan(first_word);
        std::ranges::transform(words.first(std::min(words.size(), Stripe().size())),
                               ConstWords(members).subspan(first_word), rows[radio].begin(),
                               std::bit_and<>());
      });
    }
    std::iota(order_.begin(), order_.end(), 0);
    set_indices_ = order_;
    for (std::size_t index = 0; index < sources.size(); ++index) {
      set_bit(get_set(index), sources[index]);
    }
  }

  void add_link(const TaskRunner& run_parts) {
    const std::size_t max_tree_count = order_.size() / min_parallel_leaf_count;
    if (max_tree_count < 2) {
      add_link(order_, trees_.front());
    } else {
      run_parts([&](std::size_t index, std::size_t part_count) {
        const std::size_t count = std::min({part_count, max_tree_count, trees_.size()});
        if (index < count) {
          const std::size_t begin = order_.size() * index / count;
          const std::size_t end = order_.size() * (index + 1) / count;
          add_link(Range(order_).subspan(begin, end - begin), trees_[index]);
        }
      });
    }
    merge_equal_sets();
  }

  JoinedPairs get_pairs() {
    JoinedPairs pairs;
    std::vector<std::uint16_t> row_indices(set_indices_.size());
    for (const std::size_t index : order_) {
      row_indices[index] = static_cast<std::uint16_t>(pairs.rows.size());
      pairs.rows.emplace_back(get_set(index).begin(), get_set(index).end());
    }
    for (const std::size_t index : set_indices_) {
      pairs.row_indices.push_back(row_indices[index]);
    }
    return pairs;
  }

 private:
  using Range = std::span<const std::size_t>;
  /// Each thread has its own tree, over a range of the sets.
  struct alignas(64) Tree {
    std::vector<TreeNode> nodes;
    std::vector<RadioId> radios;
  };
  /// The root of each further tree reads the links of its whole intersection again.
  static constexpr std::size_t min_parallel_leaf_count = 128;

  void add_link(Range range, Tree& tree) {
    tree.nodes.clear();
    tree.radios.clear();
    intersect_range(range);
    list_nodes(range, RadioSet(word_count_), 0, tree);
    for (std::size_t index = 0; index < stripes_.size(); ++index) {
      add_neighbors(tree.nodes, tree.radios, stripes_[index], index * Stripe().size());
    }
  }

  Words get_set(std::size_t index) {
    return std::span(words_).subspan(index * word_count_, word_count_);
  }
  /// A node is stored by the position of its middle in `order_`, which no other node shares.
  Words get_intersection(Range range) {
    const auto middle = static_cast<std::size_t>(range.data() - order_.data()) + range.size() / 2;
    return get_set(range.size() == 1 ? range.front() : set_indices_.size() + middle);
  }

  int compare_sets(std::size_t first, std::size_t second) {
    return std::memcmp(get_set(first).data(), get_set(second).data(), get_set(first).size_bytes());
  }

  ConstWords intersect_range(Range range) {
    const Words common = get_intersection(range);
    if (range.size() > 1) {
      std::ranges::transform(intersect_range(range.first(range.size() / 2)),
                             intersect_range(range.subspan(range.size() / 2)), common.begin(),
                             std::bit_and<>());
    }
    return common;
  }

  void list_nodes(Range range, ConstWords parent, std::size_t depth, Tree& tree) {
    const Words common = get_intersection(range);
    for (std::size_t index = 0; index < word_count_; ++index) {
      for (std::uint64_t word = common[index] & ~parent[index]; word != 0; word &= word - 1) {
        tree.radios.push_back(static_cast<RadioId>(index * bits_per_word + std::countr_zero(word)));
      }
    }
    tree.nodes.push_back({depth, tree.radios.size(), range.size() == 1 ? common : Words()});
    if (range.size() > 1) {
      list_nodes(range.first(range.size() / 2), common, depth + 1, tree);
      list_nodes(range.subspan(range.size() / 2), common, depth + 1, tree);
    }
  }

  void merge_equal_sets() {
    std::ranges::sort(order_, [this](std::size_t first, std::size_t second) {
      return compare_sets(first, second) < 0;
    });
    std::vector<std::size_t> kept_indices(set_indices_.size());
    std::size_t kept_index = order_.front();
    for (const std::size_t index : order_) {
      kept_indices[index] = kept_index = compare_sets(index, kept_index) == 0 ? kept_index : index;
    }
    std::erase_if(order_, [&](std::size_t index) { return kept_indices[index] != index; });
    for (std::size_t& index : set_indices_) {
      index = kept_indices[index];
    }
  }

  std::size_t word_count_;
  /// The links between members, by stripe and radio.
  std::vector<std::vector<Stripe>> stripes_;
  /// One set per source, then the intersections.
  std::vector<std::uint64_t> words_;
  std::vector<Tree> trees_{32};
  /// The distinct sets.
  std::vector<std::size_t> order_;
  /// By source.
  std::vector<std::size_t> set_indices_;
};

}  // namespace

JoinedPairs find_bounded_reach(const BitMatrix& links, const RadioSet& members,
                               std::span<const std::size_t> sources, std::size_t max_link_count,
                               const TaskRunner& run_parts) {
  if (sources.empty()) {
    return {};
  }
  JointSearch search(links, members, sources);
  for (std::size_t link_count = 0; link_count < max_link_count; ++link_count) {
    search.add_link(run_parts);
  }
  return search.get_pairs();
}

}  // namespace ridgeline
