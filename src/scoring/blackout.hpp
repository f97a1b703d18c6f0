#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "protocol/types.hpp"

namespace ridgeline {

/// In descending order of scope. docs/report-format.md defines each.
enum class BlackoutKind : std::uint8_t { all_stopped, all_maps, post_everyone, post_majority };
inline constexpr std::array<std::string_view, 4> blackout_kind_names = {
    "all_stopped", "all_maps", "post_everyone", "post_majority"};

/// An interval in which all maps, or the command post's, lacked everyone or most people.
struct Blackout {
  BlackoutKind kind = BlackoutKind::all_stopped;
  IncidentTimeS start_s = 0;
  IncidentTimeS end_s = 0;
  /// True if it lasts until the end of the run.
  bool is_open = false;

  [[nodiscard]] IncidentTimeS get_duration_s() const { return end_s - start_s; }
};

}  // namespace ridgeline
