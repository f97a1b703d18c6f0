#include "cluster/http_ports.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

namespace ridgeline {
namespace {

/// Leaves most of the usual 1,024 file descriptors for the requests of the views.
constexpr std::size_t max_reservation_count = 256;

}  // namespace

void HttpPorts::record_port(RadioId radio, std::uint16_t port) {
  ports_[radio] = port;
  reservations_.erase(radio);
}

void HttpPorts::reserve_port(RadioId radio) {
  if (!ports_.contains(radio) || reservations_.size() >= max_reservation_count) {
    return;
  }
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(ports_[radio]);
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  // With `SO_REUSEADDR`, the next process can listen on a port that this socket has only bound.
  const int is_enabled = 1;
  FileDescriptor reservation(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(reservation.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  if (bind(reservation.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    reservations_[radio] = std::move(reservation);
  }
}

std::uint16_t HttpPorts::get_boot_port(RadioId radio) const {
  return reservations_.contains(radio) ? ports_.at(radio) : 0;
}

}  // namespace ridgeline
