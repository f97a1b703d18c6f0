#include "daemon/tcp_status.hpp"

// The `tcp_info` of <netinet/tcp.h>, which Asio includes, lacks `tcpi_snd_wnd`.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace ridgeline {
namespace {

/// The states of <netinet/tcp.h>, which conflicts with <linux/tcp.h>.
constexpr int established_state = 1;
constexpr int syn_sent_state = 2;
constexpr int closed_state = 7;

/// All fields are 0 if `descriptor` is not a TCP socket.
tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  return info;
}

}  // namespace

bool has_unacknowledged_output(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQ, &byte_count) != 0 || byte_count > 0;
}

bool is_tcp_established(int descriptor) {
  return read_tcp_info(descriptor).tcpi_state == established_state;
}

bool is_tcp_peer_silent(int descriptor, std::chrono::milliseconds timeout) {
  const tcp_info info = read_tcp_info(descriptor);
  if (info.tcpi_state == syn_sent_state || info.tcpi_state == closed_state) {
    return true;
  }
  return info.tcpi_unacked > 0 && info.tcpi_snd_wnd > 0 &&
         std::chrono::milliseconds(info.tcpi_last_ack_recv) >= timeout;
}

std::size_t get_tcp_peer_window_bytes(int descriptor) {
  return read_tcp_info(descriptor).tcpi_snd_wnd;
}

std::chrono::milliseconds get_tcp_input_age(int descriptor) {
  return std::chrono::milliseconds(read_tcp_info(descriptor).tcpi_last_data_recv);
}

void set_tcp_output_timeout(int descriptor, std::chrono::milliseconds timeout) {
  const auto timeout_ms = static_cast<unsigned>(timeout.count());
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
}

}  // namespace ridgeline
