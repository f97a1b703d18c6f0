#include "scoring/islands.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>

#include "scoring/link_search.hpp"

namespace ridgeline {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

double get_squared_distance_m2(TruePosition first, TruePosition second) {
  const double east_m = first.east_m - second.east_m;
  const double north_m = first.north_m - second.north_m;
  return east_m * east_m + north_m * north_m;
}

/// Calls `visit(search)` for the component of `first_root`, and then for each other one.
template <typename Visitor>
void visit_components(const BitMatrix& links, const RadioSet& members, std::size_t radio_count,
                      RadioId first_root, Visitor visit) {
  LinkSearch search(links, members, radio_count);
  RadioSet visited(members.size());
  const auto visit_root = [&](std::size_t root) {
    if (!test_bit(visited, root)) {
      search.search_from(root);
      std::ranges::transform(visited, search.get_reached(), visited.begin(), std::bit_or());
      visit(search);
    }
  };
  visit_root(first_root);
  visit_set_bits(members, visit_root);
}

Island build_island(const LinkSearch& component, std::span<const std::size_t> connected_radios,
                    std::span<const TruePosition> positions) {
  Island island;
  double nearest_m2 = infinity;
  const auto radio_count = static_cast<double>(component.get_order().size());
  visit_set_bits(component.get_reached(), [&](std::size_t radio) {
    island.radios.push_back(static_cast<RadioId>(radio));
    island.center.east_m += positions[radio].east_m / radio_count;
    island.center.north_m += positions[radio].north_m / radio_count;
    for (const std::size_t other : connected_radios) {
      const double distance_m2 = get_squared_distance_m2(positions[radio], positions[other]);
      if (distance_m2 < nearest_m2) {
        nearest_m2 = distance_m2;
        island.nearest_radio = static_cast<RadioId>(radio);
        island.nearest_connected_radio = static_cast<RadioId>(other);
      }
    }
  });
  island.nearest_distance_m = std::sqrt(nearest_m2);
  return island;
}

}  // namespace

std::vector<RadioId> find_link_parents(const BitMatrix& links, const RadioSet& members,
                                       std::span<const TruePosition> positions,
                                       RadioId first_root) {
  std::vector<RadioId> parents(positions.size());
  std::iota(parents.begin(), parents.end(), RadioId{0});
  // A search also follows the links of a root that is not a member.
  for (RadioId radio = 0; !test_bit(members, first_root); ++radio) {
    if (radio == positions.size()) {
      return parents;
    }
    first_root = radio;
  }
  visit_components(links, members, positions.size(), first_root, [&](const LinkSearch& search) {
    for (const std::size_t radio : search.get_order()) {
      double nearest_m2 = infinity;
      search.visit_predecessors(radio, [&](std::size_t other) {
        const double distance_m2 = get_squared_distance_m2(positions[radio], positions[other]);
        if (distance_m2 < nearest_m2) {
          nearest_m2 = distance_m2;
          parents[radio] = static_cast<RadioId>(other);
        }
      });
    }
  });
  return parents;
}

std::vector<Island> list_islands(const BitMatrix& links, const RadioSet& running,
                                 std::span<const TruePosition> positions, RadioId command_post,
                                 std::size_t person_count) {
  std::vector<Island> islands;
  std::vector<std::size_t> connected_radios;
  visit_components(links, running, positions.size(), command_post, [&](const LinkSearch& search) {
    // The root of any other component is its lowest radio, and people precede repeaters.
    if (connected_radios.empty()) {
      connected_radios = search.get_order();
    } else if (search.get_order().front() < person_count) {
      islands.push_back(build_island(search, connected_radios, positions));
    }
  });
  std::ranges::stable_sort(islands, std::greater(),
                           [](const Island& island) { return island.radios.size(); });
  return islands;
}

}  // namespace ridgeline
