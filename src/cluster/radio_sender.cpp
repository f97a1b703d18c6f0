#include "cluster/radio_sender.hpp"

#include <sys/socket.h>

#include <asio/post.hpp>
#include <utility>

namespace ridgeline {

void RadioSender::add_message(const asio::ip::udp::endpoint& destination, LinkMessage message) {
  batch_.emplace_back(AddressedMessage{destination, std::move(message)});
}

void RadioSender::flush_messages() {
  if (!batch_.empty()) {
    // An asio socket is not thread-safe, but its descriptor is.
    asio::post(thread_,
               [this, batch = std::exchange(batch_, {}),
                descriptor = socket_.native_handle()]() mutable { send_batch(batch, descriptor); });
  }
}

void RadioSender::send_batch(Batch& batch, int descriptor) {
  for (auto& element : batch) {
    if (auto* addressed = std::get_if<AddressedMessage>(&element)) {
      const std::vector<std::uint8_t> datagram = codec_.encode(std::move(addressed->message));
      // A failure means that the radio is down, which its missing views report.
      sendto(descriptor, datagram.data(), datagram.size(), 0, addressed->destination.data(),
             static_cast<socklen_t>(addressed->destination.size()));
    } else {
      const std::scoped_lock lock(latency_mutex_);
      delivery_latency_.add_latency(get_host_time_us() - std::get<HostTimeUs>(element));
    }
  }
}

LatencyHistogram RadioSender::take_delivery_latency() {
  const std::scoped_lock lock(latency_mutex_);
  return std::exchange(delivery_latency_, {});
}

}  // namespace ridgeline
