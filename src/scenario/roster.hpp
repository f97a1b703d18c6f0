#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <ostream>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/provisioning.hpp"

namespace ridgeline {

class CsvBlock;

inline constexpr std::size_t max_roster_text_bytes = 256;

/// How a radio is carried, in the order of the possible speed. An `unspecified` one may be on foot
/// or in a vehicle.
enum class RadioKind : std::uint8_t { foot, unspecified, vehicle, aircraft };
inline constexpr std::array<std::string_view, 4> radio_kind_names = {"foot", "unspecified",
                                                                     "vehicle", "aircraft"};

inline std::string_view get_kind_name(RadioKind kind) {
  return radio_kind_names.at(static_cast<std::size_t>(kind));
}
/// Ignores the case of `name`.
std::optional<RadioKind> find_radio_kind(std::string_view name);

/// One radio. Its text is valid UTF-8, and any field may be empty. It is the user's text: each
/// output format must escape it.
struct RosterEntry {
  std::string name;
  std::string crew;
  std::string role;
  /// The part of the incident that the person is assigned to.
  std::string division{};
  RadioKind kind = RadioKind::unspecified;
  /// Where the radio is installed. It is the user's statement, never a fix.
  std::optional<GeodeticPosition> surveyed_position = std::nullopt;
  friend bool operator==(const RosterEntry&, const RosterEntry&) = default;
};

/// Indexed by `RadioId`.
using Roster = std::vector<RosterEntry>;

/// Returns a cell as one line. Throws `InputError` unless it is UTF-8 within the size limit.
std::string read_roster_text(const CsvBlock& block, std::size_t column_index);

/// Reads a CSV file with the columns `radio` and `name`, and optionally `crew`, `role`,
/// `division`, `kind`, `surveyed_latitude_deg` and `surveyed_longitude_deg`.
/// Returns `radio_count` entries; those of unlisted radios are empty. Skips each row without a
/// radio, and appends a message about it, or about an unknown kind, to `warnings`. Throws
/// `InputError`.
Roster read_roster(const std::filesystem::path& path, std::size_t radio_count,
                   std::vector<std::string>& warnings);
void write_roster(std::span<const RosterEntry> roster, std::ostream& stream);

}  // namespace ridgeline
