#pragma once

#include <chrono>
#include <cstddef>

namespace ridgeline {

/// Returns true if the send queue of the TCP socket `descriptor` is not empty, or cannot be read.
bool has_unacknowledged_output(int descriptor);

/// Returns false before the handshake, and once either side has closed the connection.
bool is_tcp_established(int descriptor);

/// Returns true before the handshake, after a reset, or if segments are in flight and the peer
/// has sent no acknowledgment for `timeout`. A peer with a zero receive window is not silent: the
/// kernel probes it, and fails the connection if the probes get no reply.
bool is_tcp_peer_silent(int descriptor, std::chrono::milliseconds timeout);

/// Returns the receive window that the peer advertised last.
std::size_t get_tcp_peer_window_bytes(int descriptor);

/// Returns the time since the last data arrived, in whole ticks of the kernel's clock.
std::chrono::milliseconds get_tcp_input_age(int descriptor);

/// Makes the connection fail once its peer has accepted no pending output for `timeout`.
void set_tcp_output_timeout(int descriptor, std::chrono::milliseconds timeout);

}  // namespace ridgeline
