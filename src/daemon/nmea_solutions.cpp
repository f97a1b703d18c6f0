#include "daemon/nmea_solutions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// The sync bytes of a u-blox packet, in gpsd's hexadecimal output.
constexpr std::string_view packet_prefix = "b562";
constexpr std::size_t max_solution_count = 16;
constexpr std::size_t max_satellite_count = 99;
/// Covers the rounding of a sentence's time to 0.01 s, and is below the interval at 20 Hz.
constexpr double max_time_rounding_s = 0.02;
/// Covers the rounding of a sentence's position to 0.001 minutes.
constexpr double max_position_rounding_m = 3;
/// Solutions of different epochs count as one receiver's within this distance.
constexpr double max_step_m = 100;
/// A 3D fix has four unknowns.
constexpr int min_3d_satellite_count = 4;

std::optional<int> parse_count(std::string_view field) {
  const std::optional<double> value = parse_number(field);
  return value && *value >= 0 && *value <= max_satellite_count
             ? std::optional(static_cast<int>(*value))
             : std::nullopt;
}

bool is_same_time_of_day(double first_s, double second_s) {
  return std::abs(subtract_times_of_day_s(first_s, second_s)) <= max_time_rounding_s;
}

}  // namespace

void NmeaSolutions::add_sentence(std::string_view line) {
  is_last_line_sentence_ = line.starts_with('$');
  if (line.starts_with(packet_prefix)) {
    for (Solution& solution : solutions_) {
      solution.precedes_packet = true;
    }
    return;
  }
  const NmeaFields fields = split_sentence(line);
  const std::string type(get_sentence_type(fields));
  if (type == "GSA" && !solutions_.empty()) {
    add_used_satellites(fields);
  }
  if (type == "VTG" && !solutions_.empty() && parse_number(fields[5])) {
    solutions_.front().has_speed = true;
  }
  const std::optional<GeodeticPosition> position = find_sentence_position(fields);
  const std::optional<double> time_of_day_s = parse_time_of_day_s(fields.at(type == "GLL" ? 5 : 1));
  if (!position || !time_of_day_s) {
    return;
  }
  select_solution(*time_of_day_s, *position);
  Solution& solution = solutions_.front();
  solution.precedes_packet = false;
  solution.has_speed = solution.has_speed || (type == "RMC" && parse_number(fields[7]));
  // A frozen receiver repeats its sentences without end.
  std::erase_if(solution.positions,
                [&](GeodeticPosition other) { return is_same_position(other, *position); });
  solution.positions.push_back(*position);
  if (const auto count = parse_count(fields[7]); count && (type == "GGA" || type == "GNS")) {
    // Each talker may count only its own constellation.
    int& used_count = solution.qualities[type].used_satellite_count;
    used_count = std::max(used_count, *count);
  }
}

void NmeaSolutions::select_solution(double time_of_day_s, GeodeticPosition position) {
  const auto get_distance_m = [&](const Solution& solution) {
    return get_geodesic_distance_m(solution.positions.front(), position);
  };
  const auto match = std::ranges::find_if(solutions_, [&](const Solution& solution) {
    return is_same_time_of_day(solution.time_of_day_s, time_of_day_s) &&
           get_distance_m(solution) <= max_position_rounding_m;
  });
  if (match != solutions_.end()) {
    std::rotate(solutions_.begin(), match, match + 1);
    return;
  }
  const auto previous = std::ranges::find_if(solutions_, [&](const Solution& solution) {
    return !is_same_time_of_day(solution.time_of_day_s, time_of_day_s) &&
           get_distance_m(solution) <= max_step_m;
  });
  Solution solution;
  solution.time_of_day_s = time_of_day_s;
  if (previous != solutions_.end()) {
    solution.previous_qualities = merge_qualities(*previous);
    solution.expected_gsa_count = previous->gsa_count;
  } else if (!solutions_.empty()) {
    // The position may have jumped because the fix became 2D.
    solution.expected_gsa_count = solutions_.front().gsa_count;
  }
  solutions_.push_front(std::move(solution));
  solutions_.resize(std::min(solutions_.size(), max_solution_count));
}

