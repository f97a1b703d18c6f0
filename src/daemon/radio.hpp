#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "baselines/registry.hpp"
#include "daemon/cot_sender.hpp"
#include "daemon/gpsd_conversion.hpp"
#include "daemon/http_server.hpp"
#include "daemon/incident_info.hpp"
#include "daemon/network_address.hpp"
#include "daemon/roster_reloader.hpp"
#include "daemon/state_store.hpp"
#include "history/file_writer.hpp"
#include "scenario/zone.hpp"

namespace ridgeline {

struct GpsdOptions {
  NetworkAddress address;
  GnssTimeSource time_source = GnssTimeSource::pps;
  /// Empty selects the receiver automatically; see `GpsdDevices`.
  std::string device_path;
  double accuracy_m = default_receiver_accuracy_m;
};

struct RadioConfiguration {
  Provisioning provisioning;
  Protocol protocol{default_protocol_name};
  IncidentInfo incident;
  /// If set, its results go to `incident.roster_feed`.
  RosterReloader::Poll poll_roster;
  /// Those of the scenario.
  std::vector<Zone> zones;
  std::filesystem::path state_directory;
  /// Applies if `incident.has_history`.
  history::StorageOptions history;
  std::optional<KeyChange> key_change;
  /// Set together with `provisioning.command_post_index`.
  std::optional<CommandSecret> command_secret;
  /// See `NodeHost::Options`.
  RadioKind kind = RadioKind::unspecified;
  NetworkAddress medium;
  HttpOptions http;
  /// Without it, GNSS samples come from the medium.
  std::optional<GpsdOptions> gpsd;
  /// Off by default because Cursor on Target is unencrypted. Turn it on to feed TAK clients on a
  /// trusted network; see journal/cursor-on-target.md.
  std::optional<CotOptions> cot;
};

/// Runs a radio until SIGINT or SIGTERM. Throws `InputError` if it cannot start.
void run_radio(const RadioConfiguration& configuration);

}  // namespace ridgeline
