#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

/// The notation that the terminal summary and the verdict share with web/report/figures.js.
namespace ridgeline {

/// Rounds down, so that a share below a limit never reads as the limit.
double round_share_down(double share, int decimal_count);

/// Returns a percentage with `decimal_count` decimals, rounded down.
std::string format_percentage(double share, int decimal_count = 2);

/// Returns a scenario time such as `0:58:10`.
std::string format_clock_time(double time_s);

/// Returns a duration such as `1 h 20 s`.
std::string format_exact_duration(std::int64_t duration_s);

/// Returns `count` and `noun`, which takes the plural suffix `s`.
std::string format_count(std::uint64_t count, std::string_view noun);

/// Joins the first `max_count` of `items` with commas, and states the number of the others.
std::string format_list(std::vector<std::string> items, std::size_t max_count);

}  // namespace ridgeline
