#include <fmt/format.h>

#include <span>

#include "scenario/terrain.hpp"

namespace ridgeline {

void write_elevation_grid(const ElevationGrid& grid, std::ostream& stream) {
  const auto [width_m, height_m] = grid.cell_size_m;
  stream << fmt::format("ncols {}\nnrows {}\nxllcenter {}\nyllcenter {}\n", grid.column_count,
                        grid.row_count, grid.southwest_m.east, grid.southwest_m.north)
         << (width_m == height_m ? fmt::format("cellsize {}\n", width_m)
                                 : fmt::format("dx {}\ndy {}\n", width_m, height_m));
  for (std::size_t row = grid.row_count; row > 0; --row) {
    const auto cells =
        std::span(grid.elevations_m).subspan((row - 1) * grid.column_count, grid.column_count);
    stream << fmt::format("{}\n", fmt::join(cells, " "));
  }
}

}  // namespace ridgeline
