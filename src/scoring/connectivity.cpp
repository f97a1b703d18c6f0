#include "scoring/connectivity.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "scoring/bounded_reach.hpp"
#include "scoring/link_search.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t window_second_count = settling_s + 1;
/// A new `Intersection` omits this many of the oldest runs, and is valid until they have expired.
constexpr std::int64_t uncached_run_count = 15;

void intersect_sets(RadioSet& set, std::span<const std::uint64_t> other) {
  std::transform(set.begin(), set.end(), other.begin(), set.begin(), std::bit_and<>());
}

/// Moves the root of `search` to the middle of a long shortest path of its component.
void center_search(LinkSearch& search, LinkSearch& scratch) {
  scratch.search_from(search.get_order().back());
  search.search_from(scratch.get_order().back());
  const auto get_far_depth = [&](std::size_t radio) {
    return std::max(search.get_depth(radio), scratch.get_depth(radio));
  };
  search.search_from(*std::min_element(search.get_order().begin(), search.get_order().end(),
                                       [&](std::size_t first, std::size_t second) {
                                         return get_far_depth(first) < get_far_depth(second);
                                       }));
}

/// A radio at depth d reaches the whole component within d + max_depth links, through the root.
/// Only the others, the `remote_radios`, need a search of their own.
void add_component(LinkSearch& component, LinkSearch& scratch, std::size_t max_link_count,
                   JoinedPairs& pairs, std::vector<std::size_t>& remote_radios) {
  if (2 * component.get_max_depth() > max_link_count) {
    center_search(component, scratch);
  }
  for (const std::size_t radio : component.get_order()) {
    pairs.row_indices[radio] = static_cast<std::uint16_t>(pairs.rows.size());
    if (component.get_depth(radio) + component.get_max_depth() > max_link_count) {
      remote_radios.push_back(radio);
    }
  }
  pairs.rows.push_back(component.get_reached());
}

/// Replaces the component's row for each of `radios` that reaches only a part of it.
void restrict_rows(std::span<const std::size_t> radios, const JoinedPairs& reach,
                   JoinedPairs& pairs) {
  std::vector<std::uint16_t> new_row_indices(reach.rows.size());
  for (std::size_t index = 0; index < radios.size(); ++index) {
    std::uint16_t& row_index = pairs.row_indices[radios[index]];
    std::uint16_t& new_index = new_row_indices[reach.row_indices[index]];
    const RadioSet& row = reach.rows[reach.row_indices[index]];
    if (new_index == 0 && row != pairs.rows[row_index]) {
      new_index = static_cast<std::uint16_t>(pairs.rows.size());
      pairs.rows.push_back(row);
    }
    row_index = new_index == 0 ? row_index : new_index;
  }
}

/// Adds each member as a subject of the observers in `near_pairs` of a member that hears it.
void add_one_way_subjects(const BitMatrix& one_way_links, const RadioSet& members,
                          const JoinedPairs& near_pairs, JoinedPairs& pairs) {
  // Observers that share both of their rows share the result too.
  std::map<std::pair<std::uint16_t, std::uint16_t>, std::uint16_t> new_row_indices;
  visit_set_bits(members, [&](std::size_t observer) {
    std::uint16_t& row_index = pairs.row_indices[observer];
    const std::uint16_t near_index = near_pairs.row_indices[observer];
    const auto [entry, is_new] = new_row_indices.try_emplace(
        {row_index, near_index}, static_cast<std::uint16_t>(pairs.rows.size()));
    if (is_new) {
      RadioSet subjects = pairs.rows[row_index];
      const RadioSet& near = near_pairs.rows[near_index];
      visit_set_bits(members, [&](std::size_t subject) {
        if (find_common_bit(near, one_way_links.get_row(subject))) {
          set_bit(subjects, subject);
        }
      });
      pairs.rows.push_back(std::move(subjects));
    }
    row_index = entry->second;
  });
}

}  // namespace

