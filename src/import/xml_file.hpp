#pragma once

#include <filesystem>
#include <string>

namespace ridgeline {

/// Returns an XML file as UTF-8, converted from the encoding that its byte order mark or its
/// declaration states. Throws `InputError`.
std::string read_xml_text(const std::filesystem::path& path);

}  // namespace ridgeline
