#include "import/time_outliers.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace ridgeline {
namespace {

struct TimedPoint {
  double time_s = 0;
  RecordedPoint* source = nullptr;
};
using TimedPoints = std::vector<TimedPoint>;

bool is_earlier(const TimedPoint& first, const TimedPoint& second) {
  return first.time_s < second.time_s;
}

/// Returns the points that have a time, in file order.
TimedPoints list_timed_points(Recording& recording) {
  TimedPoints points;
  for (RecordedPoint& point : recording.points) {
    if (point.time_s) {
      points.push_back({*point.time_s, &point});
    }
  }
  return points;
}

TimedPoints sort_points(TimedPoints points) {
  std::stable_sort(points.begin(), points.end(), is_earlier);
  return points;
}

/// Returns 0 if either point is null.
double get_distance_m(const TimedPoint* first, const TimedPoint* second) {
  return first == nullptr || second == nullptr
             ? 0
             : get_geodesic_distance_m(first->source->position, second->source->position);
}

/// Consecutive points of a sequence and their two neighbors, which are null at its ends.
struct Run {
  Run(const TimedPoints& sequence, std::size_t start, std::size_t end)
      : points(std::span(sequence).subspan(start, end - start)),
        previous(start > 0 ? &sequence[start - 1] : nullptr),
        next(end < sequence.size() ? &sequence[end] : nullptr) {}

  /// Returns how much longer the path between the neighbors is by way of `point`.
  [[nodiscard]] double get_detour_m(const TimedPoint& point) const {
    return get_distance_m(previous, &point) + get_distance_m(&point, next) -
           get_distance_m(previous, next);
  }

  std::span<const TimedPoint> points;
  const TimedPoint* previous;
  const TimedPoint* next;
};

/// Returns the detour that `point` of `run` causes if it is sorted among the points outside `run`.
double get_sorted_detour_m(const TimedPoint& point, const Run& run, const TimedPoints& sorted) {
  // Among stationary points, where noise would decide, a time must not extend the recording.
  constexpr double extension_penalty_m = 20;
  const auto is_in_run = [&](std::size_t index) {
    return std::any_of(run.points.begin(), run.points.end(), [&](const TimedPoint& member) {
      return member.source == sorted[index].source;
    });
  };
  auto start = static_cast<std::size_t>(
      std::lower_bound(sorted.begin(), sorted.end(), point, is_earlier) - sorted.begin());
  std::size_t end = start;
  while (start > 0 && is_in_run(start - 1)) {
    --start;
  }
  while (end < sorted.size() && is_in_run(end)) {
    ++end;
  }
  const bool is_extension = start == 0 || end == sorted.size();
  return Run(sorted, start, end).get_detour_m(point) + (is_extension ? extension_penalty_m : 0);
}

/// True if the times of `run` are out of sequence, and its positions fit the file's order better
/// than the order of the times. Otherwise the points are merely unsorted.
bool has_wrong_times(const Run& run, const TimedPoints& sorted) {
  const double min_time_s = run.previous == nullptr ? -HUGE_VAL : run.previous->time_s;
  const double max_time_s = run.next == nullptr ? HUGE_VAL : run.next->time_s;
  return min_time_s <= max_time_s &&
         std::all_of(run.points.begin(), run.points.end(), [&](const TimedPoint& point) {
           return (point.time_s < min_time_s || point.time_s > max_time_s) &&
                  run.get_detour_m(point) < get_sorted_detour_m(point, run, sorted);
         });
}

std::size_t clear_times(const Run& run) {
  for (const TimedPoint& point : run.points) {
    point.source->time_s.reset();
  }
  return run.points.size();
}

std::size_t clear_inner_runs(const TimedPoints& points) {
  const TimedPoints sorted = sort_points(points);
  std::size_t cleared_count = 0;
  for (std::size_t start = 1; start < points.size(); ++start) {
    const std::size_t max_end = std::min(start + max_outlier_run_length, points.size() - 1);
    for (std::size_t end = start + 1; end <= max_end; ++end) {
      if (const Run run(points, start, end); has_wrong_times(run, sorted)) {
        cleared_count += clear_times(run);
        start = end;
        break;
      }
    }
  }
  return cleared_count;
}

/// Clears a first or last time that is out of sequence, or isolated by a long gap.
std::size_t clear_end_points(const TimedPoints& points) {
  constexpr std::size_t min_point_count = 4;
  constexpr double min_gap_s = 3600;
  constexpr double min_gap_ratio = 10;
  if (points.size() < min_point_count) {
    return 0;
  }
  const TimedPoints sorted = sort_points(points);
  std::vector<double> intervals_s;
  for (std::size_t index = 1; index < sorted.size(); ++index) {
    intervals_s.push_back(sorted[index].time_s - sorted[index - 1].time_s);
  }
  std::sort(intervals_s.begin(), intervals_s.end());
  const double median_interval_s = intervals_s[intervals_s.size() / 2];
  std::size_t cleared_count = 0;
  for (const std::size_t index : {std::size_t{0}, points.size() - 1}) {
    const Run run(points, index, index + 1);
    const TimedPoint& point = points[index];
    const TimedPoint& neighbor = points[index == 0 ? 1 : index - 1];
    const double expected_gap_s =
        std::max(median_interval_s, get_distance_m(&point, &neighbor) / walking_speed_mps);
    const bool is_isolated = point.source == sorted[index].source &&
                             std::abs(point.time_s - sorted[index == 0 ? 1 : index - 1].time_s) >
                                 std::max(min_gap_s, min_gap_ratio * expected_gap_s);
    cleared_count += is_isolated || has_wrong_times(run, sorted) ? clear_times(run) : 0;
  }
  return cleared_count;
}

/// Clears times that no scenario could hold with the others, as after a receiver's cold start.
std::size_t clear_distant_times(const TimedPoints& points) {
  constexpr double max_clock_error_s = 365 * 86'400.0;
  if (points.empty()) {
    return 0;
  }
  const double median_s = sort_points(points)[points.size() / 2].time_s;
  std::size_t cleared_count = 0;
  for (const TimedPoint& point : points) {
    if (std::abs(point.time_s - median_s) > max_clock_error_s) {
      point.source->time_s.reset();
      ++cleared_count;
    }
  }
  return cleared_count;
}

}  // namespace

void clear_time_outliers(Recording& recording) {
  recording.add_change("times more than a year from the others replaced",
                       clear_distant_times(list_timed_points(recording)));
  const std::size_t inner_count = clear_inner_runs(list_timed_points(recording));
  recording.add_change("times that contradict the neighboring points replaced",
                       inner_count + clear_end_points(list_timed_points(recording)));
}

}  // namespace ridgeline
