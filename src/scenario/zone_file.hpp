#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scenario/feature_protocol.hpp"
#include "scenario/input_error.hpp"
#include "scenario/zone.hpp"

namespace ridgeline {

/// The `feature_name` that selects every area of a file.
inline constexpr std::string_view all_features = "*";

/// The file has areas with several names, and the caller has selected none of them.
class FeatureChoiceError : public InputError {
 public:
  FeatureChoiceError(const std::string& cause, std::vector<std::string> feature_names)
      : InputError(cause), names(std::move(feature_names)) {}

  std::vector<std::string> names;
};

struct ZoneAreas {
  std::vector<GeodeticPolygon> polygons;
  /// Empty unless all areas are features with one name.
  std::string name;
  /// Names the lines that were skipped, or is empty.
  std::string warning;
};

/// Returns the areas of a file's `features`: its polygons, and the closed lines whose name no
/// polygon has. An unnamed feature has the name of its layer. Throws `InputError`.
ZoneAreas select_zone_areas(std::vector<Feature> features,
                            const std::optional<std::string>& feature_name);

}  // namespace ridgeline
