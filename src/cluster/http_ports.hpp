#pragma once

#include <cstdint>
#include <map>

#include "daemon/file_descriptor.hpp"
#include "protocol/types.hpp"

namespace ridgeline {

/// Keeps each radio's HTTP port on 127.0.0.1 across its restarts, so that an open page reconnects.
class HttpPorts {
 public:
  /// Records that `radio` listens on `port`, and ends its reservation.
  void record_port(RadioId radio, std::uint16_t port);
  /// Binds the port of `radio`, whose process has ended, so that no other socket gets it.
  void reserve_port(RadioId radio);
  /// Returns the reserved port of `radio`, or 0, which selects any free one.
  [[nodiscard]] std::uint16_t get_boot_port(RadioId radio) const;

 private:
  std::map<RadioId, std::uint16_t> ports_;
  std::map<RadioId, FileDescriptor> reservations_;
};

}  // namespace ridgeline
