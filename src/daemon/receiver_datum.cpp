#include "daemon/receiver_datum.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>

#include "daemon/nmea_sentence.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// A receiver repeats its datum within this many seconds. Its replacement may state none.
constexpr int lifetime_second_count = 60;
/// The longest minute of latitude or longitude.
constexpr double max_meters_per_minute = 1862;

/// Returns true for the geocentric datums, whose offsets from WGS 84 are small beside a receiver's
/// error.
bool is_equivalent_to_wgs84(std::string_view name) {
  constexpr std::array prefixes = {"W84",  "WGS84", "WGS1984", "W72",      "WGS72", "NAD83", "P90",
                                   "PE90", "PZ90",  "S85",     "SGS85",    "C00",   "CGCS",  "ETRS",
                                   "GDA",  "ITRF",  "JGD",     "NZGD2000", "SIRGAS"};
  std::string key;
  for (const unsigned char character : name) {
    if (std::isalnum(character) != 0) {
      key += static_cast<char>(std::toupper(character));
    }
  }
  return std::ranges::any_of(prefixes, [&](const char* prefix) { return key.starts_with(prefix); });
}

/// Receivers differ in the sign of DTM's offsets, so only their length is used.
std::optional<double> parse_offset_m(const NmeaFields& fields) {
  const std::optional<double> latitude_minutes = parse_number(fields[3]);
  const std::optional<double> longitude_minutes = parse_number(fields[5]);
  if (!latitude_minutes || !longitude_minutes || !is_equivalent_to_wgs84(fields[8])) {
    return std::nullopt;
  }
  return std::hypot(*latitude_minutes, *longitude_minutes) * max_meters_per_minute;
}

}  // namespace

void ReceiverDatum::add_sentence(std::string_view line) {
  const NmeaFields fields = split_sentence(line);
  if (get_sentence_type(fields) == "DTM") {
    set_datum(fields[1], parse_offset_m(fields));
  } else if (fields[0] == "$PGRMM") {
    set_datum(fields[1], std::nullopt);
  }
}

void ReceiverDatum::add_report(std::int64_t unix_s, std::string_view name) {
  if (unix_s != last_unix_s_ && remaining_second_count_ > 0) {
    --remaining_second_count_;
  }
  last_unix_s_ = unix_s;
  // A report repeats the datum of a DTM sentence without its offsets.
  if (!offset_m_ || remaining_second_count_ == 0) {
    set_datum(name, std::nullopt);
  }
}

std::optional<double> ReceiverDatum::find_offset_m() const {
  return remaining_second_count_ == 0 || is_equivalent_to_wgs84(name_) ? 0 : offset_m_;
}

void ReceiverDatum::set_datum(std::string_view name, std::optional<double> offset_m) {
  if (!name.empty()) {
    name_ = name;
    offset_m_ = offset_m;
    remaining_second_count_ = lifetime_second_count;
  }
}

}  // namespace ridgeline
