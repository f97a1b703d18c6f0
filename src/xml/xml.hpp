#pragma once

#include <initializer_list>
#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <utility>

#include "scenario/geodesy.hpp"

namespace ridgeline {

using XmlAttributes = std::initializer_list<std::pair<const char*, std::string_view>>;

/// Appends an element whose `attributes` and `text` may be any UTF-8. Characters that XML 1.0
/// cannot represent become spaces.
pugi::xml_node append_element(pugi::xml_node parent, const char* name,
                              XmlAttributes attributes = {}, std::string_view text = {});
/// Appends the `gpx` element of GPX 1.1.
pugi::xml_node append_gpx_root(pugi::xml_document& document);
pugi::xml_node append_gpx_waypoint(pugi::xml_node parent, GeodeticPosition position,
                                   const char* name = "wpt");
/// Returns `document` with an XML declaration. `flags` are pugixml's `format_` constants.
std::string serialize_xml(const pugi::xml_document& document, unsigned int flags);

}  // namespace ridgeline
