#include "daemon/invalid_fixes.hpp"

#include <algorithm>
#include <optional>

#include "daemon/nmea_sentence.hpp"

namespace ridgeline {
namespace {

bool has_any_of(std::string_view field, std::string_view characters) {
  return field.find_first_of(characters) != std::string_view::npos;
}

/// `fields` is a sentence with a position.
bool is_marked_invalid(const NmeaFields& fields) {
  // Estimated, none, manual and simulated.
  constexpr std::string_view invalid_modes = "ENMS";
  const std::string_view type = get_sentence_type(fields);
  if (type == "RMC") {
    return fields[2] == "V" || has_any_of(fields[12], invalid_modes);
  }
  if (type == "GLL") {
    return fields[6] == "V" || has_any_of(fields[7], invalid_modes);
  }
  if (type == "GGA") {
    return fields[6].size() == 1 && has_any_of(fields[6], "0678");
  }
  // GNS has one mode for each constellation.
  return !fields[6].empty() && !has_any_of(fields[6], "ADPRF");
}

}  // namespace

void InvalidFixes::add_sentence(std::string_view line) {
  const NmeaFields fields = split_sentence(line);
  const std::optional<GeodeticPosition> position = find_sentence_position(fields);
  if (!position) {
    return;
  }
  const std::string name(fields[0]);
  if (is_marked_invalid(fields)) {
    positions_[name] = *position;
  } else if (positions_.contains(name) && is_same_position(positions_[name], *position)) {
    positions_.erase(name);
  }
}

bool InvalidFixes::contains(GeodeticPosition position) const {
  return std::ranges::any_of(
      positions_, [&](const auto& entry) { return is_same_position(entry.second, position); });
}

}  // namespace ridgeline
