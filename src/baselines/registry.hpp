#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/core.hpp"
#include "protocol/node.hpp"
#include "protocol/provisioning.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

inline constexpr std::string_view default_protocol_name = "ridgeline";

/// One row of the protocol registry.
struct ProtocolSpec {
  /// Value of `--protocol`.
  std::string_view name;
  /// Name for tables and plots.
  std::string_view label;
  std::span<const SettingSpec> setting_specs;
  /// Values that replace the implementation's defaults, before the scenario's own settings.
  std::span<const SettingValue> preset_settings;
  Predictor predictor = nullptr;
  std::string_view (*find_configuration_error)(const Provisioning&,
                                               std::span<const SettingValue>) = nullptr;
  std::unique_ptr<Node> (*create_node)(const Provisioning&, std::span<const SettingValue>,
                                       Platform&) = nullptr;
  /// True for a protocol that serves only as a comparison, and is expected to break promises.
  bool is_baseline = true;
};

/// Returns all protocols, the default first.
std::span<const ProtocolSpec> get_protocol_specs();
std::vector<std::string> get_protocol_names();
/// Throws `InputError` if no protocol has this `name`.
const ProtocolSpec& get_protocol_spec(std::string_view name);
/// Returns the predictor of a run that any release recorded under `name`. Throws `InputError`.
Predictor get_recorded_predictor(std::string_view name);

/// A protocol with validated settings. Copyable, and safe to use from several threads.
class Protocol {
 public:
  /// `settings` is the scenario's `[protocol]` table. A key such as `flood.period_s` applies to the
  /// named protocol only. Throws `InputError` for an unknown name or key, or a value out of range.
  explicit Protocol(std::string_view name, std::span<const ProtocolSetting> settings = {});

  [[nodiscard]] std::string_view get_name() const { return spec_->name; }
  [[nodiscard]] std::string_view get_label() const { return spec_->label; }
  [[nodiscard]] Predictor get_predictor() const { return spec_->predictor; }
  [[nodiscard]] std::span<const SettingValue> get_settings() const { return settings_; }

  /// Returns the values on which the meaning of the protocol's stored positions depends.
  [[nodiscard]] std::vector<SettingValue> list_stored_parameters(
      const Provisioning& provisioning) const;
  /// Throws `InputError` if the protocol cannot run with `provisioning`, on a radio whose first
  /// GNSS sample comes `first_fix_s` after a boot.
  void check_provisioning(const Provisioning& provisioning, double first_fix_s = 0) const;
  /// Calls `check_provisioning` for the people and for each repeater.
  void check_scenario(const Scenario& scenario, std::int64_t transmit_lead_us = 0) const;
  /// Calls `check_provisioning`, then creates a node. `platform` must outlive the node.
  [[nodiscard]] std::unique_ptr<Node> create_node(const Provisioning& provisioning,
                                                  Platform& platform) const;

 private:
  const ProtocolSpec* spec_;
  std::vector<SettingValue> settings_;
};

}  // namespace ridgeline
