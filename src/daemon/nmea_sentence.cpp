#include "daemon/nmea_sentence.hpp"

#include <algorithm>
#include <cmath>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Parses degrees and minutes in `fields[index]`, and the hemisphere that follows.
std::optional<double> parse_angle_deg(const NmeaFields& fields, std::size_t index) {
  const std::optional<double> value = parse_number(fields.at(index));
  const double sign = fields.at(index + 1) == "S" || fields.at(index + 1) == "W" ? -1 : 1;
  return value ? std::optional(sign * (std::floor(*value / 100) + std::fmod(*value, 100) / 60))
               : std::nullopt;
}

std::optional<GeodeticPosition> parse_position(const NmeaFields& fields, std::size_t index) {
  const auto latitude_deg = parse_angle_deg(fields, index);
  const auto longitude_deg = parse_angle_deg(fields, index + 2);
  if (!latitude_deg || !longitude_deg) {
    return std::nullopt;
  }
  return GeodeticPosition{*latitude_deg, *longitude_deg};
}

}  // namespace

NmeaFields split_sentence(std::string_view line) {
  NmeaFields fields;
  line = line.substr(0, line.find_first_of("*\r"));
  for (std::string_view& field : fields) {
    field = line.substr(0, line.find(','));
    line.remove_prefix(std::min(field.size() + 1, line.size()));
  }
  return fields;
}

std::string_view get_sentence_type(const NmeaFields& fields) {
  // A proprietary sentence, such as PGRMC, has no talker.
  const std::string_view name = fields[0];
  return name.size() == 6 && name.starts_with('$') && name[1] != 'P' ? name.substr(3) : "";
}

std::optional<GeodeticPosition> find_sentence_position(const NmeaFields& fields) {
  const std::string_view type = get_sentence_type(fields);
  if (type == "GGA" || type == "GNS") {
    return parse_position(fields, 2);
  }
  if (type == "RMC" || type == "GLL") {
    return parse_position(fields, type == "RMC" ? 3 : 1);
  }
  return std::nullopt;
}

std::optional<double> parse_time_of_day_s(std::string_view field) {
  const std::optional<double> value = parse_number(field);
  if (!value) {
    return std::nullopt;
  }
  return std::floor(*value / 10'000) * 3600 + std::fmod(std::floor(*value / 100), 100) * 60 +
         std::fmod(*value, 100);
}

double subtract_times_of_day_s(double first_s, double second_s) {
  constexpr double seconds_per_day = 86'400;
  return std::remainder(first_s - second_s, seconds_per_day);
}

bool is_same_position(GeodeticPosition first, GeodeticPosition second) {
  return get_geodesic_distance_m(first, second) < 0.01;
}

}  // namespace ridgeline