JoinedPairs find_joined_pairs(const BitMatrix& links, const RadioSet& members,
                              std::size_t radio_count, std::size_t max_link_count,
                              const TaskRunner& run_parts) {
  // Row 0 is empty. It belongs to the radios that are not members.
  JoinedPairs pairs{std::vector<std::uint16_t>(radio_count), {RadioSet(members.size())}};
  LinkSearch component(links, members, radio_count);
  LinkSearch scratch(links, members, radio_count);
  std::vector<std::size_t> remote_radios;
  visit_set_bits(members, [&](std::size_t radio) {
    if (pairs.row_indices[radio] == 0) {
      component.search_from(radio);
      add_component(component, scratch, max_link_count, pairs, remote_radios);
    }
  });
  restrict_rows(remote_radios,
                find_bounded_reach(links, members, remote_radios, max_link_count, run_parts),
                pairs);
  return pairs;
}

JoinedPairs Connectivity::find_scored_pairs(const Links& links, const TaskRunner& run_parts) const {
  JoinedPairs pairs =
      find_joined_pairs(links.two_way, settled_, radio_count_, max_path_link_count, run_parts);
  if (links.one_way) {
    add_one_way_subjects(*links.one_way, settled_,
                         find_joined_pairs(links.two_way, settled_, radio_count_,
                                           max_path_link_count - 1, run_parts),
                         pairs);
  }
  return pairs;
}

void Connectivity::append_run(JoinedPairs pairs) {
  if (runs_.empty() || runs_.back().pairs != pairs) {
    runs_.push_back({std::move(pairs), 0});
  }
  ++runs_.back().second_count;
}

void Connectivity::add_second(BitMatrix links, RadioSet settled,
                              std::optional<BitMatrix> one_way_links, const TaskRunner& run_parts) {
  if (link_history_.size() == window_second_count) {
    link_history_.pop_front();
    if (--runs_.front().second_count == 0) {
      runs_.pop_front();
      ++first_run_number_;
    }
  }
  if (settled != settled_) {
    settled_ = std::move(settled);
    first_run_number_ += std::ssize(runs_);
    runs_.clear();
    std::vector<JoinedPairs> earlier_pairs(link_history_.size());
    visit_indices(run_parts, earlier_pairs.size(), [&](std::size_t index) {
      earlier_pairs[index] = find_scored_pairs(link_history_[index], run_serially);
    });
    for (JoinedPairs& pairs : earlier_pairs) {
      append_run(std::move(pairs));
    }
  }
  link_history_.push_back({std::move(links), std::move(one_way_links)});
  append_run(find_scored_pairs(link_history_.back(), run_parts));
}

RadioSet Connectivity::get_scored_subjects(RadioId observer) const {
  const auto intersect_runs = [&](RadioSet& subjects, std::int64_t begin, std::int64_t end) {
    for (std::int64_t number = begin; number < end; ++number) {
      const JoinedPairs& pairs = runs_[static_cast<std::size_t>(number - first_run_number_)].pairs;
      intersect_sets(subjects, pairs.rows[pairs.row_indices[observer]]);
    }
  };
  const std::int64_t end = first_run_number_ + std::ssize(runs_);
  Intersection& cached = intersections_[observer];
  if (cached.begin < first_run_number_) {
    cached.begin = cached.end = std::min(first_run_number_ + uncached_run_count, end - 1);
    cached.subjects = settled_;
  }
  intersect_runs(cached.subjects, std::exchange(cached.end, end), end);
  RadioSet subjects = cached.subjects;
  intersect_runs(subjects, first_run_number_, cached.begin);
  clear_bit(subjects, observer);
  return subjects;
}

RadioSet Connectivity::get_constant_neighbors(RadioId radio, std::size_t second_count) const {
  const auto newest_row = get_links().get_row(radio);
  RadioSet neighbors(newest_row.begin(), newest_row.end());
  for (std::size_t age_s = 1; age_s < std::min(second_count, link_history_.size()); ++age_s) {
    intersect_sets(neighbors,
                   link_history_[link_history_.size() - 1 - age_s].two_way.get_row(radio));
  }
  return neighbors;
}

}  // namespace ridgeline
