#pragma once

#include "daemon/file_descriptor.hpp"
#include "daemon/network_address.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Reserves `provisioning.radio_id` on this host's `medium` until the result is closed or the
/// process ends. Throws `InputError` if another process with the same key holds it, since the two
/// would share nonces.
[[nodiscard]] FileDescriptor lock_radio_id(const Provisioning& provisioning,
                                           const NetworkAddress& medium);

}  // namespace ridgeline
