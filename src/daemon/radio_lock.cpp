#include "daemon/radio_lock.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "link/datagram.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {

// The lock is a name in the abstract socket namespace. Like the medium's loopback port, it belongs
// to the network namespace. It outlasts a pause, and a crash leaves nothing behind.
FileDescriptor lock_radio_id(const Provisioning& provisioning, const NetworkAddress& medium) {
  // Several host names denote the loopback address, so only the port identifies the medium.
  const DerivedKey digest = derive_key(
      provisioning.key,
      fmt::format("ridgeline radio lock port={} radio_id={}", medium.port, provisioning.radio_id));
  const std::string name = fmt::format("ridgeline-{:02x}", fmt::join(digest, ""));
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  std::ranges::copy(name, std::begin(address.sun_path) + 1);

  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (lock.is_open() &&
      bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    return lock;
  }
  if (errno != EADDRINUSE) {
    throw std::system_error(errno, std::generic_category(), "cannot lock the radio number");
  }
  throw InputError(
      fmt::format("another process already runs with --id {} on the medium at {}; each radio needs "
                  "its own --id",
                  provisioning.radio_id, format_network_address(medium)));
}

}  // namespace ridgeline
