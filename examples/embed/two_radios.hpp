#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <random>
#include <span>
#include <vector>

#include "protocol/core.hpp"

namespace example {

/// A host in memory. A port implements the same methods with its transceiver and flash.
struct MemoryPlatform final : ridgeline::Platform {
  struct QueuedFrame {
    ridgeline::LocalTimeUs start_us;
    std::vector<std::uint8_t> payload;
  };

  void transmit(const ridgeline::Transmission& frame) override {
    queued_frames.push_back({frame.start_us, {frame.payload.begin(), frame.payload.end()}});
  }
  void set_listening(bool /*is_listening*/) override {}
  bool is_channel_busy() override { return is_peer_transmitting; }
  double get_battery_share() override { return 1; }
  std::uint64_t get_random() override { return random(); }
  void read_storage(std::size_t offset, std::span<std::uint8_t> bytes) override {
    std::copy_n(&storage[offset], bytes.size(), bytes.begin());
  }
  void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override {
    std::copy(bytes.begin(), bytes.end(), &storage[offset]);
  }
  void start_sync() override { is_sync_pending = true; }
  void log_report(const ridgeline::Fix& /*fix*/, ridgeline::IncidentTimeS /*time_s*/) override {}
  void count_refusal(ridgeline::Refusal /*reason*/, std::uint32_t /*count*/) override {}

  std::deque<QueuedFrame> queued_frames;
  std::vector<std::uint8_t> storage = std::vector<std::uint8_t>(ridgeline::storage_capacity_bytes);
  std::mt19937_64 random;  // A port needs a hardware source that never repeats across boots.
  bool is_sync_pending = false;
  /// A port needs carrier sense: without it, extra frames collide.
  bool is_peer_transmitting = false;
};

/// Provisions one radio of a roster of 400.
ridgeline::Provisioning make_provisioning(ridgeline::RadioId radio_id);

/// Runs radios 0 and 1 for four minutes, and prints radio 1's entry on the map of radio 0.
/// Returns true if that entry is live.
bool run_two_radios();

}  // namespace example
