#include "scenario/scenario.hpp"

namespace ridgeline {

Provisioning make_provisioning(const Scenario& scenario, RadioId radio_id, const IncidentKey& key,
                               std::int64_t incident_start_unix_s) {
  return {.radio_id = radio_id,
          .radio_count = scenario.get_radio_count(),
          .key = key,
          .incident_start_unix_s = incident_start_unix_s,
          // The window includes the sample at `duration_s`.
          .incident_duration_s = scenario.duration_s + 1,
          .transmit_lead_us = 0,
          .radio = scenario.radio,
          .gnss = scenario.gnss,
          .motion = scenario.motion,
          .budget = scenario.budget,
          .origin = scenario.origin};
}

}  // namespace ridgeline
