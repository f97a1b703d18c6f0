#include "daemon/cot_sender.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <utility>

#include "daemon/tcp_status.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// A client's socket buffer holds about a hundred events, so a view is sent in short bursts.
constexpr std::size_t burst_datagram_count = 16;
constexpr std::chrono::milliseconds max_burst_interval{10};
/// A connection that is busy for this many periods is reported, and reset if its peer is silent.
constexpr int max_busy_period_count = 3;

/// An event outlasts the loss of its successor.
std::uint32_t get_validity_ms(std::chrono::milliseconds period) {
  return static_cast<std::uint32_t>(period.count() * 2 + 1000);
}

}  // namespace

CotDestination parse_cot_url(std::string_view url) {
  constexpr std::string_view tcp_prefix = "tcp://";
  if (!url.starts_with(tcp_prefix) && !url.starts_with("udp://")) {
    throw InputError(
        fmt::format("Cursor on Target URL '{}' is not udp://HOST:PORT or tcp://HOST:PORT", url));
  }
  return {url.starts_with(tcp_prefix), parse_remote_address(url.substr(tcp_prefix.size()))};
}

CotSender::CotSender(const CotDestination& destination, std::chrono::milliseconds period,
                     const IncidentInfo& incident, RadioService& radio)
    : destination_(destination),
      address_(resolve_host(destination.address)),
      period_(period),
      incident_(incident),
      radio_(radio),
      encoder_(incident, get_validity_ms(period)) {
  if (!destination_.is_tcp) {
    datagram_socket_.open(address_.is_v4() ? asio::ip::udp::v4() : asio::ip::udp::v6());
  }
  asio::post(io_context_, [this] { handle_period(); });
  thread_ = std::thread([this] { io_context_.run(); });
}

CotSender::~CotSender() {
  io_context_.stop();
  thread_.join();
}

void CotSender::handle_period() {
  if (!destination_.is_tcp) {
    pacing_timer_.cancel();
    datagrams_ = encoder_.encode_view(radio_.get_view());
    send_burst(0);
  } else if (stream_state_ == StreamState::closed) {
    connect_stream();
  } else if (stream_state_ == StreamState::idle &&
             !has_unacknowledged_output(stream_.native_handle())) {
    // A completed write is only in the kernel's send queue, where views must not accumulate.
    write_stream(fmt::to_string(fmt::join(encoder_.encode_view(radio_.get_view()), "")));
  } else if (++busy_period_count_ >= max_busy_period_count) {
    handle_stream_timeout();
  }
  period_timer_.expires_after(period_);
  period_timer_.async_wait([this](const asio::error_code& /*error*/) { handle_period(); });
}

void CotSender::send_burst(std::size_t event_index) {
  const std::size_t end_index = std::min(datagrams_.size(), event_index + burst_datagram_count);
  for (; event_index < end_index; ++event_index) {
    asio::error_code error;
    datagram_socket_.send_to(asio::buffer(datagrams_[event_index]),
                             {address_, destination_.address.port}, 0, error);
    report_result(error);
  }
  if (end_index == datagrams_.size()) {
    return;
  }
  // A whole view takes at most half of the period.
  const auto burst_count = static_cast<int>(datagrams_.size() / burst_datagram_count);
  pacing_timer_.expires_after(std::min<std::chrono::microseconds>(
      max_burst_interval, std::chrono::microseconds(period_) / (2 * burst_count)));
  pacing_timer_.async_wait([this, end_index](const asio::error_code& error) {
    if (!error) {
      send_burst(end_index);
    }
  });
}

// A peer that stopped reading still holds events, and would process them after those of a second
// connection. So the connection stays open for as long as the peer's host responds.
void CotSender::handle_stream_timeout() {
  if (is_tcp_peer_silent(stream_.native_handle(), period_ * max_busy_period_count)) {
    close_stream(asio::error::timed_out);
  } else if (!std::exchange(has_failed_, true)) {
    spdlog::warn("Cursor on Target to {} is blocked: the server reads too slowly; skipping views",
                 format_network_address(destination_.address));
  }
}

void CotSender::connect_stream() {
  stream_state_ = StreamState::busy;
  busy_period_count_ = 0;
  stream_.async_connect({address_, destination_.address.port},
                        [this](const asio::error_code& error) {
                          if (error) {
                            close_stream(error);
                            return;
                          }
                          discard_stream_input();
                          // Closing must discard queued events, or they would arrive after those of
                          // the next connection.
                          asio::error_code ignored_error;
                          stream_.set_option(asio::socket_base::linger(true, 0), ignored_error);
                          write_stream(encode_cot_ping(incident_, radio_.get_view()));
                        });
}

void CotSender::write_stream(std::string output) {
  stream_state_ = StreamState::busy;
  busy_period_count_ = 0;
  stream_output_ = std::move(output);
  asio::async_write(stream_, asio::buffer(stream_output_),
                    [this](const asio::error_code& error, std::size_t /*byte_count*/) {
                      if (error) {
                        close_stream(error);
                      } else if (stream_.is_open()) {
                        stream_state_ = StreamState::idle;
                        report_result(error);
                      }
                    });
}

// A TAK server forwards other clients' events, and would stall if they were not read.
void CotSender::discard_stream_input() {
  stream_.async_read_some(asio::buffer(stream_input_),
                          [this](const asio::error_code& error, std::size_t /*byte_count*/) {
                            if (error) {
                              close_stream(error);
                            } else {
                              discard_stream_input();
                            }
                          });
}

void CotSender::close_stream(const asio::error_code& error) {
  if (error == asio::error::operation_aborted) {
    return;
  }
  report_result(error);
  asio::error_code ignored_error;
  stream_.close(ignored_error);
  stream_state_ = StreamState::closed;
}

void CotSender::report_result(const asio::error_code& error) {
  if (error && !has_failed_) {
    spdlog::warn("Cursor on Target to {} failed: {}; retrying",
                 format_network_address(destination_.address), error.message());
  } else if (!error && has_failed_) {
    spdlog::info("Cursor on Target to {} resumed", format_network_address(destination_.address));
  }
  has_failed_ = static_cast<bool>(error);
}

}  // namespace ridgeline
