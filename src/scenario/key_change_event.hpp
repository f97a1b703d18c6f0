#pragma once

#include <vector>

#include "protocol/types.hpp"

namespace ridgeline {

/// One `[[key_change]]` table.
struct KeyChangeEvent {
  IncidentTimeS at_s = 0;
  /// The radios that get neither this key nor a later one.
  std::vector<RadioId> excluded_radios;
  friend bool operator==(const KeyChangeEvent&, const KeyChangeEvent&) = default;
};

}  // namespace ridgeline
