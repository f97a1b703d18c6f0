#include <fmt/format.h>
#include <gdal.h>
#include <ogr_srs_api.h>

#include <cstdlib>
#include <exception>

#include "grid_reader/placement.hpp"
#include "grid_reader/source_raster.hpp"
#include "scenario/input_error.hpp"

int main(int argc, char** argv) try {
  const auto request =
      ridgeline::parse_grid_request(std::vector<std::string>(argv + 1, argv + argc));
  if (!request) {
    fmt::print(stderr, "{} is run by ridgeline, and has no interface of its own\n",
               ridgeline::grid_reader_name);
    return EXIT_FAILURE;
  }
  CPLSetErrorHandler(CPLQuietErrorHandler);
  OSRSetPROJEnableNetwork(0);
  // The default block cache grows to 5% of the memory, although each block is read about once.
  GDALSetCacheMax(32 << 20);
  GDALAllRegister();
  const ridgeline::SourceRaster source(*request);
  return write_grid_response(place_grid(source, *request), stdout) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const ridgeline::InputError& error) {
  fmt::print("{}: {}", argv[1], error.what());
  return ridgeline::grid_input_error_status;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}\n", ridgeline::grid_reader_name, error.what());
  return EXIT_FAILURE;
}
