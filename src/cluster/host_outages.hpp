#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "cluster/run_history.hpp"

/// Infers from the records when a host did not run, and what that meant for its radios.
namespace ridgeline {

enum class OutageKind : std::uint8_t {
  /// The host's processes were gone: killed, without power, or not yet started.
  down,
  /// The host stopped its radios because its clock disagreed.
  clock_disagreement,
  /// The host ran nothing, and continued with its memory.
  paused,
  /// The host ran, but exchanged no frames with `peer_index`, which ran too.
  cut_off
};
inline constexpr std::array<std::string_view, 4> outage_kind_names = {"down", "clock_disagreement",
                                                                      "paused", "cut_off"};

struct HostOutage {
  OutageKind kind = OutageKind::down;
  HostIndex host_index = 0;
  /// For `cut_off` only.
  HostIndex peer_index = 0;
  TrueTimeUs begin_us = 0;
  /// `end_of_time_us` if it lasted until the end.
  TrueTimeUs end_us = 0;
  friend bool operator==(const HostOutage&, const HostOutage&) = default;
};

struct TimedRadioEvent {
  TrueTimeUs time_us = 0;
  RadioId radio = 0;
  RadioEvent event = RadioEvent::boot;
  friend bool operator==(const TimedRadioEvent&, const TimedRadioEvent&) = default;
};

/// Returns one host's outages other than `cut_off`, in time order. No outage covers a second in
/// which the host served a view, so none can hide a wrong answer, nor a frame of its radios. The
/// last outage begins where the records end, which for a complete run is after the scenario's last
/// second.
std::vector<HostOutage> find_host_outages(const HostHistory& host, HostIndex host_index);

/// Combines the faults applied to a host's `radios` with its `outages`. The result is in time
/// order.
std::vector<TimedRadioEvent> list_process_events(const HostHistory& host,
                                                 const std::vector<HostOutage>& outages,
                                                 const std::vector<RadioId>& radios);

}  // namespace ridgeline
