#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace ridgeline {

/// One zone's classifications of all entries in all views.
struct ZoneTally {
  std::string id;
  std::uint64_t inside_count = 0;
  std::uint64_t possibly_inside_count = 0;
  std::uint64_t outside_count = 0;
};

void to_json(nlohmann::ordered_json& json, const ZoneTally& zone);

}  // namespace ridgeline
