#pragma once

#include <cstdint>
#include <cstdlib>

#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr unsigned key_bits = 128;

/// mbedTLS fails here only for invalid sizes or a lack of memory at start-up.
inline void require_success(int status) {
  if (status != 0) {
    std::abort();
  }
}

/// Returns a one-way function of `key` and `label`.
IncidentKey derive_key(const IncidentKey& key, std::uint8_t domain, std::uint64_t label);

}  // namespace ridgeline::core
