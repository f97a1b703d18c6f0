#include "daemon/bounded_http_server.hpp"

#include <algorithm>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "daemon/tcp_status.hpp"

namespace ridgeline {
namespace {

/// Applies to the arrival of a request, and to output that the client does not accept.
constexpr std::chrono::seconds client_timeout{30};
constexpr std::chrono::seconds close_timeout{2};
constexpr std::chrono::seconds chunk_interval{1};
constexpr std::chrono::milliseconds poll_interval{5};
constexpr std::chrono::milliseconds accept_retry_interval{100};
/// The ages of requests are comparable only if this thread has read them without a stall.
constexpr std::chrono::milliseconds max_sort_duration{1};
constexpr int max_sort_attempt_count = 5;

}  // namespace

struct BoundedHttpServer::Connection {
  enum class State : std::uint8_t { receiving, received, responding, streaming, closed };

  Connection(asio::ip::tcp::socket accepted_socket, std::uint64_t connection_number)
      : socket(std::move(accepted_socket)),
        timer(socket.get_executor()),
        number(connection_number) {
    asio::error_code ignored_error;
    socket.non_blocking(true, ignored_error);
    socket.set_option(asio::ip::tcp::no_delay(true), ignored_error);
    set_tcp_output_timeout(socket.native_handle(), client_timeout);
  }

  /// Reads the available input. Returns true if that completes the request.
  bool receive_request() {
    if (state != State::receiving) {
      return false;
    }
    // The clock is read first, so that a pause of this process does not count against the client.
    const bool has_expired = std::chrono::steady_clock::now() >= deadline;
    asio::error_code error;
    asio::read(socket, asio::dynamic_buffer(input, max_request_byte_count), error);
    if (error == asio::error::would_block && !has_expired &&
        input.find("\n\r\n") == std::string::npos && input.find("\n\n") == std::string::npos) {
      return false;
    }
    state = State::received;
    return true;
  }

  [[nodiscard]] bool is_read_only() const { return input.starts_with("GET "); }

  /// A client that has closed an event stream must not count against their limit.
  void detect_stream_end() {
    if (state == State::streaming && !is_tcp_established(socket.native_handle())) {
      close_socket();
    }
  }

  void close_socket() {
    state = State::closed;
    asio::error_code ignored_error;
    socket.close(ignored_error);
    timer.cancel();
    response.poll_bytes = nullptr;
    response.poll_output = nullptr;
  }

