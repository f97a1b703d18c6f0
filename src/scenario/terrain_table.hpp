#pragma once

#include <array>
#include <filesystem>
#include <string_view>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// The keys of `[terrain]` that locate the grid and state its units.
inline constexpr std::array<std::string_view, 5> grid_keys = {"grid", "crs", "elevation_unit",
                                                              "origin_x_m", "origin_y_m"};

/// Reads the grid at `path` for the links between the scenario's tracks, which it must cover.
/// Both functions may add to `scenario.warnings`.
ElevationGrid read_link_grid(TableReader& table, const std::filesystem::path& path,
                             Scenario& scenario);
/// Reads the grid at `path` for a map, which needs no tracks and no more than its own resolution.
ElevationGrid read_map_grid(TableReader& table, const std::filesystem::path& path,
                            Scenario& scenario);
/// Generates the grid of `generator_table`, which is `table`'s subtable. It must cover `tracks`.
ElevationGrid generate_grid(TableReader& table, TableReader& generator_table, const Tracks& tracks);

}  // namespace ridgeline
