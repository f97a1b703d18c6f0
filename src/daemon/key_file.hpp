#pragma once

#include <filesystem>

#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Writes a random key to the new file `path`, readable only by its owner.
/// Throws `InputError` if the file exists or cannot be written.
void create_key_file(const std::filesystem::path& path);
/// Throws `InputError` if `path` is not a key file. No message quotes the file's content.
IncidentKey read_key_file(const std::filesystem::path& path);

}  // namespace ridgeline
