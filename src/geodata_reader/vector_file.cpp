#include "geodata_reader/vector_file.hpp"

#include <fmt/format.h>
#include <ogrsf_frmts.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <set>

#include "geodata_reader/crs.hpp"
#include "geodata_reader/gdal_error.hpp"
#include "geodata_reader/geojson_loss.hpp"
#include "geodata_reader/kml_folders.hpp"

namespace ridgeline {
namespace {

/// Bounds the response, which takes about 65 bytes per vertex.
constexpr std::size_t max_vertex_count = 2'000'000;
constexpr double max_projected_edge_m = 1000;
/// For each curve.
constexpr double max_added_vertex_count = 10'000;

GDALDatasetUniquePtr open_dataset(const std::string& name) {
  constexpr std::array<const char*, 9> driver_names = {"GeoJSON", "ESRIJSON",       "LIBKML",
                                                       "KML",     "ESRI Shapefile", "GPX",
                                                       "GPKG",    "OpenFileGDB",    nullptr};
  // An image's rectangle would otherwise count as a polygon.
  CPLSetConfigOption("LIBKML_READ_GROUND_OVERLAY", "NO");
  // For `find_geojson_loss`. The prefix makes the option optional for a driver.
  constexpr std::array<const char*, 2> options = {"@NATIVE_DATA=YES", nullptr};
  GDALDatasetUniquePtr dataset(GDALDataset::Open(
      name.c_str(), GDAL_OF_VECTOR | GDAL_OF_VERBOSE_ERROR, driver_names.data(), options.data()));
  if (!dataset) {
    throw_gdal_error("expected GeoJSON, KML, KMZ, GPX, a shapefile or a GeoPackage");
  }
  return dataset;
}

/// Returns GDAL's names of the files in `archive` that have `extension`.
std::set<std::string> list_members(const std::filesystem::path& archive,
                                   std::string_view extension) {
  const CPLStringList members(VSIReadDirRecursive(archive.c_str()));
  std::set<std::string> names;
  for (int index = 0; index < members.size(); ++index) {
    // macOS adds each file's attributes under its name with the prefix `._`.
    if (const std::filesystem::path member = members[index];
        to_lowercase(member.extension().native()) == extension &&
        !member.filename().native().starts_with("._")) {
      names.insert(archive / member.relative_path());
    }
  }
  return names;
}

/// Returns GDAL's name of `path`, or of each shapefile or KML document in an archive.
std::set<std::string> list_dataset_names(const std::filesystem::path& path) {
  // GDAL takes some relative names for connection strings.
  const std::string name = std::filesystem::absolute(path);
  const std::string archive = "/vsizip/" + name;
  const std::string extension = to_lowercase(path.extension().string());
  if (extension == ".zip") {
    const std::set<std::string> names = list_members(archive, ".shp");
    return names.empty() ? std::set{archive} : names;
  }
  // GDAL would read the linked documents of a KMZ file instead of the one that links to them.
  if (extension == ".kmz") {
    if (std::set<std::string> names = list_members(archive, ".kml"); names.size() > 1) {
      return names;
    }
  }
  return {name};
}

std::string find_name(const OGRFeature& feature, const std::vector<std::string>& field_names) {
  for (const std::string& field_name : field_names) {
    // The lookup ignores case.
    if (const int index = feature.GetFieldIndex(field_name.c_str()); index >= 0) {
      if (const auto name = trim_whitespace(feature.GetFieldAsString(index)); !name.empty()) {
        return std::string(name);
      }
    }
  }
  return {};
}

/// Appends each part of the visited geometries to `features`.
class FeatureCollector : public OGRDefaultConstGeometryVisitor {
 public:
  explicit FeatureCollector(const FeatureRequest& request) : request_(request) {}

  void read_layer(GDALDataset& dataset, OGRLayer& layer,
                  const std::vector<std::string>& parent_layers) {
    const std::vector<std::string> name_fields =
        request_.name_field.empty()
            ? std::vector<std::string>{"name", "label", "title", "pointname"}
            : std::vector{request_.name_field};
    layer_ = &layer;
    parent_layers_ = parent_layers;
    transformation_.reset();
    CPLErrorReset();
    for (const auto& feature : layer) {
      if (const auto cause = find_geojson_loss(dataset, *feature)) {
        throw InputError(fmt::format("feature {} {} has {}", feature->GetFID(),
                                     quote_text(find_name(*feature, name_fields)), *cause));
      }
      const OGRGeometry* geometry = feature->GetGeometryRef();
      if (geometry != nullptr) {
        name_ = find_name(*feature, name_fields);
        std::unique_ptr<OGRGeometry>(geometry->getLinearGeometry())->accept(this);
      }
    }
    if (CPLGetLastErrorType() >= CE_Failure) {
      throw_gdal_error(fmt::format("layer {} is damaged", quote_text(layer.GetName())));
    }
  }

