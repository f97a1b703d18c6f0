#include "daemon/cot_sender.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "daemon/detached_task.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// A client's socket buffer holds about a hundred events, so a view is sent in short bursts.
constexpr std::size_t burst_datagram_count = 16;
constexpr std::chrono::milliseconds max_burst_interval{10};
/// A connection that is busy for this many periods is reported or reset.
constexpr int max_busy_period_count = 3;
constexpr std::chrono::milliseconds lookup_poll_interval{20};
/// Allows for a new connection and its `first_view_delay`.
constexpr std::chrono::seconds last_view_timeout{3};
/// A server that has answered no ping after this much output gets a `CotProbe`.
constexpr std::size_t probe_output_bytes = 8192;
/// A server that has neither answered a ping nor closed a drained connection by then may never do
/// so.
constexpr std::chrono::seconds read_timeout{120};

/// An event outlasts the loss of its successor.
std::uint32_t get_validity_ms(std::chrono::milliseconds period) {
  return static_cast<std::uint32_t>(period.count() * 2 + 1000);
}

CotHistory load_history(const CotHistoryStore& store, const std::string& uid_prefix) {
  CotHistory history = store.load().value_or(CotHistory{uid_prefix});
  history.set_uid_prefix(uid_prefix);
  return history;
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

CotSender::CotSender(const CotOptions& options, const IncidentInfo& incident,
                     const IncidentKey& key, const std::filesystem::path& state_directory,
                     RadioService& radio)
    : destination_(options.destination),
      period_(options.period),
      radio_(radio),
      history_store_(state_directory, format_incident_id(incident)),
      encoder_(incident, get_validity_ms(period_),
               load_history(history_store_, format_uid_prefix(incident, key))),
      // A view without flags gives the raises of the history.
      written_flags_(
          encoder_.list_flags({.entries = std::vector<MapEntry>(incident.roster.size())})) {
  schedule_period({});
  thread_ = std::thread([this] { io_context_.run(); });
}

CotSender::~CotSender() {
  io_context_.stop();
  thread_.join();
  const ViewSnapshot view = radio_.get_view();
  // This is the first view if no period has begun.
  encoder_.observe_view(view);
  if (encoder_.list_flags(view) != written_flags_) {
    earliest_view_time_ = {};
    if (stream_ && (stream_->is_pong_pending() || stream_->is_draining())) {
      // There is no time to wait for a slow server, so the view takes a new connection.
      busy_period_count_ = max_busy_period_count;
    }
    schedule_period({});
    io_context_.restart();
    io_context_.run_for(last_view_timeout);
  }
  history_store_.flush(encoder_.get_history());
}

void CotSender::schedule_period(std::chrono::milliseconds delay) {
  period_timer_.expires_after(delay);
  period_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      handle_period();
    }
  });
}

void CotSender::handle_period() {
  if (datagram_socket_.is_open()) {
    send_datagrams();
  } else if (stream_ && !stream_->is_closed()) {
    send_to_stream();
  } else {
    encoder_.observe_view(radio_.get_view());
    resolve_destination();
    reopen_socket();
  }
  history_store_.save(encoder_.get_history());
  schedule_period(period_);
}

// Asio's own background lookup would be joined at the exit, for as long as the name server takes.
void CotSender::resolve_destination() {
  if (lookup_.valid()) {
    return;
  }
  lookup_ = start_detached_task([address = destination_.address] {
    asio::io_context io_context;
    // An exception would format its message with a static error category.
    LookupResult result;
    result.entries = asio::ip::tcp::resolver(io_context)
                         .resolve(address.host, std::to_string(address.port),
                                  asio::ip::resolver_base::numeric_service, result.error);
    return result;
  });
  wait_for_addresses();
}

