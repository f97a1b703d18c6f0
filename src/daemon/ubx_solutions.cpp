#include "daemon/ubx_solutions.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <span>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline {
namespace {

/// The sync bytes and the class NAV, in gpsd's hexadecimal output.
constexpr std::string_view navigation_prefix = "b56201";
constexpr std::size_t message_id_offset = 3;
constexpr std::size_t header_bytes = 6;
constexpr std::size_t max_solution_count = 64;
/// Covers the rounding to 1 cm or 1e-7 degrees, in the packets and in gpsd's reports.
constexpr double max_rounding_m = 0.03;

constexpr std::uint8_t fix_type_3d = 3;

enum class Coordinates : std::uint8_t { none, geodetic, geocentric };

/// The offsets in the payload of one message.
struct Layout {
  std::uint8_t message_id = 0;
  std::size_t time_offset = 0;
  Coordinates coordinates = Coordinates::none;
  std::size_t position_offset = 0;
  /// The byte whose bit 0 is `gnssFixOK`, or 0. The fix type precedes it.
  std::size_t flags_offset = 0;
};

/// Other navigation messages start with their time, and have no position.
constexpr std::array layouts = {Layout{0x01, 0, Coordinates::geocentric, 4},       // NAV-POSECEF
                                Layout{0x02, 0, Coordinates::geodetic, 4},         // NAV-POSLLH
                                Layout{0x03, 0, Coordinates::none, 0, 5},          // NAV-STATUS
                                Layout{0x06, 0, Coordinates::geocentric, 12, 11},  // NAV-SOL
                                Layout{0x07, 0, Coordinates::geodetic, 24, 21},    // NAV-PVT
                                Layout{0x09, 4},                                   // NAV-ODO
                                Layout{0x13, 4, Coordinates::geocentric, 8},       // NAV-HPPOSECEF
                                Layout{0x14, 4, Coordinates::geodetic, 8},         // NAV-HPPOSLLH
                                Layout{0x3b, 4},                                   // NAV-SVIN
                                Layout{0x3c, 4}};                                  // NAV-RELPOSNED

/// Returns the header and the start of the payload, padded with zeros.
std::array<std::uint8_t, 72> decode_hexadecimal(std::string_view text) {
  std::array<std::uint8_t, 72> bytes{};
  for (std::size_t index = 0; index < std::min(bytes.size(), text.size() / 2); ++index) {
    const std::string_view digits = text.substr(2 * index, 2);
    std::from_chars(digits.begin(), digits.end(), bytes.at(index), 16);
  }
  return bytes;
}

std::int32_t load_integer(std::span<const std::uint8_t> payload, std::size_t offset) {
  return static_cast<std::int32_t>(core::load_little_endian(payload.subspan(offset, 4)));
}

GeodeticPosition load_position(std::span<const std::uint8_t> payload, const Layout& layout) {
  const double first = load_integer(payload, layout.position_offset);
  const double second = load_integer(payload, layout.position_offset + 4);
  const double third = load_integer(payload, layout.position_offset + 8);
  return layout.coordinates == Coordinates::geodetic
             ? GeodeticPosition{second / 1e7, first / 1e7}
             : convert_geocentric_position(first / 100, second / 100, third / 100);
}

/// Returns the speed over ground, or the greater one in three dimensions.
std::optional<double> load_speed_mps(std::span<const std::uint8_t> payload,
                                     std::uint8_t message_id) {
  const auto load_mps = [&](std::size_t offset) { return load_integer(payload, offset) / 100.0; };
  switch (message_id) {
    case 0x06:  // NAV-SOL
      return std::hypot(load_mps(28), load_mps(32), load_mps(36));
    case 0x07:  // NAV-PVT, in mm/s
      return load_mps(60) / 10;
    case 0x11:  // NAV-VELECEF
      return std::hypot(load_mps(4), load_mps(8), load_mps(12));
    case 0x12:  // NAV-VELNED
      return load_mps(20);
    default:
      return std::nullopt;
  }
}

}  // namespace

void UbxSolutions::add_packet(std::string_view line) {
  time_of_week_ms_.reset();
  if (!line.starts_with(navigation_prefix)) {
    return;
  }
  const auto bytes = decode_hexadecimal(line);
  const auto payload = std::span(bytes).subspan(header_bytes);
  const auto* match = std::ranges::find(layouts, bytes[message_id_offset], &Layout::message_id);
  const Layout layout = match == layouts.end() ? Layout{} : *match;
  time_of_week_ms_ = load_integer(payload, layout.time_offset);
  if (layout.flags_offset != 0) {
    is_fix_valid_ = (payload[layout.flags_offset] & 1U) != 0;
    const bool is_3d = is_fix_valid_ && payload[layout.flags_offset - 1] == fix_type_3d;
    fix_3d_time_of_week_ms_ = is_3d ? time_of_week_ms_ : std::nullopt;
  }
  if (const auto speed_mps = load_speed_mps(payload, bytes[message_id_offset])) {
    speed_mps_ = speed_mps;
    speed_time_of_week_ms_ = *time_of_week_ms_;
  }
  if (layout.coordinates != Coordinates::none) {
    solutions_.push_front({*time_of_week_ms_, load_position(payload, layout), is_fix_valid_});
    solutions_.resize(std::min(solutions_.size(), max_solution_count));
  }
}

std::optional<UbxSolutions::Speed> UbxSolutions::find_speed() const {
  if (!speed_mps_ || !time_of_week_ms_) {
    return std::nullopt;
  }
  return Speed{*speed_mps_,
               std::abs(std::int64_t{*time_of_week_ms_} - speed_time_of_week_ms_) * 1000};
}

UbxSolutions::Status UbxSolutions::find_status(GeodeticPosition position) const {
  const auto solution = std::ranges::find_if(solutions_, [&](const Solution& candidate) {
    return get_geodesic_distance_m(candidate.position, position) <= max_rounding_m;
  });
  if (solution == solutions_.end()) {
    return Status::unknown;
  }
  if (!solution->is_valid) {
    return Status::invalid;
  }
  // After an NMEA sentence, the position may be that sentence's.
  if (!time_of_week_ms_) {
    return Status::unknown;
  }
  return solution->time_of_week_ms == time_of_week_ms_ ? Status::current : Status::outdated;
}

}  // namespace ridgeline
