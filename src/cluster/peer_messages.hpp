#pragma once

#include <cstdint>
#include <tuple>
#include <variant>
#include <vector>

#include "cluster/time_sync.hpp"
#include "link/messages.hpp"

namespace ridgeline {

/// The sender's own medium has found the channel idle for a `ConditionalRequest`.
struct TransmitConfirmation {
  RadioId radio_id = 0;
  std::int64_t start_time_us = 0;

  auto get_fields() { return std::tie(radio_id, start_time_us); }
};

/// Between media, `start_time_us` and `time_us` are in scenario time.
using PeerPayload = std::variant<TransmitRequest, ReportLogEntry, ConditionalRequest,
                                 TransmitConfirmation, EmergencyLogEntry>;

struct PeerBatch {
  /// The sender has forwarded all frames that start before this scenario time.
  std::int64_t horizon_us = 0;
  std::vector<PeerPayload> payloads;

  auto get_fields() { return std::tie(horizon_us, payloads); }
};
using PeerContent = std::variant<Heartbeat, PeerBatch>;

/// Medium to medium.
struct PeerMessage {
  HostIndex sender_index = 0;
  HostIndex receiver_index = 0;
  /// The sender's `Timebase::incident_start_unix_s`, so that another run's frames are refused.
  std::int64_t run_id = 0;
  PeerContent content;

  auto get_fields() { return std::tie(sender_index, receiver_index, run_id, content); }
};

}  // namespace ridgeline
