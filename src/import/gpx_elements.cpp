#include "import/gpx_elements.hpp"

#include <set>

namespace ridgeline {
namespace {

GpxPath& get_current_path(std::vector<GpxPath>& paths) {
  return paths.empty() ? paths.emplace_back() : paths.back();
}

bool is_point(std::string_view name) { return name == "trkpt" || name == "rtept"; }

struct ElementCollector : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    const std::string_view name = get_local_name(node);
    std::vector<GpxPath>& paths = name.starts_with("trk") ? elements.tracks : elements.routes;
    if (name == "trk" || name == "rte") {
      paths.push_back({node});
    } else if (name == "trkseg") {
      ++get_current_path(paths).segment_count;
    } else if (is_point(name) && !incomplete_points.contains(node)) {
      get_current_path(paths).points.push_back(node);
    } else if (name == "wpt") {
      ++elements.waypoint_count;
    }
    return true;
  }

  std::set<pugi::xml_node> incomplete_points;
  GpxElements elements;
};

}  // namespace

std::string_view get_local_name(pugi::xml_node element) {
  const std::string_view name = element.name();
  return name.substr(name.find(':') + 1);
}

GpxElements find_gpx_elements(pugi::xml_document& document, pugi::xml_node unclosed_element) {
  ElementCollector collector;
  for (pugi::xml_node element = unclosed_element; !element.empty(); element = element.parent()) {
    if (is_point(get_local_name(element))) {
      collector.incomplete_points.insert(element);
    }
  }
  document.traverse(collector);
  return std::move(collector.elements);
}

}  // namespace ridgeline