void CotSender::wait_for_addresses() {
  lookup_timer_.expires_after(lookup_poll_interval);
  lookup_timer_.async_wait([this](const asio::error_code& /*error*/) {
    if (!wait_for_result(lookup_)) {
      wait_for_addresses();
      return;
    }
    if (const LookupResult result = lookup_.get(); result.error) {
      report_result(result.error);
    } else {
      addresses_.assign(result.entries.begin(), result.entries.end());
    }
    if (attempt_count_ == 0) {
      open_socket();
      history_store_.save(encoder_.get_history());
    }
  });
}

void CotSender::open_socket() {
  if (addresses_.empty()) {
    return;
  }
  std::vector<asio::ip::tcp::endpoint> addresses = addresses_;
  const auto first_index = static_cast<std::ptrdiff_t>(attempt_count_++ % addresses.size());
  std::rotate(addresses.begin(), addresses.begin() + first_index, addresses.end());
  if (destination_.is_tcp) {
    open_stream(addresses);
    return;
  }
  // Only a connected socket reports that nothing receives at this address.
  asio::error_code error;
  if (datagram_socket_.connect({addresses[0].address(), addresses[0].port()}, error)) {
    report_result(error);
    datagram_socket_.close(error);
  } else {
    send_datagrams();
  }
}

void CotSender::open_stream(const std::vector<asio::ip::tcp::endpoint>& addresses) {
  busy_period_count_ = 0;
  stream_ = std::make_shared<CotStream>(
      io_context_, CotStream::Handlers{std::bind_front(&CotSender::report_result, this),
                                       std::bind_front(&CotSender::handle_connection, this),
                                       std::bind_front(&CotSender::handle_drain, this)});
  stream_->connect_socket(addresses, encoder_.encode_ping(radio_.get_view()));
}

void CotSender::send_datagrams() {
  pacing_timer_.cancel();
  const ViewSnapshot view = radio_.get_view();
  written_flags_ = encoder_.list_flags(view);
  datagrams_ = encoder_.encode_view(view);
  send_burst(0);
}

