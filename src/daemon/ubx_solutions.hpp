#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "scenario/geodesy.hpp"

namespace ridgeline {

/// The latest positions in the binary packets of u-blox receivers. gpsd ignores their validity
/// flag, and can report the position of an earlier epoch with a new time. A packet names no device,
/// so its position identifies the report.
class UbxSolutions {
 public:
  enum class Status : std::uint8_t { unknown, current, outdated, invalid };

  struct Speed {
    double speed_mps = 0;
    /// The time between its epoch and that of the last packet.
    std::int64_t age_us = 0;
  };

  /// Call for each line from gpsd other than JSON. A report follows the packet that caused it.
  void add_packet(std::string_view line);
  /// Returns the status of the newest solution at `position`, for the last packet's epoch.
  [[nodiscard]] Status find_status(GeodeticPosition position) const;
  /// True if a packet of the last packet's epoch states a 3D fix from satellites.
  [[nodiscard]] bool has_3d_fix() const {
    return time_of_week_ms_ && time_of_week_ms_ == fix_3d_time_of_week_ms_;
  }
  /// Returns the last speed that a packet has stated, if the last line was a navigation packet.
  [[nodiscard]] std::optional<Speed> find_speed() const;

 private:
  struct Solution {
    std::int32_t time_of_week_ms = 0;
    GeodeticPosition position;
    bool is_valid = false;
  };

  /// The newest comes first.
  std::deque<Solution> solutions_;
  /// Empty if the last line was no navigation packet.
  std::optional<std::int32_t> time_of_week_ms_;
  /// Empty if the last stated fix type was another.
  std::optional<std::int32_t> fix_3d_time_of_week_ms_;
  std::optional<double> speed_mps_;
  std::int32_t speed_time_of_week_ms_ = 0;
  /// The last `gnssFixOK`. It also applies to the packets without that flag.
  bool is_fix_valid_ = true;
};

}  // namespace ridgeline
