#pragma once

#include <filesystem>
#include <optional>
#include <ostream>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/geodesy.hpp"
#include "scenario/terrain.hpp"

// The request and the response of `grid_command`; see geodata_protocol.hpp.

namespace ridgeline {

inline constexpr std::size_t max_grid_cell_count = 25'000'000;
/// The value of `terrain.crs` for coordinates in meters in the incident's plane.
inline constexpr std::string_view local_crs_name = "local";

struct GridRequest {
  std::filesystem::path path;
  /// `terrain.crs`, or empty for the file's.
  std::string crs;
  /// `terrain.elevation_unit`, or empty for the file's.
  std::string elevation_unit;
  GeodeticPosition origin;
  /// `terrain.origin_x_m` and `terrain.origin_y_m`, if either is given.
  std::optional<Vector2> origin_m;
  /// A grid with a coordinate system is cropped to `bounds`, and gets larger cells if it would
  /// exceed `max_cell_count`.
  Bounds bounds;
  std::size_t max_cell_count = max_grid_cell_count;
};

struct GridResponse {
  /// Cells without data are NaN.
  ElevationGrid grid;
  /// Per cell, 0 unless it is within the file's outline. Empty for a local grid, where all are.
  std::vector<std::uint8_t> coverage;
};

std::vector<std::string> format_grid_request(const GridRequest& request);
/// Returns nothing unless `arguments` is a result of `format_grid_request`.
std::optional<GridRequest> parse_grid_request(std::span<const std::string> arguments);

/// Returns false on a write error.
bool write_grid_response(const GridResponse& response, std::ostream& stream);
/// Returns nothing unless `bytes` is the complete output of `write_grid_response`.
std::optional<GridResponse> parse_grid_response(std::string_view bytes);

}  // namespace ridgeline
