#include "daemon/zone_writes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "daemon/zone_formats.hpp"
#include "scenario/geodata_client.hpp"
#include "scenario/text_file.hpp"
#include "scenario/zone_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds max_sync_wait(5);
constexpr std::array<std::string_view, 6> parameter_names = {"name",    "kind", "format",
                                                             "feature", "crs",  "name_field"};
/// All but `plane` are file extensions.
constexpr std::array<std::string_view, 8> format_names = {"geojson", "json", "kml",  "kmz",
                                                          "zip",     "gpx",  "gpkg", "plane"};

/// A directory that only this user can read, which is removed with its content.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(fs::temp_directory_path() / "ridgeline-zone-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) {
      throw std::system_error(errno, std::generic_category(), "cannot create " + path_);
    }
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    fs::remove_all(path_, ignored_error);
  }

  [[nodiscard]] fs::path get_path() const { return path_; }

 private:
  std::string path_;
};

std::vector<Vector2> parse_corners_m(const std::string& text) try {
  std::vector<Vector2> corners_m;
  for (const auto& [east_m, north_m] :
       Json::parse(text).get<std::vector<std::array<double, 2>>>()) {
    corners_m.push_back({east_m, north_m});
  }
  return corners_m;
} catch (const Json::exception& error) {
  throw InputError(fmt::format("expected an array of [east_m, north_m] pairs: {}", error.what()));
}

std::vector<Feature> read_uploaded_features(const ZoneWrite& write, const std::string& format) {
  const TemporaryDirectory directory;
  const FeatureRequest request{
      .path = directory.get_path() / ("unnamed." + format),
      .crs = find_parameter(write.parameters, "crs").value_or(""),
      .crs_key = "crs",
      .name_field = find_parameter(write.parameters, "name_field").value_or("")};
  write_text_file(request.path, [&](std::ostream& stream) { stream << write.body; });
  std::vector<fs::path> input_paths;
  try {
    return run_feature_reader(request, input_paths);
  } catch (const InputError& error) {
    // The message starts with the temporary path and ": ".
    const std::string_view message = error.what();
    throw InputError(
        std::string(message.substr(std::min(message.size(), request.path.native().size() + 2))));
  }
}

ZoneAreas read_areas(const ZoneWrite& write, GeodeticPosition origin) {
  const std::string format =
      to_lowercase(find_parameter(write.parameters, "format").value_or("geojson"));
  if (std::ranges::count(format_names, format) == 0) {
    throw InputError(
        fmt::format("the format {} is not one of {}; zip a shapefile with its .shx, "
                    ".dbf and .prj",
                    quote_text(format), fmt::join(format_names, ", ")));
  }
  if (write.body.empty()) {
    throw InputError("the zone's shape is missing: the request's body or the file is empty");
  }
  if (format == "plane") {
    return {{unproject_corners(parse_corners_m(write.body), origin)}, "", ""};
  }
  return select_zone_areas(read_uploaded_features(write, format),
                           find_parameter(write.parameters, "feature"));
}

/// Returns the warning about the file, or an empty string.
std::string set_zone(const ZoneWrite& write, ZoneStore& store) {
  const ZoneList list = store.list_zones();
  const ZonePointer previous = list.zones.contains(write.id) ? list.zones.at(write.id) : nullptr;
  ZoneAreas areas;
  std::shared_ptr<ProjectedZone> next;
  if (previous && write.body.empty() && !find_parameter(write.parameters, "format")) {
    next = std::make_shared<ProjectedZone>(*previous);
  } else {
    areas = read_areas(write, store.get_origin());
    next = std::make_shared<ProjectedZone>(
        previous ? Zone{write.id, previous->zone.name, previous->zone.kind, areas.polygons}
                 : Zone{write.id, areas.name.empty() ? write.id : areas.name, ZoneKind::danger,
                        areas.polygons},
        store.get_origin());
  }
  next->zone.name =
      clean_zone_name(find_parameter(write.parameters, "name").value_or(next->zone.name));
  if (const auto kind = find_parameter(write.parameters, "kind")) {
    next->zone.kind = parse_zone_kind(*kind);
  }
  store.set_zone(next);
  return areas.warning;
}

}  // namespace

JsonResponse apply_zone_write(const ZoneWrite& write, ZoneStore& store) try {
  check_zone_id(write.id);
  check_parameter_names(write.parameters, parameter_names);
  Json body = {{"id", write.id}};
  if (!write.is_removal) {
    if (const std::string warning = set_zone(write, store); !warning.empty()) {
      body["warning"] = warning;
    }
  } else if (!store.remove_zone(write.id)) {
    return {404, dump_json({{"error", "no zone has the ID " + write.id}})};
  }
  const bool is_stored = store.sync_zones(max_sync_wait);
  body["is_stored"] = is_stored;
  return {is_stored ? 200 : 202, dump_json(body)};
} catch (const FeatureChoiceError& error) {
  return {400, dump_json({{"error", error.what()}, {"features", error.names}})};
} catch (const InputError& error) {
  return {400, dump_json({{"error", error.what()}})};
} catch (const std::exception& error) {
  return {500, dump_json({{"error", error.what()}})};
}

}  // namespace ridgeline