  asio::ip::tcp::socket socket;
  asio::steady_timer timer;
  std::uint64_t number;
  std::chrono::steady_clock::time_point deadline =
      std::chrono::steady_clock::now() + client_timeout;
  State state = State::receiving;
  /// Connections above this number were opened after the request had arrived. 0 until then.
  std::uint64_t max_older_number = 0;
  std::string input;
  Response response;
};

BoundedHttpServer::BoundedHttpServer(const asio::ip::tcp::endpoint& endpoint,
                                     Handler handle_request)
    : handle_request_(std::move(handle_request)),
      acceptor_(io_context_, endpoint),
      port_(acceptor_.local_endpoint().port()) {
  acceptor_.non_blocking(true);
  wait_for_connection();
  thread_ = std::thread([this] { io_context_.run(); });
}

BoundedHttpServer::~BoundedHttpServer() {
  io_context_.stop();
  thread_.join();
}

void BoundedHttpServer::wait_for_connection() {
  const auto handle_wakeup = [this](const asio::error_code& /*error*/) {
    serve_arrived_requests();
    wait_for_connection();
  };
  if (has_accept_failed_) {
    accept_timer_.expires_after(accept_retry_interval);
    accept_timer_.async_wait(handle_wakeup);
  } else {
    acceptor_.async_wait(asio::socket_base::wait_read, handle_wakeup);
  }
}

void BoundedHttpServer::wait_for_input(const ConnectionPointer& connection) {
  connection->socket.async_wait(asio::socket_base::wait_read,
                                [this, connection](const asio::error_code& /*error*/) {
                                  serve_arrived_requests();
                                  if (connection->state == Connection::State::receiving) {
                                    wait_for_input(connection);
                                  }
                                });
}

BoundedHttpServer::Arrivals BoundedHttpServer::sort_arrivals() const {
  Arrivals arrivals;
  for (int attempt_index = 0; attempt_index < max_sort_attempt_count; ++attempt_index) {
    arrivals.clear();
    const auto start_time = std::chrono::steady_clock::now();
    // Browsers open connections in advance, so the order of the handshakes only breaks ties. The
    // iteration is backward, so that a tick of the kernel's clock cannot invert that order.
    std::for_each(connections_.rbegin(), connections_.rend(), [&](const auto& connection) {
      if (connection->state == Connection::State::received) {
        arrivals[{-get_tcp_input_age(connection->socket.native_handle()), connection->number}] =
            connection;
      }
    });
    if (std::chrono::steady_clock::now() - start_time <= max_sort_duration) {
      break;
    }
  }
  return arrivals;
}

void BoundedHttpServer::serve_arrived_requests() {
  // Only a pass without a new request shows that no older one is left in the kernel.
  while (receive_requests()) {
  }
  const Arrivals arrivals = sort_arrivals();
  const bool can_accept_backlog =
      has_backlog_ && std::ranges::any_of(connections_, [](const ConnectionPointer& connection) {
        return connection->state == Connection::State::responding ||
               (connection->state == Connection::State::received && connection->is_read_only());
      });
  bool is_deferring = false;
  for (const auto& [arrival, connection] : arrivals) {
    if (connection->max_older_number == 0) {
      connection->max_older_number =
          accepted_count_ + asio::socket_base::max_listen_connections + 1;
    }
    // A request with an effect waits for the older ones that may be in the listen queue.
    if (can_accept_backlog && !connection->is_read_only() &&
        (is_deferring || accepted_count_ < connection->max_older_number)) {
      is_deferring = true;
    } else {
      serve_request(connection);
    }
  }
  if (is_deferring) {
    asio::post(io_context_, [this] { serve_arrived_requests(); });
  }
}

void BoundedHttpServer::serve_request(const ConnectionPointer& connection) {
  connection->timer.cancel();
  connection->response = handle_request_(
      {connection->input, connection->number,
       std::ranges::count(connections_, Connection::State::streaming, &Connection::state)});
  connection->state = Connection::State::responding;
  if (connection->response.poll_bytes) {
    read_body(connection);
    return;
  }
  if (connection->response.poll_output) {
    poll_output(connection);
    return;
  }
  if (connection->response.get_next_chunk) {
    connection->state = Connection::State::streaming;
    connection->response.bytes += connection->response.get_next_chunk();
  }
  write_output(connection);
}

bool BoundedHttpServer::receive_requests() {
  std::erase_if(connections_, [](const ConnectionPointer& connection) {
    return connection->state == Connection::State::closed;
  });
  bool has_new_request = false;
  for (const ConnectionPointer& connection : connections_) {
    connection->detect_stream_end();
    has_new_request = connection->receive_request() || has_new_request;
  }
  return accept_connections() || has_new_request;
}

bool BoundedHttpServer::accept_connections() {
  has_backlog_ = true;
  bool has_new_request = false;
  for (std::size_t count = 0; count < max_connection_count &&
                              (connections_.size() <= max_connection_count || evict_connection());
       ++count) {
    asio::error_code error;
    asio::ip::tcp::socket socket = acceptor_.accept(error);
    has_accept_failed_ = error && error != asio::error::would_block;
    if (error) {
      has_backlog_ = false;
      break;
    }
    const ConnectionPointer connection = connections_.emplace_back(
        std::make_shared<Connection>(std::move(socket), ++accepted_count_));
    if (connection->receive_request()) {
      has_new_request = true;
      continue;
    }
    wait_for_input(connection);
    connection->timer.expires_at(connection->deadline);
    connection->timer.async_wait([this](const asio::error_code& timer_error) {
      if (!timer_error) {
        serve_arrived_requests();
      }
    });
  }
  return has_new_request;
}

bool BoundedHttpServer::evict_connection() {
  // Requests that queued during a pause must not displace a client that has just connected.
  // Only a read-only one frees its slot at once: the others wait for the listen queue.
  const bool has_queued_request =
      std::ranges::any_of(connections_, [](const ConnectionPointer& connection) {
        return connection->state == Connection::State::received && connection->is_read_only();
      });
  const auto oldest = std::ranges::find_if(connections_, [&](const ConnectionPointer& connection) {
    return connection->state == Connection::State::responding ||
           (connection->state == Connection::State::receiving && !has_queued_request);
  });
  if (oldest == connections_.end()) {
    return false;
  }
  (*oldest)->close_socket();
  connections_.erase(oldest);
  return true;
}

void BoundedHttpServer::read_body(const ConnectionPointer& connection) {
  constexpr std::string_view head_end = "\n\r\n";
  std::string& body = connection->input;
  body.erase(0, body.find(head_end) + head_end.size());
  const std::size_t received_count = body.size();
  body.resize(connection->response.body_byte_count);
  // curl sends `Expect: 100-continue`, and waits 1 s for this. It fits the empty send buffer.
  if (constexpr std::string_view interim = "HTTP/1.1 100 Continue\r\n\r\n";
      connection->response.bytes.starts_with(interim)) {
    asio::error_code ignored_error;
    asio::write(connection->socket, asio::buffer(interim), ignored_error);
  }
  connection->timer.expires_after(client_timeout);
  connection->timer.async_wait([connection](const asio::error_code& error) {
    if (!error) {
      connection->close_socket();
    }
  });
  asio::async_read(connection->socket, asio::buffer(body) + received_count,
                   [this, connection](const asio::error_code& error, std::size_t /*byte_count*/) {
                     connection->timer.cancel();
                     if (error) {
                       connection->close_socket();
                     }
                     poll_response(connection);
                   });
}

void BoundedHttpServer::poll_response(const ConnectionPointer& connection) {
  if (connection->state == Connection::State::closed) {
    return;
  }
  if (std::optional<std::string> bytes = connection->response.poll_bytes(connection->input)) {
    connection->response = {};
    connection->response.bytes = *std::move(bytes);
    write_output(connection);
    return;
  }
  connection->timer.expires_after(poll_interval);
  connection->timer.async_wait(
      [this, connection](const asio::error_code& /*error*/) { poll_response(connection); });
}

void BoundedHttpServer::poll_output(const ConnectionPointer& connection) {
  if (connection->state == Connection::State::closed) {
    return;
  }
  const OutputState state = connection->response.poll_output(connection->response.bytes);
  if (state == OutputState::pending) {
    connection->timer.expires_after(poll_interval);
    connection->timer.async_wait(
        [this, connection](const asio::error_code& /*error*/) { poll_output(connection); });
    return;
  }
  if (state == OutputState::complete) {
    connection->response.poll_output = nullptr;
  }
  write_output(connection);
}

void BoundedHttpServer::write_output(const ConnectionPointer& connection) {
  asio::async_write(connection->socket, asio::buffer(connection->response.bytes),
                    [this, connection](const asio::error_code& error, std::size_t /*byte_count*/) {
                      if (error || connection->state == Connection::State::closed) {
                        connection->close_socket();
                      } else {
                        finish_output(connection);
                      }
                    });
}

void BoundedHttpServer::finish_output(const ConnectionPointer& connection) {
  if (connection->response.poll_output) {
    connection->response.bytes.clear();
    poll_output(connection);
    return;
  }
  if (connection->state == Connection::State::streaming) {
    connection->timer.expires_after(chunk_interval);
    connection->timer.async_wait([this, connection](const asio::error_code& /*error*/) {
      connection->response.bytes = connection->response.get_next_chunk();
      write_output(connection);
    });
    return;
  }
  std::string().swap(connection->response.bytes);
  // Closing with unread input resets the connection, which can discard the response.
  asio::error_code ignored_error;
  connection->socket.shutdown(asio::socket_base::shutdown_send, ignored_error);
  const auto close_socket = [connection](const auto&... /*result*/) { connection->close_socket(); };
  asio::async_read(connection->socket,
                   asio::dynamic_buffer(connection->input, 2 * max_request_byte_count),
                   close_socket);
  connection->timer.expires_after(close_timeout);
  connection->timer.async_wait(close_socket);
}

}  // namespace ridgeline
