#pragma once

#include <asio/ip/tcp.hpp>
#include <chrono>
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
  /// FreeTAKServer must read a connection's ping before other input arrives.
  static constexpr std::chrono::milliseconds first_view_delay{1000};

  struct Handlers {
    /// Receives the result of each `write_events`, and the error that closes the stream.
    std::function<void(const asio::error_code&)> handle_result;
    std::function<void()> handle_connection;
    /// Called after `drain_output`, once the server has closed the connection.
    std::function<void()> handle_drain;
  };

  CotStream(asio::io_context& io_context, Handlers handlers)
      : socket_(io_context), handlers_(std::move(handlers)) {}

  /// Sends `ping` to the first of `endpoints` that accepts a connection.
  void connect_socket(const std::vector<asio::ip::tcp::endpoint>& endpoints, std::string ping);
  /// Requires `is_output_acknowledged`. `ping` follows the events if one is due.
  void write_events(std::vector<std::string> events, std::string ping);
  /// Ends the output after the written events. A server closes its side once it has read them all.
  void drain_output();
  /// Discards the events that have not reached the server's host.
  void close_socket(const asio::error_code& cause);

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_draining() const { return drain_time_.has_value(); }
  /// True if the server answers no pings, and only `drain_output` can show what it has read.
  [[nodiscard]] bool can_drain() const { return !pong_time_ && !has_input_ended_; }
  /// True if the server has closed the connection within 2 s of `drain_output`.
  [[nodiscard]] bool has_drained_promptly() const { return has_drained_promptly_; }
  /// True if the connection is as old as the interval of pings.
  [[nodiscard]] bool is_receipt_due() const;
  [[nodiscard]] std::size_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] const asio::ip::tcp::endpoint& get_endpoint() const { return endpoint_; }
  /// True if the server's receive window shows that more than the last events are unread.
  [[nodiscard]] bool detect_backlog();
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
  void handle_input_end();

  asio::ip::tcp::socket socket_;
  asio::ip::tcp::endpoint endpoint_;
  Handlers handlers_;
  std::string first_ping_;
  std::deque<std::string> output_;
  std::string input_;
  std::optional<std::chrono::steady_clock::time_point> pong_time_;
  std::chrono::steady_clock::time_point connection_time_;
  std::optional<std::chrono::steady_clock::time_point> drain_time_;
  std::size_t written_bytes_ = 0;
  std::size_t last_write_bytes_ = 0;
  std::size_t max_window_bytes_ = 0;
  bool has_drained_promptly_ = false;
  bool has_input_ended_ = false;
  bool is_output_read_ = false;
  bool is_pong_pending_ = false;
  bool is_closed_ = false;
};

}  // namespace ridgeline
