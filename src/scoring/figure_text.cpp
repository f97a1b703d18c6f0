#include "scoring/figure_text.hpp"

#include <fmt/format.h>

#include <cmath>

namespace ridgeline {

double round_share_down(double share, int decimal_count) {
  const double scale = std::pow(10.0, decimal_count);
  return std::floor(share * scale + 1e-9) / scale;
}

std::string format_percentage(double share, int decimal_count) {
  return fmt::format("{:.{}f}%", 100 * round_share_down(share, decimal_count + 2), decimal_count);
}

std::string format_clock_time(double time_s) {
  const auto seconds = static_cast<std::int64_t>(time_s);
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string format_exact_duration(std::int64_t duration_s) {
  std::vector<std::string> parts;
  for (const auto& [value, unit] :
       {std::pair{duration_s / 3600, "h"}, {duration_s / 60 % 60, "min"}, {duration_s % 60, "s"}}) {
    if (value > 0) {
      parts.push_back(fmt::format("{} {}", value, unit));
    }
  }
  return parts.empty() ? "0 s" : fmt::to_string(fmt::join(parts, " "));
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

std::string format_list(std::vector<std::string> items, std::size_t max_count) {
  if (items.size() > max_count) {
    const std::size_t omitted_count = items.size() - max_count;
    items.resize(max_count);
    items.push_back(fmt::format("and {} more", omitted_count));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

}  // namespace ridgeline
