#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "protocol/types.hpp"

namespace ridgeline {

class TableReader;

enum class Layout : std::uint8_t { perimeter, area, road, canyon, chain };
inline constexpr std::array<std::string_view, 5> layout_names = {"perimeter", "area", "road",
                                                                 "canyon", "chain"};

/// The `[generator]` table.
struct GeneratorSettings {
  std::uint32_t radio_count = 400;
  Layout layout = Layout::perimeter;
  /// East-west extent.
  double length_m = 10'000;
  /// North-south extent.
  double width_m = 4000;
  std::uint32_t crew_size = 20;
  /// Radios per vehicle. A larger unit drives as a convoy.
  std::uint32_t vehicle_capacity = 10;
  /// A unit stays aboard for further destinations until its drive is this long.
  double min_drive_m = 0;
  /// Share of the radios that stay in a camp.
  double camp_share = 0;
  /// Stationary radios between the two ends of a canyon or a chain.
  std::uint32_t lookout_count = 1;
  /// If set, this share of the radios drives throughout and no other radio drives.
  std::optional<double> driving_share;
  /// Time of the mass departure.
  double departure_s = std::numeric_limits<double>::infinity();
  double departure_share = 1.0 / 3;

  [[nodiscard]] bool has_lookouts() const {
    return layout == Layout::canyon || layout == Layout::chain;
  }
};

GeneratorSettings read_generator_settings(TableReader& table, IncidentTimeS duration_s);

}  // namespace ridgeline
