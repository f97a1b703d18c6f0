#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace ridgeline {

struct NetworkAddress {
  /// A name or an IP address, without brackets.
  std::string host;
  std::uint16_t port = 0;
  friend bool operator==(const NetworkAddress&, const NetworkAddress&) = default;
};

/// Parses `HOST:PORT` or `[IPV6]:PORT`. Throws `InputError`.
NetworkAddress parse_network_address(std::string_view text);
/// As `parse_network_address`, but refuses port 0.
NetworkAddress parse_remote_address(std::string_view text);
std::string format_network_address(const NetworkAddress& address);
/// Returns the first IPv4 address of `address.host`, or else its first address. Throws
/// `InputError`.
asio::ip::address resolve_host(const NetworkAddress& address);

}  // namespace ridgeline
