#include "cluster/deployment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iterator>

#include "cluster/record_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/random.hpp"

namespace ridgeline {
namespace {

/// Covers the scenario file's text, the overrides and each radio's position once a minute.
std::uint64_t compute_digest(const Scenario& scenario, const std::vector<std::string>& overrides,
                             std::size_t host_count) {
  std::uint64_t digest = host_count;
  const auto add_value = [&digest](auto value) {
    digest = mix_bits(digest + static_cast<std::uint64_t>(value) + 1);
  };
  std::ifstream file(scenario.path);
  std::for_each(std::istream_iterator<unsigned char>(file), {}, add_value);
  for (const std::string& assignment : overrides) {
    std::for_each(assignment.begin(), assignment.end(), add_value);
  }
  for (std::size_t radio = 0; radio < scenario.get_radio_count(); ++radio) {
    for (IncidentTimeS time_s = 0; time_s <= scenario.duration_s; time_s += 60) {
      const Vector2 position_m = scenario.get_track_state(radio, time_s).position_m;
      add_value(std::llround(position_m.east));
      add_value(std::llround(position_m.north));
    }
  }
  return digest;
}

/// Values are rounded, because the last bits of generated ones can depend on the C library.
std::uint64_t compute_data_digest(const Scenario& scenario) {
  std::uint64_t digest = 0;
  const auto add_value = [&digest](double value) {
    digest = mix_bits(digest + static_cast<std::uint64_t>(std::llround(value)) + 1);
  };
  for (const Track& track : *scenario.tracks) {
    for (std::size_t index = 0; index < track.get_row_count(); ++index) {
      const TrackRow row = track.get_row(index);
      add_value(row.time_s);
      add_value(row.position_m.east);
      add_value(row.position_m.north);
      add_value(row.is_aboard ? 1 : 0);
    }
  }
  if (scenario.terrain.grid) {
    std::ranges::for_each(scenario.terrain.grid->elevations_m, add_value);
    add_value(scenario.terrain.grid->southwest_m.east);
    add_value(scenario.terrain.grid->southwest_m.north);
  }
  return digest;
}

}  // namespace

std::vector<RadioId> Deployment::list_radios(HostIndex host, std::size_t radio_count) const {
  std::vector<RadioId> radios;
  for (std::size_t radio = host; radio < radio_count; radio += get_host_count()) {
    radios.push_back(static_cast<RadioId>(radio));
  }
  return radios;
}

std::string Deployment::get_label(std::string_view purpose) const {
  return fmt::format("ridgeline {} version {} {:016x} {:016x} {} {}", purpose, record_version,
                     digest, data_digest, protocol_name, transmit_lead_ms);
}

Deployment make_deployment(const Scenario& scenario, const std::vector<std::string>& overrides,
                           const std::vector<std::string>& host_list, std::size_t host_index) {
  if (host_list.size() > max_host_count) {
    throw InputError(
        fmt::format("--hosts: {} hosts exceed the limit of {}", host_list.size(), max_host_count));
  }
  if (!scenario.key_changes.empty() ||
      std::ranges::any_of(scenario.faults, &Fault::changes_battery)) {
    throw InputError(fmt::format("{}: only the simulator applies [[key_change]] and battery_change",
                                 scenario.path.string()));
  }
  Deployment deployment;
  for (const std::string& entry : host_list) {
    if (std::count(host_list.begin(), host_list.end(), entry) > 1) {
      throw InputError(fmt::format("--hosts: '{}' is listed more than once", entry));
    }
    deployment.hosts.push_back(parse_network_address(entry));
    if (deployment.hosts.back().port == 0) {
      throw InputError(fmt::format("--hosts: '{}' needs a port other than 0", entry));
    }
  }
  if (host_index >= deployment.get_host_count()) {
    throw InputError(fmt::format("--host-index: {} is not below the number of --hosts, {}",
                                 host_index, deployment.get_host_count()));
  }
  deployment.host_index = static_cast<HostIndex>(host_index);
  deployment.digest = compute_digest(scenario, overrides, deployment.get_host_count());
  deployment.data_digest = compute_data_digest(scenario);
  return deployment;
}

}  // namespace ridgeline
