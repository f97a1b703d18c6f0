#include "import/join.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Removes differences in ASCII case and in whitespace.
std::string normalize_name(std::string_view name) {
  std::string result;
  for (name = trim_whitespace(name); !name.empty(); name = trim_whitespace(name.substr(1))) {
    result += name.front();
  }
  return to_lowercase(result);
}

/// Returns the recording that ends nearest to the start of `next` and can precede it, or null.
Recording* find_predecessor(std::vector<Recording>& candidates, const Recording& next,
                            bool ignores_names) {
  constexpr double max_pause_s = 86'400;
  constexpr double max_transfer_speed_mps = 35;
  constexpr double noise_m = 100;
  const std::string name = normalize_name(next.name);
  Recording* nearest = nullptr;
  double nearest_distance_m = HUGE_VAL;
  for (Recording& candidate : candidates) {
    const double pause_s = next.get_start_s() - candidate.get_end_s();
    if (!candidate.has_clock || !next.has_clock || pause_s < 0 || pause_s > max_pause_s ||
        (!ignores_names && normalize_name(candidate.name) != name)) {
      continue;
    }
    const double distance_m =
        get_geodesic_distance_m(candidate.points.back().position, next.points.front().position);
    if (distance_m <= max_transfer_speed_mps * pause_s + noise_m &&
        distance_m < nearest_distance_m) {
      nearest = &candidate;
      nearest_distance_m = distance_m;
    }
  }
  return nearest;
}

void append_recording(Recording& previous, const Recording& next) {
  const bool shares_point = next.get_start_s() == previous.get_end_s();
  previous.points.insert(previous.points.end(), next.points.begin() + (shares_point ? 1 : 0),
                         next.points.end());
  previous.changes.push_back(
      fmt::format("continued with the later track {}", quote_text(next.name)));
  previous.changes.insert(previous.changes.end(), next.changes.begin(), next.changes.end());
}

}  // namespace

std::vector<Recording> join_consecutive_recordings(std::vector<Recording> recordings,
                                                   bool ignores_names) {
  std::stable_sort(recordings.begin(), recordings.end(), [](const auto& first, const auto& second) {
    return first.get_start_s() < second.get_start_s();
  });
  std::vector<Recording> joined;
  for (Recording& next : recordings) {
    if (Recording* previous = find_predecessor(joined, next, ignores_names)) {
      append_recording(*previous, next);
      continue;
    }
    if (const Recording* other = find_predecessor(joined, next, true)) {
      next.changes.push_back(fmt::format(
          "follows the track {}; if one device recorded both, pass --ignore-track-names",
          quote_text(other->name)));
    }
    joined.push_back(std::move(next));
  }
  return joined;
}

}  // namespace ridgeline
