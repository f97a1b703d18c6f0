#pragma once

#include <cstddef>
#include <vector>

#include "cluster/peer_messages.hpp"
#include "medium/time.hpp"

namespace ridgeline {

/// A medium waits at most this long for a peer's horizon, and then decides without its frames.
inline constexpr std::int64_t max_peer_wait_us = 300'000;
/// Payloads and horizons that become due within this time share a datagram.
inline constexpr std::int64_t min_flush_interval_us = 2'000;

/// Conservative synchronization between media: each announces a horizon, before which no further
/// frame of its radios starts, and decides an event only when all horizons have passed it. A slow
/// host or network thus delays results, but does not change them. Performs no I/O.
class PeerLink {
 public:
  explicit PeerLink(std::size_t host_count) : horizons_us_(host_count, -end_of_time_us) {}

  void add_payload(PeerPayload payload) { outbox_.push_back(std::move(payload)); }
  /// All media know the same events, so the peers wait for a horizon whenever one is due here.
  void request_horizon() { is_horizon_due_ = true; }
  /// Returns the earliest time for `take_batches`, or `end_of_time_us` if nothing is due.
  [[nodiscard]] TrueTimeUs get_flush_time_us() const;
  /// Returns the queued payloads in order, in batches that each fit a datagram. The last batch
  /// announces `now_us` as the horizon.
  std::vector<PeerBatch> take_batches(TrueTimeUs now_us);

  void handle_horizon(HostIndex peer_index, TrueTimeUs horizon_us);
  /// Returns the time up to which events may be decided without a frame of `peer_index`.
  [[nodiscard]] TrueTimeUs get_safe_time_us(HostIndex peer_index, TrueTimeUs now_us) const;

 private:
  std::vector<PeerPayload> outbox_;
  bool is_horizon_due_ = false;
  TrueTimeUs own_horizon_us_ = -end_of_time_us;
  /// Indexed by host.
  std::vector<TrueTimeUs> horizons_us_;
};

}  // namespace ridgeline
