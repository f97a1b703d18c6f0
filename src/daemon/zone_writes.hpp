#pragma once

#include <string>

#include "daemon/query.hpp"
#include "daemon/zone_store.hpp"

namespace ridgeline {

/// A `PUT` or `DELETE` of `/api/zones/ID`.
struct ZoneWrite {
  bool is_removal = false;
  std::string id;
  Query parameters;
  std::string body;
};

struct JsonResponse {
  int status = 200;
  std::string body;
};

/// Waits for the geodata reader, and up to 5 s for the disk.
JsonResponse apply_zone_write(const ZoneWrite& write, ZoneStore& store);

}  // namespace ridgeline
