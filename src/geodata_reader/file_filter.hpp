#pragma once

#include <filesystem>
#include <string>

// Many formats can name another file as their data, which would publish that file's bytes as
// elevations. This program therefore replaces the C library's functions that open a file.

namespace ridgeline {

/// From now on, opening a file fails with `EACCES` unless it is allowed, or is PROJ's or GDAL's
/// own data. A key file is never opened.
void restrict_file_access();
/// Allows the dataset `path`: the files in it if it is a directory, and otherwise the files beside
/// it whose names differ only in their extensions.
void allow_dataset(const std::filesystem::path& path);
/// Returns the paths of the files that were opened, as geodata_protocol.hpp specifies.
std::string format_opened_paths();
/// Returns a clause that names the last existing file that was refused, or an empty string.
std::string describe_denied_file();

}  // namespace ridgeline
