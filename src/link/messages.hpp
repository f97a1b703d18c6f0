#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <variant>
#include <vector>

#include "link/host_clock.hpp"
#include "protocol/node.hpp"
#include "protocol/types.hpp"

/// Messages between a radio and the medium on its host, and between the media of several hosts.
/// Every time is a logical timestamp: none is derived from the arrival of a datagram.
/// `get_fields` lists a message's fields in wire order.
namespace ridgeline {

/// Default `Provisioning::transmit_lead_us` of a radio that is attached to a medium.
inline constexpr double default_transmit_lead_ms = 5;

/// Radio to medium: at boot, once a second, and when `is_listening` changes. The medium sends to
/// the source address of the newest one.
struct RadioStatus {
  RadioId radio_id = 0;
  HostTimeUs boot_time_us = 0;
  HostTimeUs send_time_us = 0;
  std::uint16_t http_port = 0;
  bool is_listening = false;
  bool is_relay = false;
  /// Both counts are cumulative since the boot.
  std::uint32_t sync_count = 0;
  std::array<std::uint32_t, refusal_names.size()> refusal_counts{};

  auto get_fields() {
    return std::tie(radio_id, boot_time_us, send_time_us, http_port, is_listening, is_relay,
                    sync_count, refusal_counts);
  }
};

/// Radio to medium: `Platform::transmit`.
struct TransmitRequest {
  RadioId radio_id = 0;
  HostTimeUs start_time_us = 0;
  std::uint8_t power_index = 0;
  bool is_relayed = false;
  PurposeBytes purpose_bytes{};
  std::vector<std::uint8_t> payload;

  auto get_fields() {
    return std::tie(radio_id, start_time_us, power_index, is_relayed, purpose_bytes, payload);
  }
};

/// Radio to medium: `Platform::log_report`. Only the scorer reads it.
struct ReportLogEntry {
  RadioId radio_id = 0;
  Fix fix;
  IncidentTimeS confirmed_time_s = 0;

  auto get_fields() {
    return std::tie(radio_id, fix.time_s, fix.position.east_cm, fix.position.north_cm,
                    fix.velocity.east_cmps, fix.velocity.north_cmps, fix.period_s,
                    confirmed_time_s);
  }
};

/// Medium to radio: a received frame, sent after its end.
struct FrameDelivery {
  RadioId radio_id = 0;
  HostTimeUs start_time_us = 0;
  float rssi_dbm = 0;
  std::vector<std::uint8_t> payload;

  auto get_fields() { return std::tie(radio_id, start_time_us, rssi_dbm, payload); }
};

/// Medium to radio: one GNSS sample, sent after `sample_time_us`.
struct GnssDelivery {
  RadioId radio_id = 0;
  std::int64_t unix_time_s = 0;
  /// The host clock at `unix_time_s`, with the modelled time error.
  HostTimeUs sample_time_us = 0;
  Position position;
  Velocity velocity;
  std::uint32_t accuracy_cm = 0;
  bool is_aboard = false;
  /// See `GnssSample`. Only gpsd's samples have it, so it is not encoded.
  bool is_cold_start = false;

  auto get_fields() {
    return std::tie(radio_id, unix_time_s, sample_time_us, position.east_cm, position.north_cm,
                    velocity.east_cmps, velocity.north_cmps, accuracy_cm, is_aboard);
  }
};

/// Medium to radio: the reply to each `RadioStatus`.
struct MediumStatus {
  RadioId radio_id = 0;
  /// Result for `Platform::get_battery_share`.
  double battery_share = 1;

  auto get_fields() { return std::tie(radio_id, battery_share); }
};

/// Medium to radio: a scenario event that operates the emergency switch.
struct EmergencyInput {
  RadioId radio_id = 0;
  bool is_raised = false;

  auto get_fields() { return std::tie(radio_id, is_raised); }
};

/// Radio to medium: `Platform::is_channel_busy`, for all instants from `begin_time_us` to
/// `end_time_us`. The radio waits for the reply until `deadline_us`.
struct CarrierQuery {
  RadioId radio_id = 0;
  HostTimeUs begin_time_us = 0;
  HostTimeUs end_time_us = 0;
  HostTimeUs deadline_us = 0;

  auto get_fields() { return std::tie(radio_id, begin_time_us, end_time_us, deadline_us); }
};

/// Medium to radio: sent to the source address of the `CarrierQuery` with this `end_time_us`.
struct CarrierReply {
  RadioId radio_id = 0;
  HostTimeUs end_time_us = 0;
  bool is_busy = true;

  auto get_fields() { return std::tie(radio_id, end_time_us, is_busy); }
};

/// Radio to medium: the emergency switch was operated over HTTP. Only the scorer reads it.
struct EmergencyLogEntry {
  RadioId radio_id = 0;
  HostTimeUs time_us = 0;
  bool is_raised = false;

  auto get_fields() { return std::tie(radio_id, time_us, is_raised); }
};

/// Radio to medium: `Platform::transmit` of a conditional frame.
struct ConditionalRequest : TransmitRequest {
  /// The channel must be idle from this long before `start_time_us` until one turnaround before it.
  std::int64_t idle_lead_us = 0;

  auto get_fields() {
    return std::tuple_cat(TransmitRequest::get_fields(), std::tie(idle_lead_us));
  }
};

/// Medium to radio: the decision on the `ConditionalRequest` with this `start_time_us`.
struct TransmitResult {
  RadioId radio_id = 0;
  HostTimeUs start_time_us = 0;
  bool is_sent = false;

  auto get_fields() { return std::tie(radio_id, start_time_us, is_sent); }
};

/// Medium to radio: the `TransmitRequest` with this `start_time_us` is accepted for transmission.
struct TransmitReceipt {
  RadioId radio_id = 0;
  HostTimeUs start_time_us = 0;

  auto get_fields() { return std::tie(radio_id, start_time_us); }
};

/// The alternative's index is the type byte on the wire: only append.
using LinkMessage =
    std::variant<RadioStatus, TransmitRequest, ReportLogEntry, FrameDelivery, GnssDelivery,
                 MediumStatus, EmergencyInput, CarrierQuery, CarrierReply, EmergencyLogEntry,
                 ConditionalRequest, TransmitResult, TransmitReceipt>;

}  // namespace ridgeline
