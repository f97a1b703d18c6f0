#pragma once

#include "protocol/platform/gnss_clock.hpp"

namespace ridgeline::harness {

/// Does for a test of components what a node does before it sends: it hears a frame, and syncs a
/// reservation, here of an hour.
inline void verify_and_reserve(core::GnssClock& clock, LocalTimeUs now_us) {
  clock.verify(now_us, 0);
  clock.update_record(now_us + 3600 * microseconds_per_second);
  clock.get_reservation().record_sync_start();
  clock.get_reservation().record_sync_result(true);
}

}  // namespace ridgeline::harness
