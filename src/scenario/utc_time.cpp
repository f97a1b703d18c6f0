#include "scenario/utc_time.hpp"

#include <date/date.h>
#include <fmt/format.h>

#include <charconv>
#include <chrono>
#include <regex>

#include "scenario/input_error.hpp"

namespace ridgeline {

std::string format_utc_time(std::int64_t unix_time_ms) {
  using std::chrono::milliseconds;
  return date::format("%FT%TZ", date::sys_time<milliseconds>(milliseconds(unix_time_ms)));
}

std::string format_utc_second(std::int64_t unix_time_s) {
  return date::format("%FT%TZ", date::sys_seconds(std::chrono::seconds(unix_time_s)));
}

std::int64_t parse_unix_time_s(const std::string& text) {
  std::uint32_t unix_time_s = 0;
  const char* text_end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), text_end, unix_time_s);
  if (error == std::errc() && number_end == text_end) {
    return unix_time_s;
  }
  const std::regex pattern(
      R"((\d{4})-(\d\d?)-(\d\d?)T([01]?\d|2[0-3]):([0-5]?\d)(?::([0-5]?\d)(?:\.0+)?)?)"
      R"((?:Z|([+-])([01]\d|2[0-3]|\d(?!\d))(?::?([0-5]\d))?))");
  if (std::smatch match; std::regex_match(text, match, pattern)) {
    const auto get_number = [&](std::size_t group) {
      return match[group].matched ? std::stoi(match.str(group)) : 0;
    };
    const date::year_month_day day = date::year(get_number(1)) / get_number(2) / get_number(3);
    const int offset_min = (match[7] == '-' ? -1 : 1) * (get_number(8) * 60 + get_number(9));
    const std::chrono::seconds time_of_day((get_number(4) * 60 + get_number(5) - offset_min) * 60 +
                                           get_number(6));
    if (day.ok()) {
      return (date::sys_days{day} + time_of_day).time_since_epoch().count();
    }
  }
  throw InputError(
      fmt::format("time '{}' is neither Unix seconds nor a whole second in ISO 8601 with a zone, "
                  "such as 2027-08-14T06:00:00Z",
                  text));
}

}  // namespace ridgeline
