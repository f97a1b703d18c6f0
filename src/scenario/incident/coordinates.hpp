#pragma once

#include <optional>
#include <string_view>

#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Parses two angles in degrees, optionally with minutes and seconds, each with a sign or a
/// hemisphere letter and either decimal mark: `39.5`, `N39 30.000`, `121°2'30"W`.
std::optional<GeodeticPosition> parse_position(std::string_view latitude,
                                               std::string_view longitude);
/// Parses such a latitude and longitude in one text, or a USNG or MGRS reference.
/// Throws `InputError` for a reference with unequal groups of digits.
std::optional<GeodeticPosition> parse_position(std::string_view text);

}  // namespace ridgeline
