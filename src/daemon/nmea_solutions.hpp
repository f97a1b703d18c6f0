#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "daemon/nmea_sentence.hpp"

namespace ridgeline {

/// What NMEA sentences state about their latest positions. gpsd reports a 2D fix after a 3D one as
/// 3D, counts only some of the used satellites, and pairs the time of a u-blox packet with the last
/// sentence's position. A sentence names no device, so its position identifies the report.
class NmeaSolutions {
 public:
  /// The defaults apply to a position that is in no sentence.
  struct Status {
    /// True if the sentence has the report's time of day.
    bool is_current = false;
    /// True if it has another, and the report's time may be that of a later packet.
    bool is_outdated = false;
    /// The time by which the sentence precedes the report's time, or 0.
    std::int64_t age_us = 0;
    /// True if no sentence of the epoch has stated a speed so far. gpsd then reports an earlier
    /// speed, or the mean since its last fix.
    bool lacks_speed = false;
    bool is_two_dimensional = false;
    /// True if GSA sentences that the previous epoch had may still change `is_two_dimensional`.
    bool is_gsa_pending = false;
    /// A lower bound.
    int used_satellite_count = 0;
  };

  /// Call for each line from gpsd other than JSON.
  void add_sentence(std::string_view line);
  /// Call when the receiver may have been replaced.
  void reset_stated_modes() { has_stated_3d_mode_ = false; }
  /// Returns the status of the newest solution at `position`, for a report at `unix_time_us`.
  [[nodiscard]] Status find_status(GeodeticPosition position, std::int64_t unix_time_us) const;

 private:
  /// The content of one epoch's sentences of one type.
  struct Quality {
    int used_satellite_count = 0;
    /// The largest of GSA's modes: 1 for no fix, 2 for 2D and 3 for 3D. 0 for other types.
    int mode = 0;
    /// True if the receiver is configured to stay in its mode.
    bool is_mode_forced = false;
  };
  /// By sentence type.
  using Qualities = std::map<std::string, Quality>;

  struct Solution {
    double time_of_day_s = 0;
    /// The sentence types may differ in their rounding.
    std::vector<GeodeticPosition> positions;
    Qualities qualities;
    /// Stand in for the types that follow gpsd's report, or that not every epoch has.
    Qualities previous_qualities;
    /// The satellites in GSA, by constellation and number.
    std::set<std::string> satellite_ids;
    bool has_speed = false;
    std::size_t gsa_count = 0;
    /// The `gsa_count` of the previous epoch.
    std::size_t expected_gsa_count = 0;
    /// True if a u-blox packet has followed the last position.
    bool precedes_packet = false;
  };

  /// Moves the solution with `time_of_day_s` and `position` to the front, or creates it there.
  void select_solution(double time_of_day_s, GeodeticPosition position);
  void add_used_satellites(const NmeaFields& fields);
  static Qualities merge_qualities(const Solution& solution);

  /// That of the last sentence with a position comes first.
  std::deque<Solution> solutions_;
  /// True if the receiver is none of those that state mode 2 for every fix.
  bool has_stated_3d_mode_ = false;
  /// After a binary packet, a position that equals an old sentence's may be that packet's.
  bool is_last_line_sentence_ = false;
};

}  // namespace ridgeline
