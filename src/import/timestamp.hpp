#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ridgeline {

struct Timestamp {
  double unix_time_s = 0;
  bool has_zone = false;
};

/// Parses an ISO 8601 date and time. Without a zone it is UTC, as GPX specifies.
std::optional<Timestamp> parse_timestamp(std::string_view text);
/// Returns ISO 8601 in UTC, rounded down to a second.
std::string format_timestamp(double unix_time_s);

}  // namespace ridgeline
