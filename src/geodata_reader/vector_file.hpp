#pragma once

#include <vector>

#include "scenario/feature_protocol.hpp"

namespace ridgeline {

/// Returns the points, lines and polygons of all layers in WGS 84. Throws `InputError`.
std::vector<Feature> read_features(const FeatureRequest& request);

}  // namespace ridgeline
