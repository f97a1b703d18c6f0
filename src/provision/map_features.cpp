#include "provision/map_features.hpp"

#include <nlohmann/json.hpp>

namespace ridgeline {

using Json = nlohmann::ordered_json;

std::string encode_zones(const std::vector<Zone>& zones) {
  Json array = Json::array();
  for (const Zone& zone : zones) {
    array.push_back(convert_to_feature(zone));
  }
  return array.dump();
}

std::vector<Zone> decode_zones(const std::string& text) {
  std::vector<Zone> zones;
  for (const Json& feature : Json::parse(text)) {
    zones.push_back(convert_to_zone(feature));
  }
  return zones;
}

std::string encode_landmarks(const std::vector<Feature>& landmarks) {
  Json array = Json::array();
  for (const Feature& landmark : landmarks) {
    array.push_back(
        {{"kind", landmark.kind}, {"name", landmark.name}, {"vertices", landmark.vertices}});
  }
  return array.dump();
}

std::vector<Feature> decode_landmarks(const std::string& text) {
  std::vector<Feature> landmarks;
  for (const Json& object : Json::parse(text)) {
    landmarks.push_back({object.at("kind"), "", object.at("name"), object.at("vertices")});
  }
  return landmarks;
}

}  // namespace ridgeline
