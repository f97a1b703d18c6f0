#pragma once

#include <cstdint>
#include <deque>

#include "protocol/provisioning.hpp"
#include "scoring/inputs.hpp"
#include "scoring/tally.hpp"

namespace ridgeline {

/// One radio's time on air in the window that ends with its newest frame. Sliding any window until
/// its end meets a frame's end loses no airtime, so these windows include the fullest one.
class AirtimeWindow {
 public:
  static constexpr std::int64_t length_ns = 60'000'000'000;

  /// Returns the time on air in the `window_ns` that end with this frame. Each call must pass the
  /// same `window_ns`.
  std::int64_t add_frame(std::int64_t start_ns, std::int64_t duration_ns,
                         std::int64_t window_ns = length_ns);

 private:
  struct Interval {
    std::int64_t start_ns = 0;
    std::int64_t end_ns = 0;
  };

  std::deque<Interval> frames_;
  std::int64_t total_ns_ = 0;
};

struct AirtimeWindows {
  AirtimeWindow minute;
  AirtimeWindow hour;
};

/// Checks the `airtime` promise for the windows that end with `frame`.
void check_airtime(const ScoringSetup& setup, const SentFrame& frame, AirtimeWindows& windows,
                   Tally& tally);

/// True if the battery has no energy left for other radios' frames: it is within 0.1% of the limit
/// of the `energy` promise, or of `Budget::lead_share`.
bool is_energy_limited(const RadioParameters& radio, const Budget& budget, IncidentTimeS time_s,
                       double battery_share);

/// Checks the `energy` promise for one radio and second, `shift_time_s` after it got its battery.
void check_energy(const Budget& budget, IncidentTimeS time_s, IncidentTimeS shift_time_s,
                  RadioId radio, double battery_share, ViolationLog& violations);

}  // namespace ridgeline
