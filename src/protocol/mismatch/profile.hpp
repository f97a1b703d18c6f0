#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "protocol/core.hpp"
#include "protocol/tracking/context.hpp"

/// A radio's *profile* is the list of the *parameters* that all radios of an incident must share.
/// A parameter precedes those whose defaults depend on it, so the first difference is the cause.
namespace ridgeline::core {

/// The wire version has index 0 in every version. The other indices may change with it.
inline constexpr std::size_t radio_count_parameter = 1;
inline constexpr std::size_t max_parameter_count = 64;

inline constexpr std::string_view start_parameter_name = "incident_start";

std::size_t get_parameter_count();
/// `index` must be below `get_parameter_count`.
SettingValue get_parameter(const Context& context, std::size_t index);
/// Returns a hash of the parameter's value, or 0 if there is none with `index`.
std::uint8_t hash_parameter(const Context& context, std::size_t index, std::uint32_t salt);
std::uint16_t hash_profile(const Context& context, std::uint32_t salt);

}  // namespace ridgeline::core
