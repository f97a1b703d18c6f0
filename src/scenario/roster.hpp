#pragma once

#include <cstddef>
#include <filesystem>
#include <ostream>
#include <span>
#include <string>
#include <vector>

namespace ridgeline {

class CsvBlock;

inline constexpr std::size_t max_roster_text_bytes = 256;

/// Display text for one radio, as valid UTF-8. Any field may be empty. It is the user's text: each
/// output format must escape it.
struct RosterEntry {
  std::string name;
  std::string crew;
  std::string role;
  /// The part of the incident that the person is assigned to.
  std::string division{};
  friend bool operator==(const RosterEntry&, const RosterEntry&) = default;
};

/// Indexed by `RadioId`.
using Roster = std::vector<RosterEntry>;

/// Returns a cell as one line. Throws `InputError` unless it is UTF-8 within the size limit.
std::string read_roster_text(const CsvBlock& block, std::size_t column_index);

/// Reads a CSV file with the columns `radio` and `name`, and optionally `crew`, `role` and
/// `division`.
/// Returns `radio_count` entries; those of unlisted radios are empty. Skips each row without a
/// radio, and appends a message about it to `warnings`. Throws `InputError`.
Roster read_roster(const std::filesystem::path& path, std::size_t radio_count,
                   std::vector<std::string>& warnings);
void write_roster(std::span<const RosterEntry> roster, std::ostream& stream);

}  // namespace ridgeline
