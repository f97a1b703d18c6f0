#pragma once

#include <limits>
#include <vector>

#include "protocol/types.hpp"
#include "scoring/bit_matrix.hpp"

namespace ridgeline::time_table {

inline constexpr double never_s = std::numeric_limits<double>::infinity();
inline constexpr int unreachable = -1;

/// Returns each radio's distance from `root` in links, or `unreachable`.
inline std::vector<int> count_hops(const BitMatrix& links, std::size_t radio_count, RadioId root) {
  std::vector<int> hop_counts(radio_count, unreachable);
  std::vector<std::uint64_t> visited(get_word_count(radio_count));
  std::vector<std::uint64_t> frontier = visited;
  set_bit(frontier, root);
  for (int hop_count = 0; find_common_bit(frontier, frontier); ++hop_count) {
    std::vector<std::uint64_t> next(visited.size());
    visit_set_bits(frontier, [&](std::size_t radio) {
      hop_counts[radio] = hop_count;
      set_bit(visited, radio);
      for (std::size_t word = 0; word < next.size(); ++word) {
        next[word] |= links.get_row(radio)[word];
      }
    });
    for (std::size_t word = 0; word < next.size(); ++word) {
      frontier[word] = next[word] & ~visited[word];
    }
  }
  return hop_counts;
}

inline int count_links(const BitMatrix& links, std::size_t radio) {
  int link_count = 0;
  for (const std::uint64_t word : links.get_row(radio)) {
    link_count += std::popcount(word);
  }
  return link_count;
}

}  // namespace ridgeline::time_table
