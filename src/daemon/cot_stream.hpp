#pragma once

#include <asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace ridgeline {

/// One TCP connection to a Cursor on Target server.
class CotStream : public std::enable_shared_from_this<CotStream> {
 public:
  /// Receives the result of each `write_events`, and the error that closes the stream.
  using ResultHandler = std::function<void(const asio::error_code&)>;

  CotStream(asio::io_context& io_context, ResultHandler handle_result)
      : socket_(io_context), handle_result_(std::move(handle_result)) {}

  /// Sends `ping` to the first of `endpoints` that accepts a connection.
  void connect_socket(const std::vector<asio::ip::tcp::endpoint>& endpoints, std::string ping);
  /// Requires `is_output_acknowledged`. `ping` follows the events if one is due.
  void write_events(std::vector<std::string> events, std::string ping);
  /// Discards the events that have not reached the server's host.
  void close_socket(const asio::error_code& cause);

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// True if the server's host has received all output.
  [[nodiscard]] bool is_output_acknowledged();
  /// True if a pong shows that the server has read all output.
  [[nodiscard]] bool is_output_read() const { return is_output_read_; }
  /// True if the server answers pings, and has yet to read the last one.
  [[nodiscard]] bool is_pong_pending() const { return is_pong_pending_; }
  [[nodiscard]] bool is_peer_silent(std::chrono::milliseconds timeout);

 private:
  void write_next_event();
  void wait_for_pong();

  asio::ip::tcp::socket socket_;
  ResultHandler handle_result_;
  std::deque<std::string> output_;
  std::string input_;
  std::optional<std::chrono::steady_clock::time_point> pong_time_;
  bool is_output_read_ = false;
  bool is_pong_pending_ = false;
  bool is_closed_ = false;
};

}  // namespace ridgeline
