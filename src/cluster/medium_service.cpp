#include "cluster/medium_service.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <asio.hpp>
#include <chrono>
#include <csignal>

#include "cluster/peer_link.hpp"
#include "cluster/radio_sender.hpp"
#include "cluster/real_time_channel.hpp"
#include "daemon/thread_priority.hpp"
#include "link/datagram.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

using asio::ip::udp;

constexpr int socket_buffer_bytes = 4 << 20;
/// Keeps a flood of datagrams from delaying the channel's events without limit.
constexpr int max_datagrams_per_wakeup = 4096;
/// Time for the radio processes to start before scenario time 0.
constexpr std::int64_t boot_delay_s = 3;
/// Time for the other hosts to verify the timebase.
constexpr std::int64_t join_delay_s = 4;

std::int64_t get_unix_time_us() {
  return std::chrono::duration_cast<std::chrono::microseconds>(
             std::chrono::system_clock::now().time_since_epoch())
      .count();
}

void bind_socket(udp::socket& socket, const udp::endpoint& endpoint) {
  socket.open(endpoint.protocol());
  socket.non_blocking(true);
  socket.set_option(udp::socket::receive_buffer_size(socket_buffer_bytes));
  socket.set_option(udp::socket::send_buffer_size(socket_buffer_bytes));
  std::error_code error;
  if (socket.bind(endpoint, error); error) {
    throw InputError(fmt::format("cannot listen on UDP {}:{}: {}", endpoint.address().to_string(),
                                 endpoint.port(), error.message()));
  }
}

void send_datagram(udp::socket& socket, const std::vector<std::uint8_t>& datagram,
                   const udp::endpoint& destination) {
  // A failure means that the destination is down or cut off, which the heartbeats report.
  std::error_code ignored_error;
  socket.send_to(asio::buffer(datagram), destination, 0, ignored_error);
}

class MediumService final : public MediumIo {
 public:
  MediumService(const Scenario& scenario, const Deployment& deployment,
                const MediumSettings& settings, const RecordSink& sink)
      : scenario_(scenario),
        deployment_(deployment),
        settings_(settings),
        sink_(sink),
        radio_codec_(deployment.key),
        peer_codec_(deployment.key, deployment.get_label("peer link")),
        time_sync_(deployment.host_index, deployment.get_host_count(), scenario.gnss.drift_ppm),
        peer_link_(deployment.get_host_count()),
        radio_endpoints_(scenario.get_radio_count()),
        carrier_endpoints_(scenario.get_radio_count()) {
    bind_socket(radio_socket_, {asio::ip::address_v4::loopback(), settings.radio_port});
    for (const NetworkAddress& address : deployment.hosts) {
      peer_endpoints_.emplace_back(resolve_host(address), address.port);
    }
    if (!peer_endpoints_.empty()) {
      bind_socket(peer_socket_, peer_endpoints_[deployment.host_index]);
      wait_for_datagram(peer_socket_);
    }
    wait_for_datagram(radio_socket_);
    if (!settings.checkpoints.empty()) {
      time_sync_.set_resumable_run(settings.incident_start_unix_s.value_or(0));
    }
  }

  MediumCounters run() {
    asio::signal_set signals(context_, SIGINT, SIGTERM);
    signals.async_wait([this](std::error_code, int) { context_.stop(); });
    process_events();
    context_.run();
    take_counters();
    return total_counters_;
  }

  HostTimeUs read_clock() override { return get_host_time_us(); }
  const Timebase& get_timebase() override { return *time_sync_.get_timebase(); }

  void send_to_radio(RadioId radio, LinkMessage message) override {
    if (std::holds_alternative<CarrierReply>(message)) {
      // The radio waits for it, on a socket of its own.
      send_datagram(radio_socket_, radio_codec_.encode(std::move(message)),
                    carrier_endpoints_[radio]);
    } else {
      radio_sender_.add_message(radio_endpoints_[radio], std::move(message));
    }
  }

  void end_delivery(HostTimeUs end_us) override { radio_sender_.add_delivery_end(end_us); }
  void send_to_peers(const PeerPayload& payload) override { peer_link_.add_payload(payload); }

