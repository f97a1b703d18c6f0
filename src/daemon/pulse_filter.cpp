#include "daemon/pulse_filter.hpp"

#include <cmath>

namespace ridgeline {
namespace {

constexpr std::int64_t window_us = 64 * microseconds_per_second;
/// A larger change of the clock offset between two pulses is a step, and restarts the filter.
constexpr std::int64_t max_jitter_us = 5000;

std::int64_t get_offset_us(const GpsdPulse& pulse) {
  return pulse.host_time_us - pulse.unix_time_us;
}

}  // namespace

GpsdPulse PulseFilter::add_pulse(const GpsdPulse& pulse) {
  if (!pulses_.empty() &&
      std::abs(get_offset_us(pulse) - get_offset_us(pulses_.back())) > max_jitter_us) {
    pulses_.clear();
  }
  std::erase_if(pulses_, [&](const GpsdPulse& earlier) {
    const std::int64_t age_us = pulse.unix_time_us - earlier.unix_time_us;
    return age_us <= 0 || age_us >= window_us;
  });
  pulses_.push_back(pulse);

  double age_sum = 0;
  double age_square_sum = 0;
  double offset_sum = 0;
  double product_sum = 0;
  for (const GpsdPulse& earlier : pulses_) {
    const double age_s = static_cast<double>(pulse.unix_time_us - earlier.unix_time_us) / 1e6;
    const auto offset_us = static_cast<double>(get_offset_us(earlier) - get_offset_us(pulse));
    age_sum += age_s;
    age_square_sum += age_s * age_s;
    offset_sum += offset_us;
    product_sum += age_s * offset_us;
  }
  const double determinant =
      static_cast<double>(pulses_.size()) * age_square_sum - age_sum * age_sum;
  const double intercept_us =
      determinant > 0 ? (age_square_sum * offset_sum - age_sum * product_sum) / determinant : 0;
  return {pulse.unix_time_us, pulse.host_time_us + std::llround(intercept_us)};
}

}  // namespace ridgeline
