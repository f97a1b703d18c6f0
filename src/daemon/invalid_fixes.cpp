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
  const std::string_view type = get_sentence_type(fields);
  const std::string time_field(fields.at(type == "GLL" ? 5 : 1));
  if (is_marked_invalid(fields)) {
    fixes_[name] = {*position, time_field};
    return;
  }
  // A receiver may change its talker with its fix, such as from GP to GN.
  std::erase_if(fixes_, [&](const auto& entry) {
    const auto& [invalid_name, fix] = entry;
    return is_same_position(fix.position, *position) &&
           (invalid_name == name || (invalid_name.ends_with(type) && fix.time_field != time_field));
  });
}

bool InvalidFixes::contains(GeodeticPosition position) const {
  return std::ranges::any_of(
      fixes_, [&](const auto& entry) { return is_same_position(entry.second.position, position); });
}

}  // namespace ridgeline
