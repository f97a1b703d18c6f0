#pragma once

#include <pugixml.hpp>
#include <string_view>
#include <vector>

namespace ridgeline {

/// A track or a route.
struct GpxPath {
  /// Null for points that precede every such element.
  pugi::xml_node element;
  std::vector<pugi::xml_node> points{};
  std::size_t segment_count = 0;
};

struct GpxElements {
  std::vector<GpxPath> tracks;
  std::vector<GpxPath> routes;
  std::size_t waypoint_count = 0;
};

/// Returns an element's name without its namespace prefix.
std::string_view get_local_name(pugi::xml_node element);

/// Assigns each point to the last track or route that started before it. The nesting is
/// ignored, because a logger that resumes after a power loss writes into unclosed elements.
GpxElements find_gpx_elements(pugi::xml_document& document);

}  // namespace ridgeline
