#include "import/timestamp.hpp"

#include <date/date.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "scenario/text_file.hpp"

namespace ridgeline {

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  // The fraction is parsed apart, since it may have any number of digits.
  const std::size_t fraction_start = std::min(text.find('.'), text.size());
  const std::size_t fraction_end =
      std::min(text.find_first_not_of(".0123456789", fraction_start), text.size());
  const std::optional<double> fraction_s =
      parse_number(fmt::format("0{}", text.substr(fraction_start, fraction_end - fraction_start)));
  std::string rest =
      to_lowercase(text.substr(0, fraction_start)).append(to_lowercase(text.substr(fraction_end)));
  // `date::parse` converts an uninitialized number if `%T` or `%S` finds no seconds.
  const std::size_t colon_index = rest.find(':', rest.find(':') + 1);
  const bool has_seconds = colon_index != std::string::npos && rest[colon_index + 1] >= '0' &&
                           rest[colon_index + 1] <= '9';
  if (!fraction_s || rest.find('-') != 4 || !has_seconds) {
    return std::nullopt;
  }
  // Unix time gives a leap second the number of the next one.
  const bool is_leap_second = rest.substr(colon_index).starts_with(":60");
  if (is_leap_second) {
    rest.replace(colon_index + 1, 2, "59");
  }
  for (const std::string_view separator : {"t", " "}) {
    for (const std::string_view zone : {"z", "%Ez", "%z", ""}) {
      // The final semicolon makes the parser reject trailing text.
      std::istringstream stream(rest + ';');
      date::sys_seconds time;
      if (stream >> date::parse(fmt::format("%F{}%H:%M:%S{};", separator, zone), time)) {
        return Timestamp{static_cast<double>(time.time_since_epoch().count()) + *fraction_s +
                             (is_leap_second ? 1 : 0),
                         !zone.empty()};
      }
    }
  }
  return std::nullopt;
}

std::string format_timestamp(double unix_time_s) {
  return date::format(
      "%FT%TZ", date::sys_seconds(std::chrono::seconds(std::llround(std::floor(unix_time_s)))));
}

}  // namespace ridgeline
