#pragma once

#include <asio/ip/udp.hpp>
#include <asio/thread_pool.hpp>
#include <mutex>
#include <variant>
#include <vector>

#include "cluster/medium_counters.hpp"
#include "link/datagram.hpp"

namespace ridgeline {

/// Authenticates and sends a medium's messages to its radios, in order, on a thread of its own.
/// One frame can wake hundreds of processes, and the next frames must not wait for that.
class RadioSender {
 public:
  /// `socket` and `codec` must outlive this object.
  RadioSender(asio::ip::udp::socket& socket, const DatagramCodec& codec)
      : socket_(socket), codec_(codec) {}
  RadioSender(const RadioSender&) = delete;
  RadioSender& operator=(const RadioSender&) = delete;
  ~RadioSender() { thread_.join(); }

  void add_message(const asio::ip::udp::endpoint& destination, LinkMessage message);
  /// Measures the time from `end_us` until the messages added so far are sent.
  void add_delivery_end(HostTimeUs end_us) { batch_.emplace_back(end_us); }
  /// Starts to send what has been added.
  void flush_messages();
  /// Returns the measurements since the last call.
  LatencyHistogram take_delivery_latency();

 private:
  struct AddressedMessage {
    asio::ip::udp::endpoint destination;
    LinkMessage message;
  };
  using Batch = std::vector<std::variant<AddressedMessage, HostTimeUs>>;

  void send_batch(Batch& batch, int descriptor);

  asio::ip::udp::socket& socket_;
  const DatagramCodec& codec_;
  Batch batch_;
  std::mutex latency_mutex_;
  LatencyHistogram delivery_latency_;
  asio::thread_pool thread_{1};
};

}  // namespace ridgeline
