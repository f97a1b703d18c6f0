#include "protocol/platform/position_parameters.hpp"

#include <bit>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {

std::array<SettingValue, 7> list_position_parameters(const Provisioning& provisioning) {
  const MotionLimits& motion = provisioning.motion;
  // Adding 0 turns -0 into 0.
  return {{{"origin.latitude_deg", provisioning.origin.latitude_deg + 0.0},
           {"origin.longitude_deg", provisioning.origin.longitude_deg + 0.0},
           {"gnss.accuracy_m", provisioning.gnss.accuracy_m},
           {"motion.foot_speed_mps", motion.foot_speed_mps},
           {"motion.vehicle_speed_mps", motion.vehicle_speed_mps},
           {"motion.vehicle_acceleration_mps2", motion.vehicle_acceleration_mps2},
           {"motion.boarding_s", motion.boarding_s}}};
}

std::array<SettingValue, 4> list_track_parameters(const Settings& settings) {
  // The factors of the drift period are named by the keys that set them.
  return {{{"protocol.cycle_s", settings.drift_cycle_s},
           {"protocol.shard_count", settings.drift_shard_count},
           {"protocol.error_bound_m", settings.error_bound_m},
           {"protocol.velocity_delay", settings.velocity_delay}}};
}

std::uint64_t hash_parameters(std::uint64_t hash, std::span<const SettingValue> parameters) {
  for (const SettingValue& parameter : parameters) {
    hash = mix_bits(hash ^ std::bit_cast<std::uint64_t>(parameter.value));
  }
  return hash;
}

std::uint64_t hash_provisioning(const Provisioning& provisioning) {
  const std::uint64_t hash =
      mix_bits(static_cast<std::uint64_t>(provisioning.incident_start_unix_s));
  return hash_parameters(mix_bits(hash ^ provisioning.radio_count),
                         list_position_parameters(provisioning));
}

}  // namespace ridgeline::core
