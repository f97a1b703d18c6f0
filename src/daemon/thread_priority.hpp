#pragma once

#include <spdlog/spdlog.h>
#include <sys/resource.h>

namespace ridgeline {

/// A node's thread skips its slot if it runs more than one transmit lead late.
inline constexpr int node_nice_value = -10;
/// Hundreds of radios wake at once, and each of their frames has to pass the medium in time.
inline constexpr int medium_nice_value = -12;

/// Lowers the nice value to at most `nice_value`, if the process may. On Linux that affects only
/// the calling thread, and the threads that it starts later.
inline void raise_thread_priority(int nice_value) {
  if (getpriority(PRIO_PROCESS, 0) > nice_value && setpriority(PRIO_PROCESS, 0, nice_value) != 0) {
    spdlog::info("no permission for nice value {}; a busy host will miss more deadlines",
                 nice_value);
  }
}

}  // namespace ridgeline
