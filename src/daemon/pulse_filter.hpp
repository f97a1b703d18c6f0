#pragma once

#include <deque>

#include "daemon/gpsd_conversion.hpp"

namespace ridgeline {

/// Removes jitter from the host's timestamps of a pulse per second, about 1 ms over USB.
class PulseFilter {
 public:
  /// Returns `pulse` with its host time on the least-squares line through the recent pulses.
  GpsdPulse add_pulse(const GpsdPulse& pulse);

 private:
  std::deque<GpsdPulse> pulses_;
};

}  // namespace ridgeline
