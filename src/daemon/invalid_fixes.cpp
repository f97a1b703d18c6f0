#include "daemon/invalid_fixes.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// The first fields of a sentence, from its type on. Missing ones are empty.
using Fields = std::array<std::string_view, 13>;

Fields split_sentence(std::string_view line) {
  Fields fields;
  line = line.substr(0, line.find_first_of("*\r"));
  for (std::string_view& field : fields) {
    field = line.substr(0, line.find(','));
    line.remove_prefix(std::min(field.size() + 1, line.size()));
  }
  return fields;
}

/// Parses degrees and minutes in `fields[index]`, and the hemisphere that follows.
std::optional<double> parse_angle_deg(const Fields& fields, std::size_t index) {
  const std::optional<double> value = parse_number(fields.at(index));
  const double sign = fields.at(index + 1) == "S" || fields.at(index + 1) == "W" ? -1 : 1;
  return value ? std::optional(sign * (std::floor(*value / 100) + std::fmod(*value, 100) / 60))
               : std::nullopt;
}

bool has_any_of(std::string_view field, std::string_view characters) {
  return field.find_first_of(characters) != std::string_view::npos;
}

struct SentenceStatus {
  std::size_t latitude_index = 0;
  bool is_invalid = false;
};

std::optional<SentenceStatus> find_status(std::string_view type, const Fields& fields) {
  // Estimated, none, manual and simulated.
  constexpr std::string_view invalid_modes = "ENMS";
  if (type == "RMC") {
    return SentenceStatus{3, fields[2] == "V" || has_any_of(fields[12], invalid_modes)};
  }
  if (type == "GLL") {
    return SentenceStatus{1, fields[6] == "V" || has_any_of(fields[7], invalid_modes)};
  }
  if (type == "GGA") {
    return SentenceStatus{2, fields[6].size() == 1 && has_any_of(fields[6], "0678")};
  }
  if (type == "GNS") {
    // One mode for each constellation.
    return SentenceStatus{2, !fields[6].empty() && !has_any_of(fields[6], "ADPRF")};
  }
  return std::nullopt;
}

/// Allows for gpsd's rounding.
bool is_same_position(GeodeticPosition first, GeodeticPosition second) {
  return get_geodesic_distance_m(first, second) < 0.01;
}

}  // namespace

void InvalidFixes::add_sentence(std::string_view line) {
  const Fields fields = split_sentence(line);
  const std::string name(fields[0]);
  const auto status = name.size() == 6 && name.starts_with('$')
                          ? find_status(fields[0].substr(3), fields)
                          : std::nullopt;
  if (!status) {
    return;
  }
  const auto latitude_deg = parse_angle_deg(fields, status->latitude_index);
  const auto longitude_deg = parse_angle_deg(fields, status->latitude_index + 2);
  if (!latitude_deg || !longitude_deg) {
    return;
  }
  const GeodeticPosition position{*latitude_deg, *longitude_deg};
  if (status->is_invalid) {
    positions_[name] = position;
  } else if (positions_.contains(name) && is_same_position(positions_[name], position)) {
    positions_.erase(name);
  }
}

bool InvalidFixes::contains(GeodeticPosition position) const {
  return std::ranges::any_of(
      positions_, [&](const auto& entry) { return is_same_position(entry.second, position); });
}

}  // namespace ridgeline
