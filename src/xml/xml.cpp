#include "xml/xml.hpp"

#include <fmt/format.h>

#include <sstream>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

std::string replace_invalid_characters(std::string_view text) {
  std::string result = to_single_line(text);
  for (const std::string_view noncharacter : {"\xEF\xBF\xBE", "\xEF\xBF\xBF"}) {
    for (std::size_t index = 0; (index = result.find(noncharacter, index)) != std::string::npos;) {
      result.replace(index, noncharacter.size(), 1, ' ');
    }
  }
  return result;
}

}  // namespace

pugi::xml_node append_element(pugi::xml_node parent, const char* name, XmlAttributes attributes,
                              std::string_view text) {
  pugi::xml_node element = parent.append_child(name);
  for (const auto& [key, value] : attributes) {
    element.append_attribute(key) = replace_invalid_characters(value).c_str();
  }
  if (!text.empty()) {
    element.text() = replace_invalid_characters(text).c_str();
  }
  return element;
}

pugi::xml_node append_gpx_root(pugi::xml_document& document) {
  return append_element(document.root(), "gpx",
                        {{"version", "1.1"},
                         {"creator", "Ridgeline"},
                         {"xmlns", "http://www.topografix.com/GPX/1/1"}});
}

pugi::xml_node append_gpx_waypoint(pugi::xml_node parent, GeodeticPosition position,
                                   const char* name) {
  // GPX 1.1 excludes a longitude of 180.
  const std::string longitude = fmt::format("{:.7f}", position.longitude_deg);
  return append_element(parent, name,
                        {{"lat", fmt::format("{:.7f}", position.latitude_deg)},
                         {"lon", longitude.starts_with("180") ? "-" + longitude : longitude}});
}

std::string serialize_xml(const pugi::xml_document& document, unsigned int flags) {
  std::ostringstream stream;
  stream << "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  document.save(stream, "  ", flags | pugi::format_no_declaration);
  return stream.str();
}

}  // namespace ridgeline
