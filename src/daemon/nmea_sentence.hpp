#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "scenario/geodesy.hpp"

namespace ridgeline {

/// The first fields of an NMEA sentence, from its name on. Missing ones are empty.
using NmeaFields = std::array<std::string_view, 19>;

NmeaFields split_sentence(std::string_view line);
/// Returns the name without its talker, such as "GGA", or an empty string for another line.
std::string_view get_sentence_type(const NmeaFields& fields);
/// Returns the position of an RMC, GGA, GLL or GNS sentence, whether or not it is valid.
std::optional<GeodeticPosition> find_sentence_position(const NmeaFields& fields);
/// Parses hhmmss with an optional fraction.
std::optional<double> parse_time_of_day_s(std::string_view field);
/// Returns `first_s - second_s`, within 12 hours of 0.
double subtract_times_of_day_s(double first_s, double second_s);
/// Allows for gpsd's rounding.
bool is_same_position(GeodeticPosition first, GeodeticPosition second);

}  // namespace ridgeline
