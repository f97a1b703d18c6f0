#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

namespace ridgeline {

/// The sockets of an HTTP server. It serves one request per connection, in the order in which the
/// requests reached the host, on one thread that never waits for a client.
class BoundedHttpServer {
 public:
  static constexpr std::size_t max_request_byte_count = 32'768;
  /// A further connection replaces the oldest one that waits for its client.
  static constexpr std::size_t max_connection_count = 128;

  struct Request {
    /// The request line and the headers. Truncated if the size or the time limit was exceeded.
    std::string_view head;
    /// Increases in the order of the TCP handshakes.
    std::uint64_t connection_number = 0;
    /// The number of open responses with `get_next_chunk`.
    std::ptrdiff_t stream_count = 0;
  };
  enum class OutputState : std::uint8_t { pending, partial, complete };
  struct Response {
    std::string bytes;
    /// If set, its result is sent after `bytes`, and then once a second.
    std::function<std::string()> get_next_chunk;
    /// If set, only an interim response at the start of `bytes` is sent. Once a body of
    /// `body_byte_count` has arrived, this is called with it until it returns the bytes.
    std::function<std::optional<std::string>(std::string& body)> poll_bytes;
    std::size_t body_byte_count = 0;
    /// If set, it is called with `bytes` until it returns `complete`, and may change them. They are
    /// sent and cleared after each result but `pending`.
    std::function<OutputState(std::string& bytes)> poll_output;
  };
  using Handler = std::function<Response(const Request&)>;

  /// Throws `std::system_error` if the bind fails.
  BoundedHttpServer(const asio::ip::tcp::endpoint& endpoint, Handler handle_request);
  ~BoundedHttpServer();

  [[nodiscard]] std::uint16_t get_port() const { return port_; }

 private:
  struct Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;
  /// By negated age and connection number.
  using Arrivals = std::map<std::pair<std::chrono::milliseconds, std::uint64_t>, ConnectionPointer>;

  void wait_for_connection();
  void wait_for_input(const ConnectionPointer& connection);
  /// Returns the connections with a received request.
  [[nodiscard]] Arrivals sort_arrivals() const;
  void serve_arrived_requests();
  void serve_request(const ConnectionPointer& connection);
  /// These return true if they completed a request.
  bool receive_requests();
  bool accept_connections();
  /// Returns false if no connection waits for its client.
  bool evict_connection();
  void read_body(const ConnectionPointer& connection);
  void poll_response(const ConnectionPointer& connection);
  void poll_output(const ConnectionPointer& connection);
  void write_output(const ConnectionPointer& connection);
  void finish_output(const ConnectionPointer& connection);

  const Handler handle_request_;
  asio::io_context io_context_{1};
  asio::ip::tcp::acceptor acceptor_;
  const std::uint16_t port_;
  asio::steady_timer accept_timer_{io_context_};
  bool has_accept_failed_ = false;
  /// True if the last `accept_connections` ended at a limit, before the listen queue was empty.
  bool has_backlog_ = false;
  /// In the order of `connection_number`.
  std::list<ConnectionPointer> connections_;
  std::uint64_t accepted_count_ = 0;
  std::thread thread_;
};

}  // namespace ridgeline
