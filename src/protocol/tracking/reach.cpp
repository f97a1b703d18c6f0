#include "protocol/reach.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

std::int64_t convert_to_centimeters(double meters) {
  return static_cast<std::int64_t>(std::ceil(meters * 100));
}

}  // namespace

ReachModel::ReachModel(const MotionLimits& limits)
    : foot_speed_cmps_(convert_to_centimeters(limits.foot_speed_mps)),
      vehicle_speed_cmps_(
          std::max(foot_speed_cmps_, convert_to_centimeters(limits.vehicle_speed_mps))),
      acceleration_cmps2_(
          std::max<std::int64_t>(1, convert_to_centimeters(limits.vehicle_acceleration_mps2))),
      boarding_s_(static_cast<std::uint16_t>(std::min(limits.boarding_s, 60000.0))) {}

std::int64_t ReachModel::get_vehicle_reach_cm_ms(const MotionState& state,
                                                 std::int64_t vehicle_ms) const {
  // A track segment gains up to one second of acceleration at its start. The fastest track
  // therefore steps up once per second, and the steps end at the vehicle speed limit.
  // A ceiling above that limit comes from a radio that has seen itself exceed it.
  const std::int64_t start_cmps =
      std::max<std::int64_t>(state.speed_ceiling_cmps, foot_speed_cmps_);
  const std::int64_t top_cmps = std::max(start_cmps, vehicle_speed_cmps_);
  const std::int64_t step_count =
      std::min(vehicle_ms / 1000, (top_cmps - start_cmps) / acceleration_cmps2_);
  const std::int64_t final_cmps =
      std::min(top_cmps, start_cmps + acceleration_cmps2_ * (step_count + 1));
  return 1000 *
             (start_cmps * step_count + acceleration_cmps2_ * step_count * (step_count + 1) / 2) +
         final_cmps * (vehicle_ms - 1000 * step_count);
}

}  // namespace ridgeline
