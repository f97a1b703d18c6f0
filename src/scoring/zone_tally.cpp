#include "scoring/zone_tally.hpp"

#include <nlohmann/json.hpp>

namespace ridgeline {

void to_json(nlohmann::ordered_json& json, const ZoneTally& zone) {
  json = {{"zone", zone.id},
          {"inside_count", zone.inside_count},
          {"possibly_inside_count", zone.possibly_inside_count},
          {"outside_count", zone.outside_count}};
}

}  // namespace ridgeline
