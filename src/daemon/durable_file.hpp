#pragma once

#include <filesystem>
#include <string_view>

namespace ridgeline {

// A change survives a power loss once these functions return. They throw `std::system_error`.

/// Replaces `path` atomically with a file that only its owner can read.
void replace_file_durably(const std::filesystem::path& path, std::string_view content);
/// Stores which files `directory` has.
void sync_directory(const std::filesystem::path& directory);

}  // namespace ridgeline
