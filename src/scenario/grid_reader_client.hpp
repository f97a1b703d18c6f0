#pragma once

#include "scenario/grid_protocol.hpp"

namespace ridgeline {

/// Runs the program `grid_reader_name` from the directory of this process's executable, so that
/// GDAL is never loaded into this process. Throws `InputError` for a bad grid, and
/// `std::runtime_error` if the program is missing or fails.
GridResponse run_grid_reader(const GridRequest& request);

}  // namespace ridgeline
