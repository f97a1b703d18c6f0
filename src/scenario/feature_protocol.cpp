#include "scenario/feature_protocol.hpp"

#include <nlohmann/json.hpp>

namespace ridgeline {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GeodeticPosition, latitude_deg, longitude_deg)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Feature, kind, layer, name, vertices, parent_layers, holes)

std::vector<std::string> format_feature_request(const FeatureRequest& request) {
  return {request.path, request.crs, request.crs_key, request.name_field};
}

std::optional<FeatureRequest> parse_feature_request(std::span<const std::string> arguments) {
  if (arguments.size() != 4) {
    return std::nullopt;
  }
  return FeatureRequest{arguments[0], arguments[1], arguments[2], arguments[3]};
}

std::string format_feature_response(const std::vector<Feature>& features) {
  return nlohmann::json(features).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<std::vector<Feature>> parse_feature_response(std::string_view text) try {
  return nlohmann::json::parse(text).get<std::vector<Feature>>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace ridgeline
