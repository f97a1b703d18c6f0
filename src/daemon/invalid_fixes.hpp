#pragma once

#include <map>
#include <string>
#include <string_view>

#include "scenario/geodesy.hpp"

namespace ridgeline {

/// The positions that NMEA sentences marked as invalid, estimated or simulated. gpsd can report
/// those as ordinary 3D fixes. A sentence names no device, so its position identifies the report.
class InvalidFixes {
 public:
  /// Ignores a line that is not an RMC, GGA, GLL or GNS sentence with a position.
  void add_sentence(std::string_view line);
  [[nodiscard]] bool contains(GeodeticPosition position) const;

 private:
  struct InvalidFix {
    GeodeticPosition position;
    std::string time_field;
  };

  /// The last such fix, by talker and sentence type.
  std::map<std::string, InvalidFix> fixes_;
};

}  // namespace ridgeline
