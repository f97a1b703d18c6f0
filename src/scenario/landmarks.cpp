#include "scenario/landmarks.hpp"

#include <nlohmann/json.hpp>

#include "scenario/geodata_client.hpp"
#include "scenario/input_path.hpp"

namespace ridgeline {

void append_landmarks(std::vector<Feature> features, std::vector<Feature>& landmarks) {
  for (Feature& feature : features) {
    if (feature.kind == GeometryKind::point && feature.name.empty()) {
      continue;
    }
    const GeometryKind kind =
        feature.kind == GeometryKind::point ? GeometryKind::point : GeometryKind::line;
    landmarks.push_back({kind, "", feature.name, std::move(feature.vertices)});
    for (std::vector<GeodeticPosition>& hole : feature.holes) {
      landmarks.push_back({kind, "", feature.name, std::move(hole)});
    }
  }
}

void read_landmarks(TableReader& root, Scenario& scenario) {
  const FeatureRequest request{find_input_path(root, "landmarks", scenario), "", "", ""};
  if (!request.path.empty()) {
    root.read_for_key("landmarks", [&] {
      append_landmarks(run_feature_reader(request, scenario.input_paths), scenario.landmarks);
    });
  }
}

std::string stage_landmarks(const Scenario& scenario, const std::filesystem::path& output_directory,
                            OutputTransaction& transaction) {
  using Json = nlohmann::ordered_json;
  if (scenario.landmarks.empty()) {
    return "";
  }
  Json features = Json::array();
  for (const Feature& landmark : scenario.landmarks) {
    const bool is_point = landmark.kind == GeometryKind::point;
    features.push_back(
        {{"type", "Feature"},
         {"properties", {{"name", landmark.name}}},
         {"geometry",
          {{"type", is_point ? "Point" : "LineString"},
           {"coordinates", is_point ? Json(landmark.vertices[0]) : Json(landmark.vertices)}}}});
  }
  transaction.stage_file(output_directory / "landmarks.geojson", [&](std::ostream& stream) {
    stream << Json{{"type", "FeatureCollection"}, {"features", std::move(features)}};
  });
  return "landmarks = \"landmarks.geojson\"\n";
}

}  // namespace ridgeline
