#pragma once

#include <string_view>

// The private interface of the program that reads geodata with GDAL, in src/geodata_reader. Its
// arguments are a command and a request that starts with a file's path. Its standard output is a
// response with exit status 0, or a message with `geodata_input_error_status`. Before a response
// come the paths of the files that were read and an empty one, each ended by NUL.

namespace ridgeline {

inline constexpr std::string_view geodata_reader_name = "ridgeline-read-geodata";
inline constexpr int geodata_input_error_status = 2;
/// See grid_protocol.hpp.
inline constexpr std::string_view grid_command = "grid";
/// See feature_protocol.hpp.
inline constexpr std::string_view features_command = "features";

}  // namespace ridgeline
