#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>

#include "cluster/records.hpp"

namespace ridgeline {

/// What a host that joins its run again must know about one of its radios.
struct RadioCheckpoint {
  /// The radio has received the scenario's emergency inputs from before this second.
  IncidentTimeS last_running_s = 0;
  double battery_share = 1;
};
using RadioCheckpoints = std::map<RadioId, RadioCheckpoint>;
/// The radios that `busiest` faults have selected, by fault index.
using FaultSelections = std::map<std::uint32_t, std::set<RadioId>>;

/// The result does not depend on the order of the calls.
inline void update_checkpoints(RadioCheckpoints& checkpoints, const HostSecond& second) {
  for (const RadioSecond& radio : second.radios) {
    RadioCheckpoint& checkpoint = checkpoints[radio.radio_id];
    checkpoint.battery_share = std::min(checkpoint.battery_share, radio.battery_share);
    if (radio.http_port != 0) {
      checkpoint.last_running_s = std::max(checkpoint.last_running_s, second.time_s);
    }
  }
}

}  // namespace ridgeline
