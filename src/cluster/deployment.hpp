#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/time_sync.hpp"
#include "daemon/network_address.hpp"
#include "protocol/provisioning.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

inline constexpr std::size_t max_host_count = 256;

/// The hosts of one run. Radio `r` runs on host `r % get_host_count()`.
struct Deployment {
  /// Each port is used for UDP by the medium, and for TCP by the records. Empty for a single host.
  std::vector<NetworkAddress> hosts;
  HostIndex host_index = 0;
  IncidentKey key{};
  /// Equal on hosts that have the same scenario and host count.
  std::uint64_t digest = 0;
  /// Equal on hosts that have the same tracks and elevation grid.
  std::uint64_t data_digest = 0;
  std::string protocol_name{};
  double transmit_lead_ms = 0;

  [[nodiscard]] HostIndex get_host_count() const {
    return hosts.empty() ? 1 : static_cast<HostIndex>(hosts.size());
  }
  [[nodiscard]] HostIndex get_host_of(RadioId radio) const { return radio % get_host_count(); }
  [[nodiscard]] std::vector<RadioId> list_radios(HostIndex host, std::size_t radio_count) const;
  /// Returns a key derivation label that differs between scenarios, protocols, transmit leads and
  /// record versions.
  [[nodiscard]] std::string get_label(std::string_view purpose) const;
};

/// `host_list` holds `NAME:PORT` entries. `key` is left empty. Throws `InputError`.
Deployment make_deployment(const Scenario& scenario, const std::vector<std::string>& overrides,
                           const std::vector<std::string>& host_list, std::size_t host_index);

}  // namespace ridgeline
