#include "scenario/incident/coordinates.hpp"

#include <fmt/format.h>

#include <GeographicLib/DMS.hpp>
#include <GeographicLib/GeoCoords.hpp>
#include <algorithm>
#include <array>
#include <cmath>
#include <regex>
#include <string>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Bounds the recursion of `std::regex`.
constexpr std::size_t max_text_bytes = 100;

/// Throws `GeographicErr` for text that GeographicLib would misread: it takes `39-30` as a
/// difference. It accepts no exponent, whitespace within an angle or decimal comma.
std::string normalize_angle(std::string_view text) {
  static const std::regex whitespace("\\s|\u00A0|\u202F");
  static const std::regex component_gap(R"((\d) +(?=\d))");
  static const std::regex inner_sign("\\d.*([-+]|\u2212|\u2013)");
  // Nautical charts write 30.6 minutes as 30'.6.
  static const std::regex unit_before_decimals(R"((\d)([^\d.:]+)(\.\d+))");
  std::string angle = std::regex_replace(std::string(text), whitespace, " ");
  angle = std::regex_replace(angle, component_gap, "$1:");
  std::erase(angle, ' ');
  std::ranges::replace(angle, ',', '.');
  angle = std::regex_replace(angle, unit_before_decimals, "$1$3$2");
  if (const auto number = parse_number(angle)) {
    return fmt::format("{:.12f}", *number);
  }
  if (std::regex_search(angle, inner_sign)) {
    throw GeographicLib::GeographicErr("sign within an angle");
  }
  return angle;
}

std::optional<GeodeticPosition> parse_grid_reference(std::string text) try {
  // Groups of unequal length have lost digits, and the text does not tell which.
  const std::string_view digits =
      trim_whitespace(std::string_view{text}.substr(text.find_last_not_of("0123456789 ") + 1));
  const auto count_digits = [](std::string_view part) {
    return std::ssize(part) - std::ranges::count(part, ' ');
  };
  bool has_equal_halves = digits.find(' ') == std::string_view::npos;
  for (std::size_t index = 0; index < digits.size(); ++index) {
    has_equal_halves |=
        digits[index] == ' ' && 2 * count_digits(digits.substr(0, index)) == count_digits(digits);
  }
  if (!has_equal_halves) {
    throw InputError("a USNG easting and northing must have equally many digits");
  }
  std::erase(text, ' ');
  const GeographicLib::GeoCoords coordinates(text);
  return GeodeticPosition{coordinates.Latitude(), coordinates.Longitude()};
} catch (const GeographicLib::GeographicErr&) {
  return std::nullopt;
}

}  // namespace

std::optional<GeodeticPosition> parse_position(std::string_view latitude,
                                               std::string_view longitude) try {
  if (latitude.size() + longitude.size() > max_text_bytes) {
    return std::nullopt;
  }
  GeodeticPosition position;
  GeographicLib::DMS::DecodeLatLon(normalize_angle(latitude), normalize_angle(longitude),
                                   position.latitude_deg, position.longitude_deg);
  return std::isfinite(position.latitude_deg + position.longitude_deg) ? std::optional(position)
                                                                       : std::nullopt;
} catch (const GeographicLib::GeographicErr&) {
  return std::nullopt;
}

std::optional<GeodeticPosition> parse_position(std::string_view text) {
  // A grid reference with at least three digits per axis.
  static const std::regex grid_reference(R"(\d{1,2} *[a-z] *[a-z]{2}( *\d){6,10})");
  // Two angles with one separator, leading hemispheres, trailing hemispheres, or decimals only.
  static const std::array<std::regex, 4> angle_pairs = {
      std::regex("([^,;/]+)[,;/]([^,;/]+)"), std::regex("([ns][^ew]+)([ew].+)"),
      std::regex("(.+[ns])(.+[ew])"), std::regex(R"((\S+\.\S+) +(\S+\.\S+))")};
  const std::string lowercase_text = to_lowercase(trim_whitespace(text));
  if (lowercase_text.size() > max_text_bytes) {
    return std::nullopt;
  }
  if (std::regex_match(lowercase_text, grid_reference)) {
    return parse_grid_reference(lowercase_text);
  }
  for (const std::regex& pattern : angle_pairs) {
    if (std::smatch match; std::regex_match(lowercase_text, match, pattern)) {
      return parse_position(match.str(1), match.str(2));
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline
