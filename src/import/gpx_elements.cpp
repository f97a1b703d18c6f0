#include "import/gpx_elements.hpp"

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
    } else if (is_point(name)) {
      get_current_path(paths).points.push_back(node);
    } else if (name == "wpt") {
      ++elements.waypoint_count;
    }
    return true;
  }

  GpxElements elements;
};

}  // namespace

std::string_view get_local_name(pugi::xml_node element) {
  const std::string_view name = element.name();
  return name.substr(name.find(':') + 1);
}

GpxElements find_gpx_elements(pugi::xml_document& document) {
  ElementCollector collector;
  document.traverse(collector);
  return std::move(collector.elements);
}

}  // namespace ridgeline
