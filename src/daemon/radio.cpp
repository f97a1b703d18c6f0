#include "daemon/radio.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <cstdlib>
#include <functional>

#include "daemon/background_writer.hpp"
#include "daemon/detached_task.hpp"
#include "daemon/gpsd_client.hpp"
#include "daemon/history_endpoints.hpp"
#include "daemon/node_host.hpp"
#include "daemon/radio_lock.hpp"
#include "daemon/state_store.hpp"
#include "daemon/thread_priority.hpp"
#include "daemon/zone_endpoints.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// A disk that hangs delays the start and the exit by at most this.
constexpr std::chrono::seconds max_sync_wait(2);
/// If reading the state takes longer, the radio exchanges flags meanwhile.
constexpr std::chrono::seconds max_read_wait(5);
constexpr std::chrono::milliseconds read_poll_interval(100);

/// Returns the provisioning with GNSS limits no tighter than the GNSS source supports.
Provisioning get_checked_provisioning(const RadioConfiguration& configuration) {
  Provisioning provisioning = configuration.provisioning;
  if (configuration.gpsd) {
    const std::string_view protocol_name = configuration.protocol.get_name();
    if (configuration.gpsd->time_source == GnssTimeSource::arrival &&
        get_protocol_spec(protocol_name).create_node == &create_node) {
      throw InputError(fmt::format(
          "--gpsd-time arrival is too coarse for the time slots of protocol {}; use pps or host",
          protocol_name));
    }
    provisioning.gnss = widen_gnss_limits(provisioning.gnss, configuration.gpsd->time_source);
    spdlog::info("using gnss.latency_ms={} and gnss.time_error_us={}, which all radios must share",
                 provisioning.gnss.latency_ms, provisioning.gnss.time_error_us);
  }
  configuration.protocol.check_provisioning(provisioning);
  return provisioning;
}

std::optional<GpsdClient> start_gpsd_client(const RadioConfiguration& configuration,
                                            const Provisioning& provisioning, NodeHost& host) {
  if (!configuration.gpsd) {
    return std::nullopt;
  }
  return std::make_optional<GpsdClient>(
      configuration.gpsd->address, configuration.gpsd->device_path,
      GpsdConversionSettings{configuration.gpsd->time_source, configuration.kind,
                             configuration.incident.origin, provisioning.gnss, provisioning.motion,
                             configuration.gpsd->accuracy_m},
      GpsdClient::Handlers{std::bind_front(&NodeHost::post_gnss_sample, &host),
                           std::bind_front(&NodeHost::set_gnss_error, &host),
                           std::bind_front(&NodeHost::get_sample_kind, &host)});
}

/// Begins the shutdown of `host` at the first signal, and shortens it at the second.
void stop_on_signals(asio::signal_set& signals, NodeHost& host, bool& has_signal) {
  signals.async_wait([&](const asio::error_code& /*error*/, int signal_number) {
    spdlog::info("stopping on {}", signal_number == SIGINT ? "SIGINT" : "SIGTERM");
    has_signal = true;
    host.begin_shutdown();
    signals.async_wait(
        [&](const asio::error_code& /*error*/, int /*signal_number*/) { host.begin_shutdown(); });
  });
}

void announce_address(BackgroundWriter& standard_output, const HttpServer& server) {
  standard_output.write_line(
      fmt::format("listening on http://{}\n", format_network_address(server.get_address())));
}

struct LoadedState {
  std::unique_ptr<StateStore> store;
  /// The address that the radio has announced while it waited for `store`, and its input in that
  /// time.
  std::optional<NetworkAddress> http_address = std::nullopt;
  NodeHost::FlagHistory flag_history{};
};

