#include "import/repair.hpp"

#include <algorithm>
#include <utility>

#include "import/clock_steps.hpp"
#include "import/time_outliers.hpp"

namespace ridgeline {
namespace {

using Points = std::vector<RecordedPoint>;

double get_distance_m(const RecordedPoint& first, const RecordedPoint& second) {
  return get_geodesic_distance_m(first.position, second.position);
}

double get_interval_s(const RecordedPoint& start, const RecordedPoint& end) {
  return end.time_s.value() - start.time_s.value();
}

double get_speed_mps(const RecordedPoint& start, const RecordedPoint& end) {
  return get_distance_m(start, end) / get_interval_s(start, end);
}

/// Reverses the points if most times decrease, so that file order approximates recorded order.
void reverse_if_descending(Recording& recording) {
  std::ptrdiff_t backward_majority = 0;
  std::optional<double> previous_s;
  for (const RecordedPoint& point : recording.points) {
    if (point.time_s && previous_s && point.time_s != previous_s) {
      backward_majority += point.time_s < previous_s ? 1 : -1;
    }
    previous_s = point.time_s ? point.time_s : previous_s;
  }
  if (backward_majority > 1) {
    std::reverse(recording.points.begin(), recording.points.end());
    recording.changes.emplace_back("points in descending order of time reversed");
  }
}

void clear_repeated_times(Recording& recording) {
  std::size_t repeated_count = 0;
  std::optional<double> previous_s;
  for (RecordedPoint& point : recording.points) {
    if (point.time_s && point.time_s == previous_s) {
      ++repeated_count;
      point.time_s.reset();
    } else if (point.time_s) {
      previous_s = point.time_s;
    }
  }
  recording.add_change("repeated times replaced", repeated_count);
}

/// Interpolates by distance between points with a time, and extrapolates at walking speed.
void assign_missing_times(Recording& recording) {
  Points& points = recording.points;
  const auto has_time = [](const RecordedPoint& point) { return point.time_s.has_value(); };
  if (std::none_of(points.begin(), points.end(), has_time)) {
    recording.has_clock = false;
    recording.changes.emplace_back("no point has a time; the track is walked from time 0");
    points.front().time_s = 0;
  }
  auto start = std::find_if(points.begin(), points.end(), has_time);
  for (auto point = start; point != points.begin(); --point) {
    point[-1].time_s = *point->time_s - get_distance_m(point[-1], *point) / walking_speed_mps;
  }
  while (start + 1 < points.end()) {
    const auto end = std::find_if(start + 1, points.end(), has_time);
    double pace_s_per_m = 1 / walking_speed_mps;
    if (end != points.end() && end != start + 1) {
      double length_m = 0;
      for (auto point = start; point != end; ++point) {
        length_m += get_distance_m(*point, point[1]);
      }
      pace_s_per_m = length_m > 0 ? get_interval_s(*start, *end) / length_m : 0;
    }
    for (auto point = start + 1; point != end; ++point) {
      point->time_s = *point[-1].time_s + get_distance_m(point[-1], *point) * pace_s_per_m;
    }
    start = end == points.end() ? end - 1 : end;
  }
}

void sort_by_time(Recording& recording) {
  constexpr double min_interval_s = 1e-3;
  Points& points = recording.points;
  std::size_t backward_count = 0;
  for (std::size_t index = 1; index < points.size(); ++index) {
    backward_count += get_interval_s(points[index - 1], points[index]) < -min_interval_s ? 1 : 0;
  }
  recording.add_change("backward steps in time sorted", backward_count);
  std::stable_sort(points.begin(), points.end(), [](const auto& first, const auto& second) {
    return first.time_s < second.time_s;
  });
  const auto end =
      std::unique(points.begin(), points.end(), [](const auto& kept, const auto& next) {
        return get_interval_s(kept, next) < min_interval_s;
      });
  recording.add_change("points with the time of another dropped",
                       static_cast<std::size_t>(points.end() - end));
  points.erase(end, points.end());
}

/// True if no vehicle that arrived at `start` with `speed_mps` could reach `end`. The tolerance of
/// one foot speed and of the GNSS noise keeps ordinary recordings intact.
bool is_jump(const RecordedPoint& start, const RecordedPoint& end, double speed_mps,
             const MotionLimits& limits) {
  constexpr double noise_m = 5;
  const double interval_s = get_interval_s(start, end);
  const double limit_mps = std::min(std::max(limits.vehicle_speed_mps, speed_mps),
                                    speed_mps + limits.vehicle_acceleration_mps2 * interval_s);
  return get_distance_m(start, end) > (limit_mps + limits.foot_speed_mps) * interval_s + noise_m;
}

/// Returns 0 for an interval that is too short to tell a drive from converging fixes.
double get_drive_speed_mps(const RecordedPoint& start, const RecordedPoint& end,
                           const MotionLimits& limits) {
  constexpr double min_drive_s = 15;
  return get_interval_s(start, end) < min_drive_s
             ? 0
             : std::min(limits.vehicle_speed_mps, get_speed_mps(start, end));
}

/// Returns the number of points from `index` on that jump away from `kept` and then jump back or
/// end the recording.
std::size_t count_outliers(const Points& points, std::size_t index, const RecordedPoint& kept,
                           double speed_mps, const MotionLimits& limits) {
  if (!is_jump(kept, points[index], speed_mps, limits)) {
    return 0;
  }
  // `speed_mps` may be the mean of a long interval, at whose end a drive began.
  const auto get_highest_speed_mps = [&](const RecordedPoint& start, const RecordedPoint& end) {
    return std::max(speed_mps, get_drive_speed_mps(start, end, limits));
  };
  for (std::size_t end = index + 1; end <= index + max_outlier_run_length; ++end) {
    if (end == points.size()) {
      return index > max_outlier_run_length &&
                     is_jump(kept, points[index],
                             get_highest_speed_mps(points[index], points.back()), limits)
                 ? end - index
                 : 0;
    }
    if (const double run_speed_mps = get_highest_speed_mps(kept, points[end]);
        !is_jump(kept, points[end], speed_mps, limits) &&
        is_jump(kept, points[index], run_speed_mps, limits) &&
        is_jump(points[end - 1], points[end], run_speed_mps, limits)) {
      return end - index;
    }
  }
  return 0;
}

/// Returns the number of first points that lie far from where the recording then continues.
std::size_t count_leading_outliers(const Points& points, const MotionLimits& limits) {
  if (points.size() <= 2 * max_outlier_run_length + 1) {
    return 0;
  }
  const RecordedPoint& settled = points[max_outlier_run_length];
  const double settled_speed_mps = get_speed_mps(settled, points[2 * max_outlier_run_length]);
  std::size_t count = 0;
  for (std::size_t index = 1; index <= max_outlier_run_length; ++index) {
    // The recording may begin with a drive, which an adjacent interval then shows too.
    const double speed_mps = std::max(
        {settled_speed_mps, get_drive_speed_mps(points[index], points[index + 1], limits),
         index > 1 ? get_drive_speed_mps(points[index - 2], points[index - 1], limits) : 0});
    if (is_jump(points[index - 1], points[index], speed_mps, limits)) {
      const std::size_t excursion_count =
          count_outliers(points, index, points[index - 1], speed_mps, limits);
      count = excursion_count == 0 ? index : count;
      index += excursion_count;
    }
  }
  return count;
}

/// Returns the number of points from `first` on that lost a wrong time, and are too far from the
/// next points for the interval between those. `had_time` runs parallel to `first`.
template <typename PointIterator, typename FlagIterator>
std::ptrdiff_t count_untimed_outliers(PointIterator first, FlagIterator had_time,
                                      const MotionLimits& limits) {
  std::ptrdiff_t run_length = 0;
  while (std::cmp_less(run_length, max_outlier_run_length) && had_time[run_length] &&
         !first[run_length].time_s) {
    ++run_length;
  }
  const PointIterator timed = first + run_length;
  if (!timed[0].time_s || !timed[1].time_s) {
    return 0;
  }
  const double interval_s = std::abs(get_interval_s(timed[0], timed[1]));
  std::ptrdiff_t count = run_length;
  while (count > 0 &&
         !is_jump({first[count - 1].position, 0},
                  {timed->position, interval_s * static_cast<double>(run_length - count + 1)},
                  limits.vehicle_speed_mps, limits)) {
    --count;
  }
  return count;
}

/// Drops the jumps at both ends that `assign_missing_times` would turn into long walks.
void drop_untimed_outliers(Recording& recording, const std::vector<bool>& had_time,
                           const MotionLimits& limits) {
  Points& points = recording.points;
  if (points.size() <= 2 * max_outlier_run_length + 1) {
    return;
  }
  const auto leading_count = count_untimed_outliers(points.begin(), had_time.begin(), limits);
  const auto trailing_count = count_untimed_outliers(points.rbegin(), had_time.rbegin(), limits);
  points.erase(points.end() - trailing_count, points.end());
  points.erase(points.begin(), points.begin() + leading_count);
  recording.add_change("position outliers with a wrong time dropped",
                       static_cast<std::size_t>(leading_count + trailing_count));
}

void drop_outliers(Recording& recording, const MotionLimits& limits) {
  const Points& points = recording.points;
  std::size_t index = count_leading_outliers(points, limits);
  Points kept = {points[index++]};
  double speed_mps = 0;
  while (index < points.size()) {
    const std::size_t outlier_count = count_outliers(points, index, kept.back(), speed_mps, limits);
    index += outlier_count;
    if (index < points.size()) {
      speed_mps = get_speed_mps(kept.back(), points[index]);
      kept.push_back(points[index++]);
    }
  }
  recording.add_change("position outliers dropped", points.size() - kept.size());
  recording.points = std::move(kept);
}

}  // namespace

void repair_recording(Recording& recording, const TimeWindow& window, const MotionLimits& limits) {
  const auto missing_count =
      std::count_if(recording.points.begin(), recording.points.end(),
                    [](const RecordedPoint& point) { return !point.time_s; });
  recording.add_change("missing times assigned", static_cast<std::size_t>(missing_count));
  reverse_if_descending(recording);
  clear_repeated_times(recording);
  std::vector<bool> had_time;
  for (const RecordedPoint& point : recording.points) {
    had_time.push_back(point.time_s.has_value());
  }
  clear_time_outliers(recording);
  remove_clock_steps(recording, window);
  drop_untimed_outliers(recording, had_time, limits);
  assign_missing_times(recording);
  sort_by_time(recording);
  drop_outliers(recording, limits);
}

}  // namespace ridgeline
