#pragma once

#include <filesystem>
#include <vector>

#include "import/recording.hpp"

namespace ridgeline {

/// Returns one recording for each track of a GPX 1.0 or 1.1 file, with its segments joined. Some
/// may have no points. A file without track points also yields its routes. Throws `InputError`.
std::vector<Recording> read_gpx_file(const std::filesystem::path& path);

}  // namespace ridgeline
