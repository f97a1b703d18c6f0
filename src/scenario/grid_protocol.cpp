#include "scenario/grid_protocol.hpp"

#include <fmt/format.h>

#include <cstring>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t text_argument_count = 3;
/// Without the two optional coordinates of `origin_m`.
constexpr std::size_t number_argument_count = 7;

/// Precedes the elevations and the coverage, in the host's byte order.
struct ResponseHeader {
  std::size_t column_count = 0;
  std::size_t row_count = 0;
  std::size_t coverage_size = 0;
  Vector2 cell_size_m;
  Vector2 southwest_m;
};

}  // namespace

std::vector<std::string> format_grid_request(const GridRequest& request) {
  std::vector<double> numbers = {request.origin.latitude_deg,
                                 request.origin.longitude_deg,
                                 request.bounds.low.east,
                                 request.bounds.low.north,
                                 request.bounds.high.east,
                                 request.bounds.high.north,
                                 static_cast<double>(request.max_cell_count)};
  if (request.origin_m) {
    numbers.insert(numbers.end(), {request.origin_m->east, request.origin_m->north});
  }
  std::vector<std::string> arguments = {request.path, request.crs, request.elevation_unit};
  for (const double number : numbers) {
    arguments.push_back(fmt::to_string(number));
  }
  return arguments;
}

std::optional<GridRequest> parse_grid_request(std::span<const std::string> arguments) {
  std::vector<double> numbers;
  for (std::size_t index = text_argument_count; index < arguments.size(); ++index) {
    const auto number = parse_number(arguments[index]);
    if (!number) {
      return std::nullopt;
    }
    numbers.push_back(*number);
  }
  const bool has_origin = numbers.size() == number_argument_count + 2;
  if (numbers.size() != number_argument_count && !has_origin) {
    return std::nullopt;
  }
  return GridRequest{
      .path = arguments[0],
      .crs = arguments[1],
      .elevation_unit = arguments[2],
      .origin = {numbers[0], numbers[1]},
      .origin_m = has_origin ? std::optional(Vector2{numbers[7], numbers[8]}) : std::nullopt,
      .bounds = {{numbers[2], numbers[3]}, {numbers[4], numbers[5]}},
      .max_cell_count = static_cast<std::size_t>(numbers[6])};
}

bool write_grid_response(const GridResponse& response, std::ostream& stream) {
  const ElevationGrid& grid = response.grid;
  const ResponseHeader header{grid.column_count, grid.row_count, response.coverage.size(),
                              grid.cell_size_m, grid.southwest_m};
  const auto write_values = [&stream](auto values) {
    return stream
        .write(reinterpret_cast<const char*>(values.data()),
               static_cast<std::streamsize>(values.size_bytes()))
        .good();
  };
  return write_values(std::span(&header, 1)) && write_values(std::span(grid.elevations_m)) &&
         write_values(std::span(response.coverage)) && stream.flush().good();
}

std::optional<GridResponse> parse_grid_response(std::string_view bytes) {
  ResponseHeader header;
  if (bytes.size() < sizeof(header)) {
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  bytes.remove_prefix(sizeof(header));
  const std::size_t cell_count = header.column_count * header.row_count;
  if (cell_count == 0 || bytes.size() != cell_count * sizeof(float) + header.coverage_size) {
    return std::nullopt;
  }
  GridResponse response{{header.column_count, header.row_count, header.cell_size_m,
                         header.southwest_m, std::vector<float>(cell_count)},
                        {bytes.end() - header.coverage_size, bytes.end()}};
  std::memcpy(response.grid.elevations_m.data(), bytes.data(), cell_count * sizeof(float));
  return response;
}

}  // namespace ridgeline