  using OGRDefaultConstGeometryVisitor::visit;
  void visit(const OGRPoint* point) override {
    if (point->IsEmpty() == 0) {
      features.push_back({GeometryKind::point, layer_->GetName(), name_, {to_geodetic(*point)}});
    }
  }
  void visit(const OGRLineString* line) override { append_curve(GeometryKind::line, line); }
  void visit(const OGRPolygon* polygon) override {
    OGRPolygon closed_polygon(*polygon);
    closed_polygon.closeRings();
    if (!append_curve(GeometryKind::polygon, closed_polygon.getExteriorRing())) {
      return;
    }
    for (int index = 0; index < closed_polygon.getNumInteriorRings(); ++index) {
      if (const OGRLinearRing* ring = closed_polygon.getInteriorRing(index); ring->IsEmpty() == 0) {
        features.back().holes.push_back(convert_curve(*ring));
      }
    }
  }

  std::vector<Feature> features;

 private:
  /// Returns false for an empty curve.
  bool append_curve(GeometryKind kind, const OGRSimpleCurve* curve) {
    if (curve == nullptr || curve->IsEmpty() != 0) {
      return false;
    }
    features.push_back({kind, layer_->GetName(), name_, convert_curve(*curve), parent_layers_});
    return true;
  }

  std::vector<GeodeticPosition> convert_curve(const OGRSimpleCurve& curve) {
    if (!transformation_) {
      create_transformation();
    }
    const std::unique_ptr<OGRSimpleCurve> divided_curve(curve.clone());
    // An edge that is straight in a projection is curved in longitude and latitude.
    if (const OGRSpatialReference* crs = transformation_->GetSourceCS(); crs->IsProjected() != 0) {
      divided_curve->segmentize(std::max(max_projected_edge_m / crs->GetLinearUnits(),
                                         curve.get_Length() / max_added_vertex_count));
    }
    std::vector<GeodeticPosition> vertices;
    for (const OGRPoint& point : *divided_curve) {
      vertices.push_back(to_geodetic(point));
    }
    return vertices;
  }

  [[noreturn]] void throw_crs_error(std::string_view cause) const {
    if (request_.crs_key.empty()) {
      throw InputError(std::string(cause));
    }
    throw InputError(fmt::format(R"({}; set {} to the file's code, such as "EPSG:32610")", cause,
                                 request_.crs_key));
  }

  void create_transformation() {
    const auto requested_crs = parse_crs(request_.crs);
    const OGRSpatialReference* crs = layer_->GetSpatialRef();
    if (!request_.crs.empty()) {
      if (!requested_crs) {
        throw_crs_error(fmt::format("coordinate system {} is unknown", quote_text(request_.crs)));
      }
      crs = &*requested_crs;
    }
    const OGRSpatialReference wgs84 = parse_crs("WGS84").value();
    transformation_.reset(crs != nullptr ? OGRCreateCoordinateTransformation(crs, &wgs84)
                                         : nullptr);
    if (!transformation_) {
      throw_crs_error("the coordinate system is missing or unusable (a shapefile's is its .prj)");
    }
    CPLErrorReset();
  }

  GeodeticPosition to_geodetic(const OGRPoint& point) {
    if (++vertex_count_ > max_vertex_count) {
      throw InputError(fmt::format(
          "the file exceeds the limit of {} vertices; reduce it with ogr2ogr -where or -simplify",
          max_vertex_count));
    }
    if (!transformation_) {
      create_transformation();
    }
    GeodeticPosition position{point.getY(), point.getX()};
    const bool is_valid =
        transformation_->Transform(1, &position.longitude_deg, &position.latitude_deg) != 0 &&
        std::abs(position.latitude_deg) <= 90 && std::abs(position.longitude_deg) <= 360;
    if (!is_valid) {
      throw_crs_error(fmt::format(
          "x = {}, y = {} is outside the coordinate system; check that longitude precedes latitude",
          point.getX(), point.getY()));
    }
    return position;
  }

  const FeatureRequest& request_;
  OGRLayer* layer_ = nullptr;
  std::vector<std::string> parent_layers_;
  /// The current feature's.
  std::string name_;
  /// Null until the layer's first vertex, because a layer without geometry needs none.
  std::unique_ptr<OGRCoordinateTransformation> transformation_;
  std::size_t vertex_count_ = 0;
};

}  // namespace

std::vector<Feature> read_features(const FeatureRequest& request) {
  FeatureCollector collector(request);
  for (const std::string& name : list_dataset_names(request.path)) {
    GDALDatasetUniquePtr dataset = open_dataset(name);
    if (const auto copy_name = separate_kml_holes(*dataset)) {
      dataset = open_dataset(*copy_name);
    }
    check_arcgis_response(*dataset);
    const auto parent_layers = list_parent_layers(*dataset);
    for (std::size_t index = 0; index < parent_layers.size(); ++index) {
      collector.read_layer(*dataset, *dataset->GetLayer(static_cast<int>(index)),
                           parent_layers[index]);
    }
  }
  return std::move(collector.features);
}

}  // namespace ridgeline
