#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "scenario/feature_protocol.hpp"
#include "scenario/incident/locator.hpp"

namespace ridgeline {

/// Returns the polygons and lines of `features`. Unless `name` is empty, considers only features
/// with that name or in that layer, and those in its sublayers if no feature has the name. Throws
/// `InputError` if there are none.
std::vector<Feature> select_perimeter(std::vector<Feature> features, std::string_view name);

/// Returns the further KML folders with `name`, as GDAL numbers them, in quotes.
std::vector<std::string> list_homonymous_layers(const std::vector<Feature>& features,
                                                std::string_view name);

/// If `perimeter` has a polygon, removes its lines and returns them.
std::vector<Feature> extract_unused_lines(std::vector<Feature>& perimeter);

/// Returns each distinct name, or layer of an unnamed feature, in quotes.
std::vector<std::string> list_feature_names(const std::vector<Feature>& features);

/// Returns the center of the bounding box, rounded to 0.01 degrees.
GeodeticPosition get_perimeter_center(const std::vector<Feature>& perimeter);

/// Returns points at equal distances along each part. Throws `InputError` as `locator` does.
std::vector<Vector2> sample_perimeter_m(const std::vector<Feature>& perimeter,
                                        const Locator& locator);

}  // namespace ridgeline
