#include <fmt/format.h>

#include <vector>

#include "scenario/terrain.hpp"

namespace ridgeline {

void write_elevation_grid(const ElevationGrid& grid, std::ostream& stream) {
  // Below any elevation that the reader accepts.
  constexpr float no_data_value = -9999;
  const auto [width_m, height_m] = grid.cell_size_m;
  stream << fmt::format("ncols {}\nnrows {}\nxllcenter {}\nyllcenter {}\n", grid.column_count,
                        grid.row_count, grid.southwest_m.east, grid.southwest_m.north)
         << (width_m == height_m ? fmt::format("cellsize {}\n", width_m)
                                 : fmt::format("dx {}\ndy {}\n", width_m, height_m));
  if (!grid.outline_flags.empty()) {
    stream << fmt::format("nodata_value {}\n", no_data_value);
  }
  std::vector<float> cells(grid.column_count);
  for (std::size_t row = grid.row_count; row > 0; --row) {
    for (std::size_t column = 0; column < cells.size(); ++column) {
      const std::size_t cell = (row - 1) * grid.column_count + column;
      cells[column] = grid.is_within_outline(cell) ? grid.elevations_m[cell] : no_data_value;
    }
    stream << fmt::format("{}\n", fmt::join(cells, " "));
  }
}

}  // namespace ridgeline
