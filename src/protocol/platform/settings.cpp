#include "protocol/platform/settings.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/platform/legacy_defaults.hpp"
#include "protocol/platform/position_parameters.hpp"

namespace ridgeline::core {
namespace {

struct SettingField {
  SettingSpec spec;
  double Settings::*member;
};

constexpr auto fields = std::to_array<SettingField>({
    {{"cycle_s", 1, max_cycle_s, "Length of a cycle, in which one shard reports"},
     &Settings::cycle_s},
    {{"shard_count", 1, max_shard_count, "Cycles per round; each radio reports once per round"},
     &Settings::shard_count},
    {{"error_bound_m", 4, 200, "Largest prediction error that a radio confirms without a new fix"},
     &Settings::error_bound_m},
    {{"uplink_bytes", 9, 32, "Largest payload of an uplink, with its tag"},
     &Settings::uplink_bytes},
    {{"uplink_overhang_bytes", 0, 8,
      "How much the largest uplink exceeds its slot, into the other slot of its pair"},
     &Settings::uplink_overhang_bytes},
    {{"turn_ms", 0.01, 1000, "Delay between the turns in which a frame can start in a relay slot"},
     &Settings::turn_ms},
    {{"build_lead_ms", 0, 2000, "How early radios with listen-before-talk build their frames"},
     &Settings::build_lead_ms},
    {{"velocity_gain", 0, 1, "Share of the last movement that the predictor continues; 0 holds"},
     &Settings::velocity_gain},
    {{"velocity_delay", 0, 1, "Delay the estimate between reports, which reduces the radius"},
     &Settings::velocity_delay},
    {{"listener_repair", 0, 1, "Request missed cycles from a relay"}, &Settings::listener_repair},
    {{"keyframe_rounds", 0, 1000, "Send an anchor every so many rounds; 0 sends them on demand"},
     &Settings::keyframe_rounds},
    {{"full_fix", 0, 1, "Send every report as a full fix: no suppression and no deltas"},
     &Settings::full_fix},
    {{"suppression", 0, 1, "Ablation: 0 sends a new fix in every report"}, &Settings::suppression},
    {{"deltas", 0, 1, "Ablation: 0 sends every new fix as an anchor"}, &Settings::deltas},
    {{"aggregation", 0, 1, "Ablation: 0 relays one report per frame"}, &Settings::aggregation},
});

constexpr auto specs = [] {
  std::array<SettingSpec, fields.size()> result;
  std::transform(fields.begin(), fields.end(), result.begin(),
                 [](const SettingField& field) { return field.spec; });
  return result;
}();

const SettingField* find_field(std::string_view name) {
  const auto* field = std::find_if(fields.begin(), fields.end(), [&](const SettingField& item) {
    return item.spec.name == name;
  });
  return field == fields.end() ? nullptr : field;
}

/// Returns the channel time of one uplink.
double get_uplink_frame_s(const Provisioning& provisioning) {
  constexpr std::size_t uplink_payload_bytes = 9;
  return static_cast<double>(get_airtime_us(provisioning.radio, uplink_payload_bytes)) / 1e6 +
         2e-6 * provisioning.gnss.time_error_us;
}

/// Sets `cycle_s` and `shard_count` for a round of about `round_s`.
void divide_round(double round_s, double min_cycle_s, double frame_s, Settings& settings) {
  // A cycle must hold a few hundred short frames, whatever the bit rate.
  settings.cycle_s =
      std::max({min_cycle_s, std::ceil(frame_s * 400), std::ceil(round_s / max_shard_count)});
  settings.shard_count = std::max(2.0, std::round(round_s / settings.cycle_s));
}

/// Scales with the channel time that one uplink from every radio takes: 2.6 s for 400 radios and
/// 13 s for 2,000 at 20 kbps. The round and the error bound grow once that is a quarter of the
/// shortest round.
Settings make_default_settings(const Provisioning& provisioning) {
  const double frame_s = get_uplink_frame_s(provisioning);
  const double uplink_s = frame_s * provisioning.radio_count;
  const double load = std::clamp((uplink_s - 3.9) / 2.6, 0.0, 1.0);
  Settings settings;
  divide_round(std::max(15 + 13 * load, uplink_s * 1.6), load < 0.5 ? 5 : 4, frame_s, settings);
  settings.error_bound_m = 9.95 + 18 * load;
  settings.velocity_gain = 0.8 - 0.2 * load;
  settings.uplink_bytes = std::round(11 + load);
  settings.uplink_overhang_bytes = std::round(std::clamp(uplink_s - 7, 0.0, 6.0));
  // A radio senses the carrier and turns around within one turn. Without listen-before-talk it
  // also submits its frame in that time.
  const double lead_ms = 2e-3 * static_cast<double>(provisioning.transmit_lead_us);
  settings.build_lead_ms = provisioning.has_listen_before_talk ? lead_ms : 0;
  settings.turn_ms =
      provisioning.radio.turnaround_ms + 1e-3 * provisioning.radio.carrier_sense_us +
      (lead_ms - settings.build_lead_ms) +
      6e-3 * (provisioning.gnss.time_error_us + 1.1 * provisioning.gnss.drift_ppm + 4);
  return settings;
}

Settings apply_overrides(Settings settings, std::span<const SettingValue> overrides) {
  for (const SettingValue& setting : overrides) {
    if (const SettingField* field = find_field(setting.name)) {
      settings.*(field->member) = setting.value;
    }
  }
  return settings;
}

}  // namespace

TrackParameters get_track_parameters(const Settings& settings) {
  return {settings.cycle_s, settings.shard_count, settings.error_bound_m, settings.velocity_delay};
}

std::span<const SettingSpec> list_setting_specs() { return specs; }

Settings resolve_settings(const Provisioning& provisioning,
                          std::span<const SettingValue> overrides) {
  Settings settings = apply_overrides(make_default_settings(provisioning), overrides);
  settings.legacy_track_parameters =
      get_track_parameters(apply_overrides(make_legacy_defaults(provisioning), overrides));
  if (settings.full_fix != 0) {
    settings.suppression = 0;
    settings.deltas = 0;
  }
  return settings;
}

std::string_view find_setting_error(std::span<const SettingValue> overrides) {
  for (const SettingValue& setting : overrides) {
    const SettingField* field = find_field(setting.name);
    if (field == nullptr) {
      return "a protocol setting has an unknown name";
    }
    if (!(setting.value >= field->spec.minimum && setting.value <= field->spec.maximum)) {
      return "a protocol setting is outside its range";
    }
  }
  return {};
}

std::uint64_t hash_configuration(const Provisioning& provisioning, const Settings& settings) {
  std::uint64_t hash = hash_provisioning(provisioning);
  for (const SettingField& field : fields) {
    hash = hash_parameters(hash, std::array{SettingValue{field.spec.name, settings.*field.member}});
  }
  return hash;
}

}  // namespace ridgeline::core
