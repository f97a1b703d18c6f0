#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "protocol/core.hpp"
#include "protocol/platform/settings.hpp"

/// The values that turn a frame or a stored record into a position and a radius. Data that was
/// written under other values must be refused.
namespace ridgeline::core {

/// Returns those in the provisioning, named by their scenario keys.
std::array<SettingValue, 7> list_position_parameters(const Provisioning& provisioning);
/// Returns those in the protocol settings.
std::array<SettingValue, 4> list_track_parameters(const TrackParameters& parameters);

/// Returns `hash` combined with each of the values.
std::uint64_t hash_parameters(std::uint64_t hash, std::span<const SettingValue> parameters);
/// Returns a hash of the incident's start, the roster size and `list_position_parameters`.
std::uint64_t hash_provisioning(const Provisioning& provisioning);

}  // namespace ridgeline::core
