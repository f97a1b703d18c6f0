#include "geodata_reader/geojson_loss.hpp"

#include <cpl_json.h>
#include <fmt/format.h>
#include <ogrsf_frmts.h>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct VertexCounter : OGRDefaultConstGeometryVisitor {
  using OGRDefaultConstGeometryVisitor::visit;
  void visit(const OGRPoint* /*point*/) override { ++count; }

  std::size_t count = 0;
};

/// Counts the innermost arrays of a geometry's coordinates. The parser limits the depth.
std::size_t count_positions(const CPLJSONObject& value) {
  if (value.GetType() == CPLJSONObject::Type::Object) {
    return count_positions(value.GetObj("coordinates")) +
           count_positions(value.GetObj("geometries"));
  }
  if (value.GetType() != CPLJSONObject::Type::Array) {
    return 0;
  }
  std::size_t count = 0;
  for (const CPLJSONObject& element : value.ToArray()) {
    if (element.GetType() != CPLJSONObject::Type::Array &&
        element.GetType() != CPLJSONObject::Type::Object) {
      return 1;
    }
    count += count_positions(element);
  }
  return count;
}

}  // namespace

std::optional<std::string> find_geojson_loss(GDALDataset& dataset, const OGRFeature& feature) {
  CPLJSONDocument document;
  // A file that is only a geometry yields one feature without native data.
  const bool is_whole_file = feature.GetNativeData() == nullptr;
  if (!EQUAL(dataset.GetDriverName(), "GeoJSON") || (is_whole_file && feature.GetFID() > 0) ||
      !(is_whole_file ? document.Load(dataset.GetDescription())
                      : document.LoadMemory(feature.GetNativeData()))) {
    return std::nullopt;
  }
  const CPLJSONObject geometry =
      is_whole_file ? document.GetRoot() : document.GetRoot().GetObj("geometry");
  if (geometry.GetString("type") == "Point") {
    return std::nullopt;
  }
  if (const CPLJSONArray coordinates = geometry.GetArray("coordinates");
      coordinates.IsValid() &&
      coordinates.Format(CPLJSONObject::PrettyFormat::Plain).find("null") != std::string::npos) {
    return "a coordinate that is null";
  }
  VertexCounter counter;
  if (feature.GetGeometryRef() != nullptr) {
    feature.GetGeometryRef()->accept(&counter);
  }
  if (const std::size_t count = count_positions(geometry); counter.count < count) {
    return fmt::format(
        "{} of {} positions that cannot be read; check its type, its nesting and its numbers",
        count - counter.count, count);
  }
  return std::nullopt;
}

void check_arcgis_response(GDALDataset& dataset) {
  CPLJSONDocument document;
  if (EQUAL(dataset.GetDriverName(), "ESRIJSON")) {
    document.Load(dataset.GetDescription());
  } else if (EQUAL(dataset.GetDriverName(), "GeoJSON") && dataset.GetLayerCount() == 1) {
    // These are the collection's members other than its features.
    const char* members = dataset.GetLayer(0)->GetMetadataItem("NATIVE_DATA", "NATIVE_DATA");
    document.LoadMemory(members != nullptr ? members : "{}");
  }
  const CPLJSONObject root = document.GetRoot();
  if (root.GetBool("exceededTransferLimit") || root.GetBool("properties/exceededTransferLimit")) {
    throw InputError(
        "exceededTransferLimit is true, so the server has omitted features; download the layer as "
        "a file, or narrow the query");
  }
  for (const CPLJSONObject& feature : root.GetArray("features")) {
    if (feature.GetArray("geometry/curveRings").IsValid() ||
        feature.GetArray("geometry/curvePaths").IsValid()) {
      throw InputError(
          "curveRings and curvePaths cannot be read; export as GeoJSON, or query with "
          "returnTrueCurves=false");
    }
  }
}

}  // namespace ridgeline
