#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// A GNSS sample that the motion limits allow, with the limits that hold from then on.
struct Observation {
  [[nodiscard]] IncidentTimeS get_sample_time_s() const { return time_s - lag_s; }

  /// The time of the report that it is for, which is `lag_s` after the sample.
  IncidentTimeS time_s = no_time;
  Position position;
  std::uint32_t accuracy_cm = 0;
  MotionClass motion = foot_motion;
  Velocity velocity;
  std::uint8_t lag_s = 0;
  /// The accepted samples since the last one above the foot speed, up to 255.
  std::uint8_t slow_count = 0;
};

/// Checks a radio's own samples against the motion limits. It refuses an isolated jump, accepts a
/// lasting shift, and assigns wider limits to a radio that keeps breaking the provisioned ones.
class SampleFilter {
 public:
  explicit SampleFilter(const Context& context) : context_(context) {}

  /// Returns false if the sample is refused.
  bool add_sample(IncidentTimeS time_s, const GnssSample& sample, bool is_aboard);
  /// Returns the last accepted sample. After a lasting shift, either side of it may be the true
  /// one, so its accuracy covers both.
  [[nodiscard]] Observation get_observation() const;
  /// The clock has stepped by `shift_us`.
  void shift_times(std::int64_t shift_us);
  /// Returns the GNSS level that covers the recent lasting shifts and cold start, or 0.
  [[nodiscard]] std::uint8_t get_shift_level() const;
  /// Treats an earlier boot's `get_shift_level` as a shift at the first sample.
  void restore_shift(std::uint8_t gnss_level);
  /// Returns the last accepted sample with its own accuracy.
  [[nodiscard]] const Observation& get_accepted() const { return accepted_; }
  /// Treats the first sample as a shift if it is out of reach of an earlier boot's `get_accepted`.
  void restore_accepted(const Observation& observation) { restored_ = observation; }
  /// Returns a lower bound on the last sample's speed, even if that sample was refused.
  [[nodiscard]] std::uint32_t get_least_speed_cmps() const { return least_speed_cmps_; }
  /// Returns the lowest class that the radio may claim at `time_s`, whatever its vehicle signal.
  [[nodiscard]] MotionClass get_least_motion(IncidentTimeS time_s) const {
    return classify_motion(time_s, 0, false);
  }

 private:
  [[nodiscard]] std::uint64_t get_reach_cm(const Observation& origin, IncidentTimeS time_s) const;
  [[nodiscard]] bool is_reachable(const Observation& origin, const Observation& target) const;
  /// Returns the class for a speed of at most `ceiling_mps`.
  [[nodiscard]] MotionClass classify_motion(IncidentTimeS time_s, double ceiling_mps,
                                            bool is_aboard) const;
  void record_shift(const Observation& observation);
  void check_speed(IncidentTimeS time_s, double least_speed_mps, bool is_aboard);

  const Context& context_;
  Observation accepted_;
  /// An earlier accepted sample. Over several seconds, GNSS error hides less excess speed.
  Observation checkpoint_;
  /// See `restore_accepted`. Empty after the first sample.
  Observation restored_;
  /// The last refused sample, and the number refused in a row.
  Observation refused_;
  int refused_count_ = 0;
  bool was_aboard_ = false;
  std::uint32_t least_speed_cmps_ = 0;
  /// The bound on the error that lasting shifts may have, until `shift_until_s_`.
  std::uint32_t shift_error_cm_ = 0;
  IncidentTimeS shift_until_s_ = no_time;
  bool is_shift_restored_ = false;
  /// The accuracy of the last sample if that follows a cold start, or 0.
  std::uint32_t cold_start_error_cm_ = 0;
  /// Until these times the radio distrusts its vehicle signal, the vehicle speed limit, and
  /// `airborne_speed_cmps`.
  IncidentTimeS aboard_until_s_ = no_time;
  IncidentTimeS airborne_until_s_ = no_time;
  IncidentTimeS fast_airborne_until_s_ = no_time;
};

}  // namespace ridgeline::core
