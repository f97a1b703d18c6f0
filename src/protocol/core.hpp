#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "protocol/node.hpp"
#include "protocol/provisioning.hpp"

/// Entry point of the Ridgeline protocol core.
namespace ridgeline {

/// Documents one protocol setting and its valid range.
struct SettingSpec {
  std::string_view name;
  double minimum = 0;
  double maximum = 0;
  std::string_view description;
  bool is_integer = false;
};

/// Replaces a setting's default. All radios of an incident need the same values.
struct SettingValue {
  std::string_view name;
  double value = 0;
};

std::span<const SettingSpec> get_setting_specs();

/// Returns an empty string if the protocol can run with these inputs, and otherwise the cause.
std::string_view find_configuration_error(const Provisioning& provisioning,
                                          std::span<const SettingValue> settings);

/// Creates a node and allocates all of its memory. `platform` must outlive the node.
/// Requires that `find_configuration_error` returns an empty string.
std::unique_ptr<Node> create_node(const Provisioning& provisioning,
                                  std::span<const SettingValue> settings, Platform& platform);

/// The shared predictor of the nodes that `create_node` returns.
Position predict_position(const Fix& fix, IncidentTimeS time_s);

}  // namespace ridgeline
