#pragma once

#include <string>
#include <vector>

#include "scenario/feature_protocol.hpp"
#include "scenario/zone.hpp"

// The JSON texts in which an `IncidentRecord` holds zones and landmarks, to about 1 cm.

namespace ridgeline {

std::string encode_zones(const std::vector<Zone>& zones);
std::vector<Zone> decode_zones(const std::string& text);
std::string encode_landmarks(const std::vector<Feature>& landmarks);
std::vector<Feature> decode_landmarks(const std::string& text);

}  // namespace ridgeline
