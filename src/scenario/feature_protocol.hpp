#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/provisioning.hpp"

// The request and the response of `features_command`; see geodata_protocol.hpp.

namespace ridgeline {

struct FeatureRequest {
  std::filesystem::path path;
  /// Replaces the file's coordinate system unless empty.
  std::string crs;
  /// The scenario key of `crs`, for error messages. Empty if the caller has none.
  std::string crs_key;
  /// The attribute that holds a feature's name, or empty for the usual ones.
  std::string name_field;
};

enum class GeometryKind : std::uint8_t { point, line, polygon };

/// One part of a vector file's feature. A multipart feature yields several with equal names.
struct Feature {
  GeometryKind kind = GeometryKind::point;
  std::string layer;
  /// Empty for an unnamed feature.
  std::string name;
  /// Never empty. For a polygon, its closed outer ring.
  std::vector<GeodeticPosition> vertices;
  /// The KML folders that contain the `layer` of a line or polygon.
  std::vector<std::string> parent_layers{};
  /// The closed inner rings of a polygon.
  std::vector<std::vector<GeodeticPosition>> holes{};
};

std::vector<std::string> format_feature_request(const FeatureRequest& request);
/// Returns nothing unless `arguments` is a result of `format_feature_request`.
std::optional<FeatureRequest> parse_feature_request(std::span<const std::string> arguments);

std::string format_feature_response(const std::vector<Feature>& features);
/// Returns nothing unless `text` is a complete result of `format_feature_response`.
std::optional<std::vector<Feature>> parse_feature_response(std::string_view text);

}  // namespace ridgeline
