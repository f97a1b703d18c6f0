#include "plan/candidate_sites.hpp"

#include <cmath>
#include <map>

#include "plan/raster.hpp"

namespace ridgeline {
namespace {

/// A summit beside the incident often sees more of it than one inside.
constexpr double area_margin_m = 2000;

}  // namespace

Bounds find_planning_area(const Scenario& scenario) {
  const Bounds area = get_track_bounds(*scenario.tracks).expand(area_margin_m);
  return area.intersect(scenario.terrain.grid ? scenario.terrain.grid->get_bounds() : area)
      .intersect(Bounds{{}, {}}.expand(max_coordinate_m));
}

std::vector<Vector2> list_candidate_sites(const Terrain& terrain, const Bounds& area,
                                          std::size_t tile_count) {
  const Raster tiles(area, tile_count);
  std::vector<Vector2> sites_m;
  if (!terrain.grid) {
    for (std::size_t tile = 0; tile < tiles.get_cell_count(); ++tile) {
      sites_m.push_back(tiles.get_center_m(tile));
    }
    return sites_m;
  }
  const ElevationGrid& grid = *terrain.grid;
  std::map<std::size_t, std::size_t> highest_cell_by_tile;
  for (std::size_t cell = 0; cell < grid.elevations_m.size(); ++cell) {
    if (grid.is_within_outline(cell) && area.contains(grid.get_center_m(cell))) {
      std::size_t& highest_cell =
          highest_cell_by_tile.try_emplace(tiles.find_cell(grid.get_center_m(cell)), cell)
              .first->second;
      if (grid.elevations_m[cell] > grid.elevations_m[highest_cell]) {
        highest_cell = cell;
      }
    }
  }
  for (const auto& [tile, cell] : highest_cell_by_tile) {
    sites_m.push_back(grid.get_center_m(cell));
  }
  return sites_m;
}

}  // namespace ridgeline