void NmeaSolutions::add_used_satellites(const NmeaFields& fields) {
  Solution& solution = solutions_.front();
  // NMEA 4.10 appends a system ID, and numbers each constellation's satellites from 1.
  const std::string_view constellation = fields[18].empty() ? fields[0] : fields[18];
  for (std::size_t index = 3; index < 15; ++index) {
    if (parse_number(fields.at(index)).value_or(0) > 0 &&
        solution.satellite_ids.size() < max_satellite_count) {
      solution.satellite_ids.insert(fmt::format("{},{}", constellation, fields.at(index)));
    }
  }
  Quality& quality = solution.qualities["GSA"];
  quality.used_satellite_count = static_cast<int>(solution.satellite_ids.size());
  // An unused constellation may have a lower mode.
  quality.mode = std::max(quality.mode, parse_count(fields[2]).value_or(0));
  quality.is_mode_forced = fields[1] == "M";
  ++solution.gsa_count;
  has_stated_3d_mode_ = has_stated_3d_mode_ || quality.mode == 3;
}

NmeaSolutions::Qualities NmeaSolutions::merge_qualities(const Solution& solution) {
  const bool has_lost_satellites = std::ranges::any_of(solution.qualities, [&](const auto& entry) {
    const auto previous = solution.previous_qualities.find(entry.first);
    return previous != solution.previous_qualities.end() &&
           entry.second.used_satellite_count < previous->second.used_satellite_count;
  });
  Qualities qualities = solution.qualities;
  for (const auto& [type, quality] : solution.previous_qualities) {
    // Fewer satellites may end a 3D fix, but cannot start one.
    if (!has_lost_satellites || quality.mode == 2) {
      qualities.try_emplace(type, quality);
    }
  }
  return qualities;
}

NmeaSolutions::Status NmeaSolutions::find_status(GeodeticPosition position,
                                                 std::int64_t unix_time_us) const {
  const auto solution = std::ranges::find_if(solutions_, [&](const Solution& candidate) {
    return std::ranges::any_of(candidate.positions, [&](GeodeticPosition other) {
      return is_same_position(other, position);
    });
  });
  if (solution == solutions_.end()) {
    return {};
  }
  Status status;
  status.is_current =
      is_same_time_of_day(solution->time_of_day_s, static_cast<double>(unix_time_us) / 1e6);
  status.is_outdated = solution->precedes_packet && !status.is_current;
  const double age_s =
      subtract_times_of_day_s(static_cast<double>(unix_time_us) / 1e6, solution->time_of_day_s);
  status.age_us =
      status.is_current || !is_last_line_sentence_ ? 0 : std::llround(std::max(age_s, 0.0) * 1e6);
  status.lacks_speed = !solution->has_speed;
  const auto own_gsa = solution->qualities.find("GSA");
  status.is_gsa_pending = solution->gsa_count < solution->expected_gsa_count &&
                          (own_gsa == solution->qualities.end() || own_gsa->second.mode != 3);
  Qualities qualities = merge_qualities(*solution);
  if (qualities.empty()) {
    return status;
  }
  for (const auto& [type, quality] : qualities) {
    status.used_satellite_count =
        std::max(status.used_satellite_count, quality.used_satellite_count);
  }
  // Some receivers state mode 2 for every fix, also with more satellites than a 3D fix needs.
  const Quality gsa = qualities["GSA"];
  status.is_two_dimensional =
      gsa.mode == 2 ? gsa.is_mode_forced || has_stated_3d_mode_ ||
                          status.used_satellite_count <= min_3d_satellite_count
                    : gsa.mode != 3 && status.used_satellite_count < min_3d_satellite_count;
  return status;
}

}  // namespace ridgeline
