#pragma once

#include <cstdint>
#include <string>

namespace ridgeline {

/// Returns ISO 8601 in UTC with milliseconds, rounded down.
std::string format_utc_time(std::int64_t unix_time_ms);
/// Like `format_utc_time`, without a fraction.
std::string format_utc_second(std::int64_t unix_time_s);
/// Parses Unix seconds, or ISO 8601 with `Z` or an offset. Throws `InputError`.
std::int64_t parse_unix_time_s(const std::string& text);

}  // namespace ridgeline
