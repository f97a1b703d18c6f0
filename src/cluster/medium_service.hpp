#pragma once

#include <cstdint>
#include <optional>

#include "cluster/deployment.hpp"
#include "cluster/medium_counters.hpp"
#include "cluster/radio_checkpoint.hpp"
#include "cluster/record_file.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

inline constexpr double default_join_timeout_s = 300;

struct MediumSettings {
  /// The UDP port on 127.0.0.1 for this host's radios. 0 selects a free port.
  std::uint16_t radio_port = 0;
  /// Scenario time 0 by the wall clock. If empty, it is a few seconds after all hosts have met.
  /// A running peer's timebase takes precedence.
  std::optional<std::int64_t> incident_start_unix_s;
  /// The value that the radios use. It affects only the latency histograms.
  double transmit_lead_ms = default_transmit_lead_ms;
  double join_timeout_s = default_join_timeout_s;
  /// Not empty if this host has already taken part in the run.
  RadioCheckpoints checkpoints;
  FaultSelections fault_selections;
};

/// Runs one host's medium until the scenario ends, or until SIGINT or SIGTERM, and returns its
/// counters. Throws `InputError` if a port is unusable or the other hosts do not appear.
MediumCounters run_medium(const Scenario& scenario, const Deployment& deployment,
                          const MediumSettings& settings, const RecordSink& sink);

}  // namespace ridgeline