  void emit_record(Record record) override {
    if (auto* second = std::get_if<HostSecond>(&record)) {
      for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
        second->peer_states.push_back(get_peer_state(index));
      }
      second->largest_clock_difference_us = time_sync_.get_largest_difference_us(read_clock());
      update_checkpoints(checkpoints_, *second);
      second->counters = take_counters();
    } else if (const auto* selection = std::get_if<FaultSelection>(&record)) {
      fault_selections_[selection->fault_index].insert(selection->radio_ids.begin(),
                                                       selection->radio_ids.end());
    }
    sink_(std::move(record));
  }

 private:
  /// Returns the counts since the last call, and adds them to the total.
  MediumCounters take_counters() {
    counters_.delivery_latency = radio_sender_.take_delivery_latency();
    total_counters_.add_counters(counters_);
    return std::exchange(counters_, {});
  }

  PeerState get_peer_state(HostIndex index) {
    return index == deployment_.host_index ? PeerState::agreeing
                                           : time_sync_.get_peer_state(index, read_clock());
  }

  Timebase get_wall_clock_timebase(std::int64_t start_unix_s) {
    return {start_unix_s,
            read_clock() + start_unix_s * microseconds_per_second - get_unix_time_us()};
  }

  [[nodiscard]] HostTimeUs get_end_time(const Timebase& timebase) const {
    return timebase.origin_us + (scenario_.duration_s + 1) * microseconds_per_second;
  }

  void send_to_peer(HostIndex index, PeerContent content) {
    if (index != deployment_.host_index) {
      const std::int64_t run_id = channel_ ? get_timebase().incident_start_unix_s : 0;
      send_datagram(peer_socket_,
                    peer_codec_.encode<PeerMessage>(
                        {deployment_.host_index, index, run_id, std::move(content)}),
                    peer_endpoints_[index]);
    }
  }

  void wait_for_datagram(udp::socket& socket) {
    socket.async_wait(udp::socket::wait_read, [this, &socket](std::error_code) {
      wait_for_datagram(socket);
      process_events();
    });
  }

  /// Returns the host time up to which all running hosts have forwarded their frames.
  HostTimeUs get_safe_time(HostTimeUs now_us) {
    const HostTimeUs origin_us = get_origin_us();
    HostTimeUs safe_us = now_us;
    for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
      if (index != deployment_.host_index && get_peer_state(index) == PeerState::agreeing) {
        safe_us =
            std::min(safe_us, origin_us + peer_link_.get_safe_time_us(index, now_us - origin_us));
      }
    }
    return safe_us;
  }

  void flush_peer_link(TrueTimeUs time_us) {
    for (const PeerBatch& batch : peer_link_.take_batches(time_us)) {
      for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
        send_to_peer(index, batch);
      }
    }
    if (deployment_.get_host_count() > 1) {
      channel_->set_horizon(time_us);
    }
  }

  /// Returns the host time of the next call, unless a datagram arrives first.
  HostTimeUs advance_channel(HostTimeUs now_us) {
    const HostTimeUs origin_us = get_origin_us();
    if (channel_->get_next_event_time() <= now_us) {
      peer_link_.request_horizon();
    }
    // A radio waits only briefly for the reply to a carrier query, so that cannot wait for a peer.
    channel_->advance_to(
        std::clamp(channel_->get_last_query_time(), get_safe_time(now_us), now_us));
    if (peer_link_.get_flush_time_us() <= now_us - origin_us || channel_->has_ended()) {
      flush_peer_link(now_us - origin_us);
    }
    const HostTimeUs event_us = channel_->get_next_event_time();
    return std::min(event_us > now_us ? event_us : now_us + min_flush_interval_us,
                    origin_us + peer_link_.get_flush_time_us());
  }

  void process_events() {
    // Read first: every frame that was submitted by `now_us` is then queued before it is due.
    const HostTimeUs now_us = read_clock();
    receive_messages<LinkMessage>(radio_socket_, radio_codec_);
    receive_messages<PeerMessage>(peer_socket_, peer_codec_);
    if (now_us >= next_heartbeat_us_) {
      next_heartbeat_us_ = now_us + heartbeat_period_us;
      update_timebase(now_us);
      peer_link_.request_horizon();
    }
    HostTimeUs next_time_us = next_heartbeat_us_;
    if (channel_) {
      next_time_us = std::min(next_time_us, advance_channel(now_us));
    }
    radio_sender_.flush_messages();
    if (channel_ ? channel_->has_ended() : end_time_us_ && now_us > *end_time_us_) {
      sink_(RunEnd{});
      context_.stop();
      return;
    }
    timer_.expires_after(std::chrono::microseconds(next_time_us - read_clock()));
    timer_.async_wait([this](std::error_code error) {
      if (!error) {
        process_events();
      }
    });
  }

  template <typename Message>
  void receive_messages(udp::socket& socket, const DatagramCodec& codec) {
    std::array<std::uint8_t, max_datagram_bytes + 1> buffer{};
    for (int count = 0; count < max_datagrams_per_wakeup && socket.is_open(); ++count) {
      udp::endpoint source;
      std::error_code error;
      const std::size_t size = socket.receive_from(asio::buffer(buffer), source, 0, error);
      if (error) {
        return;
      }
      if (std::optional<Message> message = codec.decode<Message>(std::span(buffer).first(size))) {
        handle_message(std::move(*message), source);
      } else {
        counters_.count_drop(TransportDrop::foreign_datagram);
        if (!std::exchange(has_logged_foreign_datagram_, true)) {
          spdlog::warn(
              "refused a datagram from {}:{}, whose sender has another key, version or deployment; "
              "further ones are only counted",
              source.address().to_string(), source.port());
        }
      }
    }
  }

  void handle_message(LinkMessage message, const udp::endpoint& source) {
    if (!channel_) {
      return;
    }
    if (const auto* status = std::get_if<RadioStatus>(&message)) {
      if (const std::optional<MediumStatus> reply = channel_->handle_radio_status(*status)) {
        radio_endpoints_[status->radio_id] = source;
        send_to_radio(status->radio_id, *reply);
      }
    } else if (auto* request = std::get_if<TransmitRequest>(&message)) {
      channel_->handle_local_frame(std::move(*request));
    } else if (auto* conditional = std::get_if<ConditionalRequest>(&message)) {
      channel_->handle_local_conditional_frame(std::move(*conditional));
    } else if (const auto* entry = std::get_if<ReportLogEntry>(&message)) {
      channel_->handle_local_report(*entry);
    } else if (const auto* emergency = std::get_if<EmergencyLogEntry>(&message)) {
      channel_->handle_local_emergency(*emergency);
    } else if (const auto* query = std::get_if<CarrierQuery>(&message)) {
      if (channel_->handle_carrier_query(*query)) {
        carrier_endpoints_[query->radio_id] = source;
      }
    } else {
      counters_.count_drop(TransportDrop::invalid_datagram);
    }
  }

  void handle_message(PeerMessage message, const udp::endpoint& /*source*/) {
    const HostIndex sender = message.sender_index;
    if (message.receiver_index != deployment_.host_index || sender == deployment_.host_index ||
        sender >= deployment_.get_host_count()) {
      counters_.count_drop(TransportDrop::invalid_datagram);
      return;
    }
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message.content)) {
      time_sync_.handle_heartbeat(sender, *heartbeat, read_clock());
      return;
    }
    const bool is_same_run = channel_ && message.run_id == get_timebase().incident_start_unix_s;
    const bool is_synchronized = is_same_run && get_peer_state(sender) == PeerState::agreeing;
    auto& batch = std::get<PeerBatch>(message.content);
    for (PeerPayload& payload : batch.payloads) {
      handle_payload(std::move(payload), is_same_run, is_synchronized);
    }
    if (is_synchronized) {
      peer_link_.handle_horizon(sender, batch.horizon_us);
    }
  }

  void handle_payload(PeerPayload payload, bool is_same_run, bool is_synchronized) {
    if (const auto* entry = std::get_if<ReportLogEntry>(&payload)) {
      if (is_same_run) {
        sink_(*entry);
      }
    } else if (const auto* emergency = std::get_if<EmergencyLogEntry>(&payload)) {
      if (is_same_run) {
        sink_(*emergency);
      }
    } else if (!is_synchronized) {
      counters_.count_drop(TransportDrop::unsynchronized_peer);
    } else if (auto* request = std::get_if<TransmitRequest>(&payload)) {
      channel_->handle_peer_frame(std::move(*request));
    } else if (auto* conditional = std::get_if<ConditionalRequest>(&payload)) {
      channel_->handle_peer_conditional_frame(std::move(*conditional));
    } else {
      channel_->handle_peer_confirmation(std::get<TransmitConfirmation>(payload));
    }
  }

  void update_timebase(HostTimeUs now_us) {
    if (time_sync_.should_start_run(now_us) || time_sync_.should_resume_run(now_us)) {
      const std::int64_t delay_s = boot_delay_s + (deployment_.hosts.empty() ? 0 : join_delay_s);
      time_sync_.start_run(get_wall_clock_timebase(settings_.incident_start_unix_s.value_or(
          get_unix_time_us() / microseconds_per_second + delay_s)));
    }
    time_sync_.update_timebase(now_us);
    if (time_sync_.get_timebase() && !channel_) {
      join_run(now_us);
    } else if (!time_sync_.get_timebase() && channel_) {
      spdlog::error("this host's clock differs from the other hosts' by more than {} ms",
                    clock_tolerance_us / 1000);
      channel_.reset();
      peer_link_ = PeerLink(deployment_.get_host_count());
      sink_(ClockDisagreement{});
    } else if (!end_time_us_ && to_seconds(now_us - start_time_us_) > settings_.join_timeout_s) {
      throw InputError(describe_join_failure());
    }
    for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
      send_to_peer(index, time_sync_.make_heartbeat(index, read_clock()));
    }
  }

  void join_run(HostTimeUs now_us) {
    const Timebase& timebase = get_timebase();
    const std::uint16_t radio_port = radio_socket_.local_endpoint().port();
    end_time_us_ = get_end_time(timebase);
    spdlog::info("radios connect with --medium 127.0.0.1:{} --incident-start {}", radio_port,
                 timebase.incident_start_unix_s);
    sink_(HostJoin{now_us - timebase.origin_us, deployment_.digest, deployment_.host_index,
                   timebase, radio_port});
    channel_.emplace(scenario_, deployment_, to_microseconds(settings_.transmit_lead_ms / 1000),
                     *this, counters_, checkpoints_, fault_selections_);
  }

  std::string describe_join_failure() {
    std::vector<std::string> silent_hosts;
    for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
      if (get_peer_state(index) == PeerState::unreachable) {
        silent_hosts.push_back(format_network_address(deployment_.hosts[index]));
      }
    }
    return fmt::format(
        "no common timebase after {} s. Hosts that did not answer: [{}]. {} datagrams were refused "
        "because of another key, release, scenario, protocol, transmit lead or host count",
        settings_.join_timeout_s, fmt::join(silent_hosts, ", "),
        counters_.get_drop_count(TransportDrop::foreign_datagram));
  }

  const Scenario& scenario_;
  const Deployment& deployment_;
  const MediumSettings& settings_;
  const RecordSink& sink_;
  DatagramCodec radio_codec_;
  DatagramCodec peer_codec_;
  TimeSync time_sync_;
  asio::io_context context_{1};
  udp::socket radio_socket_{context_};
  udp::socket peer_socket_{context_};
  asio::steady_timer timer_{context_};
  RadioSender radio_sender_{radio_socket_, radio_codec_};
  PeerLink peer_link_;
  std::vector<udp::endpoint> radio_endpoints_;
  std::vector<udp::endpoint> carrier_endpoints_;
  std::vector<udp::endpoint> peer_endpoints_;
  /// Counts since the last `HostSecond`, and before it.
  MediumCounters counters_;
  MediumCounters total_counters_;
  RadioCheckpoints checkpoints_ = settings_.checkpoints;
  FaultSelections fault_selections_ = settings_.fault_selections;
  /// Exists exactly while the host has a timebase.
  std::optional<RealTimeChannel> channel_;
  HostTimeUs start_time_us_ = get_host_time_us();
  HostTimeUs next_heartbeat_us_ = 0;
  /// When the scenario ends, once that is known. A host without a timebase stops then.
  std::optional<HostTimeUs> end_time_us_;
  bool has_logged_foreign_datagram_ = false;
};

}  // namespace

MediumCounters run_medium(const Scenario& scenario, const Deployment& deployment,
                          const MediumSettings& settings, const RecordSink& sink) {
  raise_thread_priority(medium_nice_value);
  return MediumService(scenario, deployment, settings, sink).run();
}

}  // namespace ridgeline
