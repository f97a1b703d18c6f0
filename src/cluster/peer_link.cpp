#include "cluster/peer_link.hpp"

#include <algorithm>
#include <utility>

#include "link/datagram.hpp"

namespace ridgeline {
namespace {

template <typename Value>
std::size_t measure_encoded_bytes(Value& value) {
  FieldWriter writer;
  writer.write(value);
  return writer.take_bytes().size();
}

}  // namespace

TrueTimeUs PeerLink::get_flush_time_us() const {
  return is_horizon_due_ || !outbox_.empty() ? own_horizon_us_ + min_flush_interval_us
                                             : end_of_time_us;
}

std::vector<PeerBatch> PeerLink::take_batches(TrueTimeUs now_us) {
  PeerMessage empty_message{.content = PeerBatch{}};
  const std::size_t capacity_bytes = max_datagram_bytes - sizeof(link_version) - link_tag_bytes -
                                     measure_encoded_bytes(empty_message);
  std::vector<PeerBatch> batches(1);
  std::size_t batch_bytes = 0;
  for (PeerPayload& payload : std::exchange(outbox_, {})) {
    const std::size_t payload_bytes = measure_encoded_bytes(payload);
    if (batch_bytes + payload_bytes > capacity_bytes) {
      batches.back().horizon_us = own_horizon_us_;
      batches.emplace_back();
      batch_bytes = 0;
    }
    batch_bytes += payload_bytes;
    batches.back().payloads.push_back(std::move(payload));
  }
  batches.back().horizon_us = own_horizon_us_ = now_us;
  is_horizon_due_ = false;
  return batches;
}

void PeerLink::handle_horizon(HostIndex peer_index, TrueTimeUs horizon_us) {
  horizons_us_[peer_index] = std::max(horizons_us_[peer_index], horizon_us);
}

TrueTimeUs PeerLink::get_safe_time_us(HostIndex peer_index, TrueTimeUs now_us) const {
  return std::clamp(horizons_us_[peer_index], now_us - max_peer_wait_us, now_us);
}

}  // namespace ridgeline
