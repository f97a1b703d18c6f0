#include "baselines/registry.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "baselines/flooding_node.hpp"
#include "baselines/removed_options.hpp"
#include "baselines/reporter.hpp"
#include "baselines/settings.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "scenario/feasibility.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr std::array full_fix_settings = {SettingValue{"full_fix", 1}};

ProtocolSpec make_core_spec(std::string_view name, std::span<const SettingValue> preset_settings) {
  return {.name = name,
          .label = name,
          .setting_specs = get_setting_specs(),
          .preset_settings = preset_settings,
          .predictor = predict_position,
          .find_configuration_error = find_configuration_error,
          .create_node = create_node,
          .is_baseline = name == "full-fix"};
}

template <baselines::Kind kind>
ProtocolSpec make_baseline_spec(std::string_view name, std::string_view label) {
  return {.name = name,
          .label = label,
          .setting_specs = baselines::get_setting_specs(kind),
          .preset_settings = {},
          .predictor = baselines::predict_constant_velocity,
          .find_configuration_error =
              [](const Provisioning& provisioning, std::span<const SettingValue> values) {
                return baselines::find_configuration_error(
                    provisioning, baselines::resolve_settings(kind, values));
              },
          .create_node =
              [](const Provisioning& provisioning, std::span<const SettingValue> values,
                 Platform& platform) {
                return baselines::create_flooding_node(
                    provisioning, baselines::resolve_settings(kind, values), platform);
              }};
}

/// `error_prefix` starts the message of the `InputError` for an unknown `name`.
const ProtocolSpec& get_spec_or_throw(std::string_view name, std::string_view error_prefix) {
  if (is_removed_protocol(name)) {
    throw InputError(fmt::format("{}protocol '{}' was removed, and '{}' replaces it; {}",
                                 error_prefix, name, default_protocol_name,
                                 upgrade_step_reference));
  }
  const auto specs = get_protocol_specs();
  const auto spec = std::ranges::find(specs, name, &ProtocolSpec::name);
  if (spec == specs.end()) {
    throw InputError(fmt::format("{}unknown protocol '{}'; expected one of {}", error_prefix, name,
                                 fmt::join(get_protocol_names(), ", ")));
  }
  return *spec;
}

/// Returns `setting` as the value of `protocol`'s setting `key`. Throws `InputError`.
SettingValue validate_setting(const ProtocolSpec& protocol, std::string_view key,
                              const ProtocolSetting& setting) {
  if (is_removed_setting(key)) {
    throw InputError(fmt::format("{}: protocol.{} was removed; {}", setting.location, setting.name,
                                 upgrade_step_reference));
  }
  const auto spec = std::ranges::find(protocol.setting_specs, key, &SettingSpec::name);
  if (spec == protocol.setting_specs.end()) {
    std::vector<std::string_view> names;
    std::ranges::transform(protocol.setting_specs, std::back_inserter(names),
                           [](const SettingSpec& known) { return known.name; });
    throw InputError(fmt::format(
        "{}: unknown key protocol.{}; protocol '{}' has the settings {}. Put another protocol's "
        "setting in its own table, [protocol.NAME]",
        setting.location, setting.name, protocol.name, fmt::join(names, ", ")));
  }
  const bool is_in_range = setting.value >= spec->minimum && setting.value <= spec->maximum;
  if (!is_in_range) {
    throw InputError(fmt::format("{}: protocol.{} = {} is outside the range {} to {}",
                                 setting.location, setting.name, setting.value, spec->minimum,
                                 spec->maximum));
  }
  if (spec->is_integer && setting.value != std::floor(setting.value)) {
    throw InputError(fmt::format("{}: protocol.{} = {} must be an integer", setting.location,
                                 setting.name, setting.value));
  }
  return {spec->name, setting.value};
}

/// Refuses a budget that a radio exceeds without sending anything.
void check_energy_budget(const Budget& budget) {
  const double listening_mw = budget.get_listening_power_mw();
  const double allowed_mw = budget.get_allowed_power_mw();
  if (listening_mw > allowed_mw) {
    throw InputError(fmt::format(
        "budget: battery_wh = {} with reserve = {} allows {:.1f} mW for shift_s = {}, but a "
        "listening radio draws base_mw + receive_mw = {} mW; raise battery_wh, or lower shift_s to "
        "well below {:.0f}, which leaves nothing for transmissions",
        budget.battery_wh, budget.reserve, allowed_mw, budget.shift_s, listening_mw,
        std::floor(budget.shift_s * allowed_mw / listening_mw)));
  }
}

