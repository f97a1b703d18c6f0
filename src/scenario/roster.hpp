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

/// Only a radio that is `on_shift` is expected to report. A `released` crew may return, a `retired`
/// number is never issued again, and a `spare` one has not been issued.
enum class Duty : std::uint8_t { on_shift, off_shift, released, retired, spare };
inline constexpr std::array<std::string_view, 5> duty_names = {"on_shift", "off_shift", "released",
                                                               "retired", "spare"};

inline std::string_view get_duty_name(Duty duty) {
  return duty_names.at(static_cast<std::size_t>(duty));
}
/// Returns the name with a space for the underscore.
std::string describe_duty(Duty duty);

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
  /// Only `provision` sets it. A roster file has no such column.
  Duty duty = Duty::on_shift;
  friend bool operator==(const RosterEntry&, const RosterEntry&) = default;
};

inline RosterEntry make_repeater_entry(std::string name) {
  return {std::move(name), "Repeaters", "Repeater"};
}
/// Nobody attends a repeater.
inline bool is_repeater(const RosterEntry& entry) {
  const RosterEntry repeater = make_repeater_entry({});
  return entry.crew == repeater.crew && entry.role == repeater.role;
}

/// Indexed by `RadioId`.
using Roster = std::vector<RosterEntry>;

/// Returns a cell as one line. Throws `InputError` unless it is UTF-8 within the size limit.
std::string read_roster_text(const CsvBlock& block, std::size_t column_index);

/// Other tables use the heading for the kind of resource, so an unknown value is only a warning.
RadioKind read_radio_kind(const CsvBlock& block, std::size_t column_index,
                          const std::filesystem::path& path, std::vector<std::string>& warnings);

/// Reads a CSV file with the columns `radio` and `name`, and optionally `crew`, `role`,
/// `division`, `kind`, `surveyed_latitude_deg` and `surveyed_longitude_deg`.
/// Returns `radio_count` entries; those of unlisted radios are empty. Skips each row without a
/// radio, and appends a message about it, or about an unknown kind, to `warnings`. Throws
/// `InputError`.
Roster read_roster(const std::filesystem::path& path, std::size_t radio_count,
                   std::vector<std::string>& warnings);
void write_roster(std::span<const RosterEntry> roster, std::ostream& stream);

}  // namespace ridgeline
