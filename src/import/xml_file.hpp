#pragma once

#include <filesystem>
#include <pugixml.hpp>
#include <string>
#include <string_view>

namespace ridgeline {

/// Returns an XML file as UTF-8, converted from the encoding that its byte order mark or its
/// declaration states. Throws `InputError`.
std::string read_xml_text(const std::filesystem::path& path);

/// Parses a text that ends before its root element does, up to its last complete tag. Returns the
/// innermost element that is open there, or a null node if the text has any other syntax error.
pugi::xml_node parse_truncated_xml(std::string_view text, pugi::xml_document& document);

}  // namespace ridgeline
