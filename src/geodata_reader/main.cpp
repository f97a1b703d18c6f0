#include <fmt/format.h>
#include <gdal.h>
#include <ogr_srs_api.h>

#include <cstdlib>
#include <exception>
#include <iostream>

#include "geodata_reader/file_filter.hpp"
#include "geodata_reader/network_filter.hpp"
#include "geodata_reader/placement.hpp"
#include "geodata_reader/source_raster.hpp"
#include "geodata_reader/vector_file.hpp"
#include "scenario/geodata_protocol.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

void allow_input(const std::filesystem::path& path) {
  allow_dataset(path);
  // SQLite resolves a symbolic link before it opens a file.
  if (std::error_code error; to_lowercase(path.extension().native()) == ".gpkg" &&
                             std::filesystem::is_regular_file(path, error)) {
    allow_dataset(std::filesystem::canonical(path));
  }
}

/// Returns the exit status.
int run_command(std::string_view command, const std::vector<std::string>& arguments) {
  if (const auto request = parse_grid_request(arguments); request && command == grid_command) {
    allow_input(request->path);
    const SourceRaster source(*request);
    const GridResponse response = place_grid(source, *request);
    fmt::print("{}", format_opened_paths());
    return write_grid_response(response, std::cout) ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  if (const auto request = parse_feature_request(arguments);
      request && command == features_command) {
    allow_input(request->path);
    const std::string response = format_feature_response(read_features(*request));
    fmt::print("{}{}", format_opened_paths(), response);
    return EXIT_SUCCESS;
  }
  fmt::print(stderr, "{} is run by ridgeline, and has no interface of its own\n",
             geodata_reader_name);
  return EXIT_FAILURE;
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) try {
  ridgeline::deny_network_access();
  CPLSetErrorHandler(CPLQuietErrorHandler);
  OSRSetPROJEnableNetwork(0);
  // The default block cache grows to 5% of the memory, although each block is read about once.
  GDALSetCacheMax(32 << 20);
  GDALAllRegister();
  ridgeline::restrict_file_access();
  return argc < 2 ? ridgeline::run_command("", {})
                  : ridgeline::run_command(argv[1], {argv + 2, argv + argc});
} catch (const ridgeline::InputError& error) {
  fmt::print("{}: {}", argv[2], error.what());
  return ridgeline::geodata_input_error_status;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}\n", ridgeline::geodata_reader_name, error.what());
  return EXIT_FAILURE;
}
