#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <tuple>

#include "simulator/scoring_inputs.hpp"

namespace ridgeline {

/// Frames and datagrams that real-time operation lost. The channel model lost none of them.
enum class TransportDrop : std::uint8_t {
  /// A local radio's frame arrived after the medium had decided events later than its start.
  missed_local_deadline,
  /// The same for a frame from another host.
  missed_peer_deadline,
  /// A frame was not delivered to this host's radios because the medium ran too late.
  missed_delivery_deadline,
  /// A datagram without a valid tag: another key, another scenario, or not a Ridgeline datagram.
  foreign_datagram,
  /// An authentic datagram with impossible values, or a duplicate.
  invalid_datagram,
  /// A frame from a host whose clock is not known to agree.
  unsynchronized_peer,
  /// An idle channel counted as busy because it could not be sensed in time.
  missed_carrier_deadline,
  /// This medium and the sender's decided a conditional frame differently, or its confirmation was
  /// lost. No radio of this host received it.
  unconfirmed_peer_frame
};
inline constexpr std::array<std::string_view, 8> transport_drop_names = {
    "missed_local_deadline",   "missed_peer_deadline",  "missed_delivery_deadline",
    "foreign_datagram",        "invalid_datagram",      "unsynchronized_peer",
    "missed_carrier_deadline", "unconfirmed_peer_frame"};

struct LatencyHistogram {
  static constexpr std::int64_t first_limit_us = 125;
  /// Element `i` counts latencies below `first_limit_us << i`; the last also counts all others.
  std::array<std::uint64_t, 14> counts{};

  void add_latency(std::int64_t latency_us);
  auto get_fields() { return std::tie(counts); }
};

struct MediumCounters {
  DropCounts modelled;
  std::array<std::uint64_t, transport_drop_names.size()> transport_drops{};
  /// From a frame's end until it has been sent to all local receivers.
  LatencyHistogram delivery_latency;
  /// From the time at which a frame is due from its radio until it arrives.
  LatencyHistogram local_submission_latency;
  LatencyHistogram peer_submission_latency;
  /// From the end of a carrier query's interval until the reply.
  LatencyHistogram carrier_latency;

  void count_drop(TransportDrop reason, std::uint64_t count = 1) {
    transport_drops.at(static_cast<std::size_t>(reason)) += count;
  }
  [[nodiscard]] std::uint64_t get_drop_count(TransportDrop reason) const {
    return transport_drops.at(static_cast<std::size_t>(reason));
  }
  void add_counters(const MediumCounters& other);
  auto get_fields() {
    return std::tie(modelled.outcomes, modelled.refusals, transport_drops, delivery_latency,
                    local_submission_latency, peer_submission_latency, carrier_latency);
  }
};

nlohmann::ordered_json convert_counters_to_json(const MediumCounters& counters);

}  // namespace ridgeline