void assign_setting(std::vector<SettingValue>& settings, SettingValue value) {
  std::erase_if(settings, [&](const SettingValue& old) { return old.name == value.name; });
  settings.push_back(value);
}

}  // namespace

std::span<const ProtocolSpec> get_protocol_specs() {
  using baselines::Kind;
  static const std::array specs = {
      make_core_spec(default_protocol_name, {}),
      make_core_spec("full-fix", full_fix_settings),
      make_baseline_spec<Kind::meshtastic>("meshtastic", "meshtastic (model)"),
      make_baseline_spec<Kind::dead_reckoning>("dead-reckoning", "dead-reckoning"),
      make_baseline_spec<Kind::flood>("flood", "flood"),
  };
  return specs;
}

std::vector<std::string> get_protocol_names() {
  std::vector<std::string> names;
  for (const ProtocolSpec& spec : get_protocol_specs()) {
    names.emplace_back(spec.name);
  }
  return names;
}

const ProtocolSpec& get_protocol_spec(std::string_view name) { return get_spec_or_throw(name, ""); }

Predictor get_recorded_predictor(std::string_view name) {
  return get_protocol_spec(is_removed_protocol(name) ? default_protocol_name : name).predictor;
}

Protocol::Protocol(std::string_view name, std::span<const ProtocolSetting> settings)
    : spec_(&get_protocol_spec(name)),
      settings_(spec_->preset_settings.begin(), spec_->preset_settings.end()) {
  std::vector<SettingValue> scoped_values;
  for (const ProtocolSetting& setting : settings) {
    const std::string_view path = setting.name;
    const std::size_t dot_index = path.find('.');
    if (dot_index == std::string_view::npos) {
      assign_setting(settings_, validate_setting(*spec_, path, setting));
      continue;
    }
    const ProtocolSpec& owner = get_spec_or_throw(
        path.substr(0, dot_index), fmt::format("{}: protocol.{}: ", setting.location, path));
    const SettingValue value = validate_setting(owner, path.substr(dot_index + 1), setting);
    if (&owner == spec_) {
      scoped_values.push_back(value);
    }
  }
  for (const SettingValue& value : scoped_values) {
    assign_setting(settings_, value);
  }
}

std::vector<SettingValue> Protocol::list_stored_parameters(const Provisioning& provisioning) const {
  std::vector<SettingValue> parameters;
  // The baselines store nothing.
  if (spec_->create_node == &ridgeline::create_node) {
    std::ranges::copy(core::list_position_parameters(provisioning), std::back_inserter(parameters));
    std::ranges::copy(core::list_track_parameters(core::resolve_settings(provisioning, settings_)),
                      std::back_inserter(parameters));
  }
  return parameters;
}

void Protocol::check_scenario(const Scenario& scenario, std::int64_t transmit_lead_us) const {
  const auto check_radio = [&](std::size_t radio) {
    constexpr IncidentKey placeholder_key{1};
    Provisioning provisioning =
        make_provisioning(scenario, static_cast<RadioId>(radio), placeholder_key, 0);
    set_transmit_lead(provisioning, transmit_lead_us);
    check_provisioning(provisioning, scenario.gnss_error.first_fix_s);
  };
  check_radio(0);
  for (std::size_t radio = scenario.get_person_count(); radio < scenario.get_radio_count();
       ++radio) {
    try {
      check_radio(radio);
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("repeater \"{}\": {}", scenario.find_repeater(radio)->name, error.what()));
    }
  }
}

void Protocol::check_provisioning(const Provisioning& provisioning, double first_fix_s) const {
  check_energy_budget(provisioning.budget);
  if (provisioning.key_schedule.change_count > 0 && spec_->create_node != &ridgeline::create_node) {
    throw InputError(fmt::format("protocol '{}' cannot change its key", spec_->name));
  }
  const std::string_view error = spec_->find_configuration_error(provisioning, settings_);
  if (!error.empty()) {
    throw InputError(fmt::format("protocol '{}' cannot run with {} radios: {}", spec_->name,
                                 provisioning.radio_count, error));
  }
  if (spec_->create_node == &ridgeline::create_node) {
    check_feasibility(provisioning, settings_, first_fix_s);
  }
}

std::unique_ptr<Node> Protocol::create_node(const Provisioning& provisioning,
                                            Platform& platform) const {
  check_provisioning(provisioning);
  return spec_->create_node(provisioning, settings_, platform);
}

}  // namespace ridgeline
