#include "daemon/cot_stream.hpp"

#include <algorithm>
#include <asio/connect.hpp>
#include <asio/read_until.hpp>
#include <utility>

#include "daemon/tcp_status.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view pong_type = "t-x-c-t-r";
constexpr std::size_t max_input_byte_count = 16'384;
/// TAK Server's rate limiter drops a ping within 5 s of the last.
constexpr std::chrono::milliseconds min_ping_interval{5500};
/// A receive window is rounded, and also pays for the kernel's overhead per segment.
constexpr std::size_t window_tolerance_bytes = 4096;
/// FreeTAKServer stalls all its clients for at least 4 s at the end of one's input.
constexpr std::chrono::seconds max_prompt_drain_duration{2};

}  // namespace

void CotStream::connect_socket(const std::vector<asio::ip::tcp::endpoint>& endpoints,
                               std::string ping) {
  first_ping_ = std::move(ping);
  output_.push_back(first_ping_);
  asio::async_connect(socket_, endpoints,
                      [this, self = shared_from_this()](const asio::error_code& error,
                                                        const asio::ip::tcp::endpoint& endpoint) {
                        if (error || is_closed_) {
                          close_socket(error);
                          return;
                        }
                        endpoint_ = endpoint;
                        connection_time_ = std::chrono::steady_clock::now();
                        // Queued events must not arrive after those of the next connection.
                        asio::error_code ignored_error;
                        socket_.set_option(asio::socket_base::linger(true, 0), ignored_error);
                        socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
                        wait_for_pong();
                        write_next_event();
                        handlers_.handle_connection();
                      });
}

void CotStream::write_events(std::vector<std::string> events, std::string ping) {
  last_write_bytes_ = 0;
  for (std::string& event : events) {
    last_write_bytes_ += event.size();
    output_.push_back(std::move(event));
  }
  written_bytes_ += last_write_bytes_;
  is_output_read_ = false;
  if (pong_time_ && std::chrono::steady_clock::now() - *pong_time_ >= min_ping_interval) {
    output_.push_back(std::move(ping));
    is_pong_pending_ = true;
  }
  write_next_event();
}

void CotStream::drain_output() {
  drain_time_ = std::chrono::steady_clock::now();
  if (output_.empty()) {
    write_next_event();
  }
}

void CotStream::write_next_event() {
  if (is_closed_) {
    return;
  }
  if (output_.empty()) {
    if (is_draining()) {
      asio::error_code ignored_error;
      socket_.shutdown(asio::socket_base::shutdown_send, ignored_error);
    }
    handlers_.handle_result({});
    return;
  }
  // `MSG_EOR` ends a segment with the event. FreeTAKServer discards all that it has read if its
  // input pauses for 1 ms inside one.
  socket_.async_send(
      asio::buffer(output_.front()), asio::socket_base::message_end_of_record,
      [this, self = shared_from_this()](const asio::error_code& error, std::size_t byte_count) {
        if (error) {
          close_socket(error);
        } else if (output_.front().erase(0, byte_count).empty()) {
          output_.pop_front();
        }
        write_next_event();
      });
}

// A TAK server also forwards other clients' events, and would stall if they were not read.
void CotStream::wait_for_pong() {
  asio::async_read_until(
      socket_, asio::dynamic_buffer(input_, max_input_byte_count), pong_type,
      [this, self = shared_from_this()](const asio::error_code& error, std::size_t byte_count) {
        if (!error) {
          pong_time_ = std::chrono::steady_clock::now();
          is_output_read_ = std::exchange(is_pong_pending_, false);
          input_.erase(0, byte_count);
        } else if (error == asio::error::not_found) {
          input_.erase(0, input_.size() - pong_type.size());
        } else if (error == asio::error::eof) {
          handle_input_end();
          return;
        } else {
          close_socket(error);
          return;
        }
        wait_for_pong();
      });
}

void CotStream::handle_input_end() {
  if (is_closed_) {
    return;
  }
  if (drain_time_) {
    has_drained_promptly_ =
        std::chrono::steady_clock::now() - *drain_time_ <= max_prompt_drain_duration;
    close_socket({});
    handlers_.handle_drain();
    return;
  }
  // The server may have closed only its own direction. Otherwise, output now draws a reset.
  has_input_ended_ = true;
  is_pong_pending_ = false;
  pong_time_.reset();
  socket_.async_wait(asio::socket_base::wait_error,
                     [this, self = shared_from_this()](const asio::error_code& /*error*/) {
                       close_socket(asio::error::eof);
                     });
  if (output_.empty()) {
    write_events({first_ping_}, {});
  }
}

bool CotStream::is_receipt_due() const {
  return std::chrono::steady_clock::now() - connection_time_ >= min_ping_interval;
}

bool CotStream::detect_backlog() {
  const std::size_t window_bytes = get_tcp_peer_window_bytes(socket_.native_handle());
  max_window_bytes_ = std::max(max_window_bytes_, window_bytes);
  return max_window_bytes_ - window_bytes > 2 * last_write_bytes_ + window_tolerance_bytes;
}

void CotStream::close_socket(const asio::error_code& cause) {
  if (!std::exchange(is_closed_, true)) {
    asio::error_code ignored_error;
    socket_.close(ignored_error);
    handlers_.handle_result(cause);
  }
}

bool CotStream::is_output_acknowledged() {
  return output_.empty() && !has_unacknowledged_output(socket_.native_handle());
}

bool CotStream::is_peer_silent(std::chrono::milliseconds timeout) {
  return is_tcp_peer_silent(socket_.native_handle(), timeout);
}

}  // namespace ridgeline
