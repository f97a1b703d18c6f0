#include "daemon/network_address.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <charconv>

#include "scenario/input_error.hpp"

namespace ridgeline {

NetworkAddress parse_network_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  if (colon_index != std::string_view::npos && !host.empty() &&
      (has_brackets || host.find(':') == std::string_view::npos)) {
    std::uint16_t port = 0;
    const auto [port_end, error] =
        std::from_chars(text.begin() + colon_index + 1, text.end(), port);
    if (error == std::errc() && port_end == text.end()) {
      return {std::string(host), port};
    }
  }
  throw InputError(fmt::format(
      "address '{}' is not HOST:PORT or [IPV6]:PORT with a port from 0 to 65535", text));
}

NetworkAddress parse_remote_address(std::string_view text) {
  NetworkAddress address = parse_network_address(text);
  if (address.port == 0) {
    throw InputError(fmt::format("address '{}' must be HOST:PORT with a port above 0", text));
  }
  return address;
}

std::string format_network_address(const NetworkAddress& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

asio::ip::address resolve_host(const NetworkAddress& address) {
  asio::io_context io_context;
  asio::error_code error;
  const auto results =
      asio::ip::udp::resolver(io_context)
          .resolve(address.host, "0", asio::ip::udp::resolver::numeric_service, error);
  if (error) {
    throw InputError(fmt::format("cannot resolve host '{}': {}", address.host, error.message()));
  }
  const auto ipv4_result = std::find_if(results.begin(), results.end(), [](const auto& result) {
    return result.endpoint().address().is_v4();
  });
  return (ipv4_result == results.end() ? results.begin() : ipv4_result)->endpoint().address();
}

}  // namespace ridgeline
