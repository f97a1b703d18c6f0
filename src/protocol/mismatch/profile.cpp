#include "protocol/mismatch/profile.hpp"

#include "protocol/platform/hash.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t identity_count = 3;
constexpr std::size_t timing_count = 10;
constexpr std::size_t position_count =
    std::tuple_size_v<decltype(list_position_parameters(Provisioning{}))>;
constexpr std::size_t drift_count = 2;

std::array<SettingValue, identity_count> list_identity_parameters(const Context& context) {
  const Provisioning& provisioning = context.provisioning;
  return {{{"wire_version", wire_format_version},
           {"radio_count", static_cast<double>(provisioning.radio_count)},
           {start_parameter_name, static_cast<double>(provisioning.incident_start_unix_s)}}};
}

/// Returns the provisioned values that determine the slot times.
std::array<SettingValue, timing_count> list_timing_parameters(const Provisioning& provisioning) {
  const RadioParameters& radio = provisioning.radio;
  return {{{"gnss.time_error_us", provisioning.gnss.time_error_us},
           {"gnss.latency_ms", provisioning.gnss.latency_ms},
           {"gnss.drift_ppm", provisioning.gnss.drift_ppm},
           {"radio.bitrate_bps", radio.bitrate_bps},
           {"radio.overhead_bytes", static_cast<double>(radio.overhead_bytes)},
           {"radio.max_payload_bytes", static_cast<double>(radio.max_payload_bytes)},
           {"radio.turnaround_ms", radio.turnaround_ms},
           {"radio.carrier_sense_us", radio.carrier_sense_us},
           {"transmit_lead_ms", static_cast<double>(provisioning.transmit_lead_us) / 1000},
           {"listen_before_talk", provisioning.has_listen_before_talk ? 1.0 : 0.0}}};
}

std::uint64_t hash_value(const Context& context, std::size_t index, std::uint64_t hash) {
  // Adding 0 turns -0 into 0.
  const SettingValue parameter{{}, get_parameter(context, index).value + 0.0};
  return hash_parameters(mix_bits(hash + index), {&parameter, 1});
}

}  // namespace

std::size_t get_parameter_count() {
  return identity_count + position_count + timing_count + list_setting_specs().size() + drift_count;
}

SettingValue get_parameter(const Context& context, std::size_t index) {
  if (index < identity_count) {
    return list_identity_parameters(context).at(index);
  }
  index -= identity_count;
  if (index < position_count) {
    return list_position_parameters(context.provisioning).at(index);
  }
  index -= position_count;
  if (index < timing_count) {
    return list_timing_parameters(context.provisioning).at(index);
  }
  index -= timing_count;
  if (index < list_setting_specs().size()) {
    return get_setting(context.settings, index);
  }
  // An override of the round with its default value still changes the drift period.
  return list_track_parameters(context.settings).at(index - list_setting_specs().size());
}

std::uint8_t hash_parameter(const Context& context, std::size_t index, std::uint32_t salt) {
  return index < get_parameter_count() ? static_cast<std::uint8_t>(hash_value(context, index, salt))
                                       : 0;
}

std::uint16_t hash_profile(const Context& context, std::uint32_t salt) {
  std::uint64_t hash = salt;
  for (std::size_t index = 0; index < get_parameter_count(); ++index) {
    hash = hash_value(context, index, hash);
  }
  return static_cast<std::uint16_t>(hash);
}

}  // namespace ridgeline::core
