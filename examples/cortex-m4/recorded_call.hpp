#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/log_store.hpp"
#include "protocol/node.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/provisioning.hpp"

/// A trace of one radio is a `TraceHeader`, and then for each call a `RecordedCall`, its payload
/// and its query results of 8 bytes each. All have the same layout on x86-64, AArch64 and 32-bit
/// Arm.
namespace example {

enum class CallType : std::uint8_t {
  boot,
  gnss_sample,
  frame,
  timeout,
  sync_result,
  transmit_result,
  emergency,
  storage_step
};
inline constexpr std::array<std::string_view, 8> call_type_names = {
    "handle_boot",        "handle_gnss_sample",     "handle_frame",     "handle_timeout",
    "handle_sync_result", "handle_transmit_result", "handle_emergency", "run_step"};

struct RecordedCall {
  CallType type = CallType::boot;
  ridgeline::LocalTimeUs now_us = 0;
  /// The arguments, as far as the call has them.
  bool flag = false;
  ridgeline::LocalTimeUs start_us = 0;
  float rssi_dbm = 0;
  ridgeline::GnssSample sample{};
  std::uint32_t payload_bytes = 0;
  /// The calls of `get_random`, `is_channel_busy` and `get_battery_share` that the node made.
  std::uint32_t query_count = 0;
  /// The result of `hash_transmission` over all frames so far.
  std::uint64_t transmission_hash = 0;
};

struct TraceHeader {
  std::uint32_t header_bytes = sizeof(TraceHeader);
  std::uint32_t call_bytes = sizeof(RecordedCall);
  std::uint32_t sector_count = 0;
  ridgeline::Provisioning provisioning;
};

inline std::uint64_t hash_transmission(std::uint64_t hash, const ridgeline::Transmission& frame) {
  hash = ridgeline::core::mix_bits(hash + static_cast<std::uint64_t>(frame.start_us));
  for (const std::uint8_t byte : frame.payload) {
    hash = hash * 31 + byte;
  }
  return hash;
}

/// Returns the result of `LogStore::run_step`, if that is the call.
inline std::optional<bool> run_call(const RecordedCall& call, std::span<const std::uint8_t> payload,
                                    ridgeline::Node& node, ridgeline::LogStore& store) {
  switch (call.type) {
    case CallType::boot:
      node.handle_boot(call.now_us);
      break;
    case CallType::gnss_sample:
      node.handle_gnss_sample(call.now_us, call.sample, call.flag);
      break;
    case CallType::frame:
      node.handle_frame(call.now_us, {call.start_us, payload, call.rssi_dbm});
      break;
    case CallType::timeout:
      node.handle_timeout(call.now_us);
      break;
    case CallType::sync_result:
      node.handle_sync_result(call.now_us, call.flag);
      break;
    case CallType::transmit_result:
      node.handle_transmit_result(call.now_us, call.start_us, call.flag);
      break;
    case CallType::emergency:
      node.handle_emergency(call.now_us, call.flag);
      break;
    case CallType::storage_step:
      return store.run_step();
  }
  return std::nullopt;
}

}  // namespace example
