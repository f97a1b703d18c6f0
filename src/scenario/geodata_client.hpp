#pragma once

#include "scenario/feature_protocol.hpp"
#include "scenario/grid_protocol.hpp"

// These functions run the program `geodata_reader_name` from the directory of this process's
// executable, so that GDAL is never loaded into this process. They throw `InputError` for a bad
// file, and `std::runtime_error` if the program is missing or fails.

namespace ridgeline {

/// Both append every file that was read, such as a tile or a `.prj`, to `input_paths`.
GridResponse run_grid_reader(const GridRequest& request,
                             std::vector<std::filesystem::path>& input_paths);
std::vector<Feature> run_feature_reader(const FeatureRequest& request,
                                        std::vector<std::filesystem::path>& input_paths);

}  // namespace ridgeline
