#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Returns the line of a key file.
std::string format_key(const IncidentKey& key);
/// Returns `nullopt` unless `text` is such a line.
std::optional<IncidentKey> parse_key(const std::string& text);
/// Logs a warning if all users can read `path`, which holds a key.
void warn_if_key_is_exposed(const std::filesystem::path& path);

IncidentKey generate_key();
/// Writes a random key to the new file `path`, readable only by its owner.
/// Throws `InputError` if the file exists or cannot be written.
void create_key_file(const std::filesystem::path& path);
/// Throws `InputError` if `path` is not a key file. No message quotes the file's content.
IncidentKey read_key_file(const std::filesystem::path& path);

}  // namespace ridgeline