/// Reads the state. While that takes too long, it runs a node without storage, which gets no GNSS
/// samples: only the state tells which times the radio has used, and which fixes it has shown.
/// A signal in that time ends the process.
LoadedState load_state(const RadioConfiguration& configuration, const Provisioning& provisioning,
                       BackgroundWriter& standard_output) {
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  auto store = start_detached_task([configuration, provisioning] {
    return std::make_unique<StateStore>(
        configuration.state_directory, provisioning, configuration.protocol.get_name(),
        configuration.protocol.list_stored_parameters(provisioning), configuration.key_change,
        configuration.protocol.get_settings());
  });
  if (wait_for_result(store, max_read_wait)) {
    return {store.get()};
  }
  const std::string cause =
      fmt::format("the radio exchanges only emergency flags until it has read {}",
                  configuration.state_directory.string());
  spdlog::error("{}", cause);
  StateStore empty_store(provisioning);
  NodeHost host(io_context, {provisioning, configuration.medium, false, true, configuration.kind},
                empty_store, std::bind_front(&Protocol::create_node, &configuration.protocol));
  host.set_gnss_error(cause, false);
  const HttpServer server(configuration.http, configuration.incident, host);
  host.start(server.get_address().port);
  bool has_signal = false;
  stop_on_signals(signals, host, has_signal);
  announce_address(standard_output, server);
  while (!has_signal && !wait_for_result(store)) {
    io_context.run_for(read_poll_interval);
  }
  if (!has_signal) {
    // The next node repeats the request, so this one need not wait for its echo.
    host.begin_shutdown();
    host.begin_shutdown();
  }
  io_context.run();
  if (has_signal) {
    std::_Exit(EXIT_SUCCESS);
  }
  spdlog::info("the state has been read");
  return {store.get(), server.get_address(), host.get_flag_history()};
}

}  // namespace

void run_radio(const RadioConfiguration& configuration) {
  const BackgroundLogger logger(fmt::format("radio {}", configuration.provisioning.radio_id));
  BackgroundWriter standard_output(STDOUT_FILENO);
  // A file size limit must fail a sync, as a full disk does, and not end the process.
  std::signal(SIGXFSZ, SIG_IGN);
  // Otherwise each thread keeps the memory of its largest output.
  mallopt(M_ARENA_MAX, 1);
  const Provisioning provisioning = get_checked_provisioning(configuration);

  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGINT, SIGTERM);

  const FileDescriptor radio_id_lock = lock_radio_id(provisioning, configuration.medium);
  const LoadedState state = load_state(configuration, provisioning, standard_output);
  StateStore& store = *state.store;
  NodeHost host(
      io_context,
      {provisioning, configuration.medium, !configuration.gpsd, false, configuration.kind,
       configuration.incident.roster.at(provisioning.radio_id).surveyed_position.has_value()},
      store, std::bind_front(&Protocol::create_node, &configuration.protocol));
  host.replay_flag_history(state.flag_history);
  // On a working disk, the first view already includes the result of the boot's sync.
  host.wait_for_sync(max_sync_wait);
  io_context.poll();
  ZoneMonitor zone_monitor(
      std::make_shared<ZoneStore>(configuration.state_directory / "zones",
                                  configuration.incident.origin, configuration.zones),
      configuration.incident, host);
  const ZoneEndpoints zones(zone_monitor);
  const OrderEndpoints orders(host, std::bind_front(&NodeHost::call_node, &host), zone_monitor,
                              configuration.command_secret);
  std::optional<HistoryMonitor> history_monitor;
  std::optional<HistoryEndpoints> history;
  if (configuration.incident.has_history) {
    history.emplace(
        history_monitor.emplace(configuration.history, configuration.incident, zone_monitor));
  }
  const HttpServer server(
      {state.http_address.value_or(configuration.http.address), configuration.http.host_names},
      configuration.incident, host, &zones, &orders, history ? &*history : nullptr);
  const std::optional<GpsdClient> gpsd = start_gpsd_client(configuration, provisioning, host);
  std::optional<CotSender> cot_sender;
  if (configuration.cot) {
    cot_sender.emplace(*configuration.cot, configuration.incident, provisioning.key,
                       configuration.state_directory, host);
  }
  RosterReloader roster_reloader(io_context, configuration, host);
  host.start(server.get_address().port);
  bool has_signal = false;
  stop_on_signals(signals, host, has_signal);
  if (!state.http_address) {
    announce_address(standard_output, server);
  }
  // The threads for clients, zones and storage have started, and keep their priority.
  raise_thread_priority(node_nice_value);
  io_context.run();
  cot_sender.reset();
  if (history_monitor) {
    history_monitor->stop_recording();
  }
  if (!host.wait_for_sync(max_sync_wait)) {
    std::_Exit(EXIT_SUCCESS);
  }
  // The TAK sender has just written to the state directory.
  store.update_marker_time();
}

}  // namespace ridgeline
