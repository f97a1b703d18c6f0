#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <span>
#include <vector>

#include "scoring/bit_matrix.hpp"
#include "scoring/connectivity.hpp"

namespace ridgeline {

/// Breadth-first search over the links between `members`. The source need not be a member.
class LinkSearch {
 public:
  static constexpr std::size_t no_depth_limit = std::numeric_limits<std::size_t>::max();

  LinkSearch(const BitMatrix& links, const RadioSet& members, std::size_t radio_count)
      : links_(links), members_(members), next_(members.size()), depths_(radio_count) {}

  void search_from(std::size_t source, std::size_t depth_limit = no_depth_limit) {
    reached_.assign(members_.size(), 0);
    set_bit(reached_, source);
    order_.assign(1, source);
    depths_[source] = 0;
    std::size_t level_begin = 0;
    for (std::size_t depth = 1; depth <= depth_limit && level_begin < order_.size(); ++depth) {
      const std::size_t level_end = order_.size();
      expand_level(std::span(order_).subspan(level_begin));
      visit_set_bits(next_, [&](std::size_t radio) {
        order_.push_back(radio);
        depths_[radio] = depth;
      });
      level_begin = level_end;
    }
  }

  [[nodiscard]] const RadioSet& get_reached() const { return reached_; }
  /// Returns the reached radios by ascending depth.
  [[nodiscard]] const std::vector<std::size_t>& get_order() const { return order_; }
  /// Valid for reached radios.
  [[nodiscard]] std::size_t get_depth(std::size_t radio) const { return depths_[radio]; }
  [[nodiscard]] std::size_t get_max_depth() const { return depths_[order_.back()]; }
  /// Calls `visit(other)` for each neighbor of the reached `radio` that is closer to the source.
  template <typename Visitor>
  void visit_predecessors(std::size_t radio, Visitor visit) const {
    visit_set_bits(links_.get_row(radio), [&](std::size_t other) {
      if (test_bit(reached_, other) && depths_[other] < depths_[radio]) {
        visit(other);
      }
    });
  }

 private:
  void expand_level(std::span<const std::size_t> level) {
    std::fill(next_.begin(), next_.end(), 0);
    for (const std::size_t radio : level) {
      std::transform(next_.begin(), next_.end(), links_.get_row(radio).begin(), next_.begin(),
                     std::bit_or<>());
    }
    for (std::size_t word = 0; word < next_.size(); ++word) {
      next_[word] &= members_[word] & ~reached_[word];
      reached_[word] |= next_[word];
    }
  }

  const BitMatrix& links_;
  const RadioSet& members_;
  RadioSet reached_;
  RadioSet next_;
  std::vector<std::size_t> order_;
  std::vector<std::size_t> depths_;
};

}  // namespace ridgeline
