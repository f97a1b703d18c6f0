#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <string>
#include <string_view>
#include <thread>

#include "daemon/cot_events.hpp"
#include "daemon/network_address.hpp"
#include "daemon/radio_service.hpp"

namespace ridgeline {

struct CotDestination {
  bool is_tcp = false;
  NetworkAddress address;
};

/// Parses `udp://HOST:PORT` or `tcp://HOST:PORT`. Throws `InputError`.
CotDestination parse_cot_url(std::string_view url);

/// Sends a radio's view as Cursor on Target once per period, on its own thread.
class CotSender {
 public:
  /// `incident` and `radio` must outlive the sender. Throws `InputError` for an unknown host.
  CotSender(const CotDestination& destination, std::chrono::milliseconds period,
            const IncidentInfo& incident, RadioService& radio);
  ~CotSender();

 private:
  enum class StreamState : std::uint8_t { closed, busy, idle };

  void handle_period();
  void send_burst(std::size_t event_index);
  void connect_stream();
  void handle_stream_timeout();
  void write_stream(std::string output);
  void discard_stream_input();
  void close_stream(const asio::error_code& error);
  void report_result(const asio::error_code& error);

  const CotDestination destination_;
  const asio::ip::address address_;
  const std::chrono::milliseconds period_;
  const IncidentInfo& incident_;
  RadioService& radio_;
  CotEncoder encoder_;
  asio::io_context io_context_{1};
  asio::steady_timer period_timer_{io_context_};
  asio::steady_timer pacing_timer_{io_context_};
  asio::ip::udp::socket datagram_socket_{io_context_};
  asio::ip::tcp::socket stream_{io_context_};
  StreamState stream_state_ = StreamState::closed;
  int busy_period_count_ = 0;
  std::vector<std::string> datagrams_;
  std::string stream_output_;
  std::array<char, 4096> stream_input_{};
  bool has_failed_ = false;
  std::thread thread_;
};

}  // namespace ridgeline