void CotSender::send_burst(std::size_t event_index) {
  const std::size_t end_index = std::min(datagrams_.size(), event_index + burst_datagram_count);
  for (; event_index < end_index; ++event_index) {
    asio::error_code error;
    datagram_socket_.send(asio::buffer(datagrams_[event_index]), 0, error);
    // A refusal is normal while no client runs.
    if (error != asio::error::connection_refused) {
      report_result(error);
    }
    if (error) {
      datagram_socket_.close(error);
      return;
    }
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

void CotSender::send_to_stream() {
  const ViewSnapshot view = radio_.get_view();
  encoder_.observe_view(view);
  const bool have_flags_changed = encoder_.list_flags(view) != written_flags_;
  // Views must accumulate neither in the kernel's send queue nor in the server's receive buffer.
  if (stream_->is_output_acknowledged() && !stream_->is_pong_pending() && !stream_->is_draining()) {
    if (!stream_->can_drain() || !stream_->detect_backlog()) {
      write_view(view);
      return;
    }
    stream_->drain_output();
    return;
  }
  if (++busy_period_count_ < max_busy_period_count) {
    return;
  }
  const bool has_read_timed_out =
      stream_->is_output_acknowledged() && period_ * busy_period_count_ >= read_timeout;
  // A peer that stopped reading still holds events, and may process them after those of a second
  // connection. Only a changed emergency flag outweighs that.
  if (stream_->is_peer_silent(period_ * max_busy_period_count) || have_flags_changed ||
      has_read_timed_out ||
      (has_unconfirmed_flags_ &&
       busy_period_count_ >= max_busy_period_count * (1 + replacement_count_))) {
    ++replacement_count_;
    if (stream_->is_draining()) {
      // A server that takes this long for one view probably ignores the end of its input.
      is_server_slow_ = !(is_server_slow_ && has_read_timed_out);
    }
    stream_->close_socket(asio::error::timed_out);
    reopen_socket();
  } else if (stream_->is_pong_pending() && stream_->is_output_acknowledged() &&
             busy_period_count_ % max_busy_period_count == 0) {
    // The server may have dropped the ping or its pong.
    stream_->write_events({}, encoder_.encode_ping(view));
  }
  if (!std::exchange(has_failed_, true)) {
    spdlog::warn("Cursor on Target to {} is blocked: the server reads too slowly; skipping views",
                 format_network_address(destination_.address));
  }
}

void CotSender::write_view(const ViewSnapshot& view) {
  const bool have_flags_changed = encoder_.list_flags(view) != written_flags_;
  busy_period_count_ = 0;
  written_flags_ = encoder_.list_flags(view);
  has_unconfirmed_flags_ =
      have_flags_changed || (has_unconfirmed_flags_ && !stream_->is_output_read());
  replacement_count_ = have_flags_changed ? 0 : replacement_count_;
  const std::size_t acknowledged_bytes = stream_->get_written_bytes();
  stream_->write_events(encoder_.encode_view(view), encoder_.encode_ping(view));
  if (!stream_->can_drain()) {
    return;
  }
  // Without pongs, only the server's close shows that it has read a view.
  const auto now = std::chrono::steady_clock::now();
  collect_probe_result(now);
  if (is_server_slow_ || (drain_policy_.is_drain_safe() && stream_->is_receipt_due())) {
    stream_->drain_output();
  } else if (!probe_ && drain_policy_.is_probe_due(now) &&
             acknowledged_bytes >= probe_output_bytes) {
    drain_policy_.record_probe_start(now);
    is_stream_probed_ = true;
    // FreeTAKServer keeps one connection per uid.
    probe_.emplace(io_context_, stream_->get_endpoint(), encoder_.encode_ping(view, "-probe"));
  }
}

void CotSender::collect_probe_result(CotDrainPolicy::TimePoint now) {
  if (probe_ && probe_->has_succeeded()) {
    drain_policy_.record_prompt_close();
    probe_.reset();
  } else if (probe_ && probe_->is_refused()) {
    // After a prompt drain, the result is obsolete.
    if (std::exchange(is_stream_probed_, false)) {
      drain_policy_.record_probe_failure(now);
    }
    probe_.reset();
  }
}

void CotSender::reopen_socket() {
  // The server may limit its connections, or keep only the newest.
  if (std::exchange(is_stream_probed_, false)) {
    drain_policy_.record_probe_failure(std::chrono::steady_clock::now());
  }
  drain_policy_.record_stream_failure(std::exchange(is_stream_after_drain_, false) &&
                                      stream_->get_written_bytes() == 0);
  probe_.reset();
  earliest_view_time_ = {};
  open_socket();
}

void CotSender::handle_connection() {
  const auto remaining_time = std::chrono::ceil<std::chrono::milliseconds>(
      earliest_view_time_ - std::chrono::steady_clock::now());
  schedule_period(std::max(std::min(period_, CotStream::first_view_delay), remaining_time));
}

void CotSender::handle_drain() {
  if (stream_->has_drained_promptly()) {
    drain_policy_.record_prompt_close();
    is_stream_probed_ = false;
  }
  if (busy_period_count_ == 0) {
    earliest_view_time_ = period_timer_.expiry();
  }
  is_server_slow_ = busy_period_count_ > 0;
  has_unconfirmed_flags_ = false;
  is_stream_after_drain_ = true;
  open_stream({stream_->get_endpoint()});
}

void CotSender::report_result(const asio::error_code& error) {
  if (!error && busy_period_count_ >= max_busy_period_count) {
    return;
  }
  if (error && !has_failed_) {
    spdlog::warn("Cursor on Target to {} failed: {}; retrying",
                 format_network_address(destination_.address), error.message());
  } else if (!error && has_failed_) {
    spdlog::info("Cursor on Target to {} resumed", format_network_address(destination_.address));
  }
  has_failed_ = static_cast<bool>(error);
}

}  // namespace ridgeline
