#include "import/clock_steps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "import/timestamp.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {
namespace {

constexpr double noise_m = 10;
/// A running logger that varies its interval records at least this often.
constexpr double max_logger_interval_s = 60;

/// Points in file order whose times increase.
using Run = std::vector<RecordedPoint*>;

double get_time_s(const RecordedPoint* point) { return point->time_s.value(); }

/// Returns 0 if `values` is empty.
double get_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return values.empty() ? 0 : *middle;
}

double get_median_interval_s(const Run& run) {
  std::vector<double> intervals_s;
  for (std::size_t index = 1; index < run.size(); ++index) {
    intervals_s.push_back(get_time_s(run[index]) - get_time_s(run[index - 1]));
  }
  return get_median(std::move(intervals_s));
}

/// Returns the median distance from the points of `run` to where `other` is at their time, or 0 if
/// `other` covers none of their times.
double get_simultaneous_distance_m(const Run& run, const Run& other) {
  const double max_offset_s = 3 * get_median_interval_s(other);
  std::vector<double> distances_m;
  for (const RecordedPoint* point : run) {
    const auto match = std::ranges::lower_bound(other, get_time_s(point), {}, get_time_s);
    if (match != other.end() && get_time_s(point) >= get_time_s(other.front()) &&
        get_time_s(*match) - get_time_s(point) <= max_offset_s) {
      distances_m.push_back(get_geodesic_distance_m(point->position, (*match)->position));
    }
  }
  return get_median(std::move(distances_m));
}

/// Returns the distance at the point where the runs first meet if they are sorted by time.
double get_sorted_junction_m(const Run& earlier, const Run& later) {
  const bool is_later_first = get_time_s(later.front()) < get_time_s(earlier.front());
  const Run& first = is_later_first ? later : earlier;
  const RecordedPoint* start = (is_later_first ? earlier : later).front();
  const auto next = std::ranges::upper_bound(first, get_time_s(start), {}, get_time_s);
  return get_geodesic_distance_m(next[-1]->position, start->position);
}

/// Returns the distance from `run[index - 1]` to `run[index]`, or 0 if either does not exist.
double get_step_m(const Run& run, std::size_t index) {
  return index == 0 || index == run.size()
             ? 0
             : get_geodesic_distance_m(run[index - 1]->position, run[index]->position);
}

/// True if `distance_m` is clearly more than `reference_m`.
bool is_farther(double distance_m, double reference_m) {
  return distance_m > 2 * reference_m + noise_m;
}

/// True if most points of `run` that lie between close points of `other` are far from those, so
/// that one carrier cannot have recorded both at these times.
bool is_elsewhere_at_same_time(const Run& run, const Run& other) {
  constexpr double receiver_error_m = 50;
  const double max_interval_s = 3 * get_median_interval_s(other);
  std::size_t covered_count = 0;
  std::size_t distant_count = 0;
  for (const RecordedPoint* point : run) {
    const auto next = std::ranges::upper_bound(other, get_time_s(point), {}, get_time_s);
    if (next != other.begin() && next != other.end() &&
        get_time_s(*next) - get_time_s(next[-1]) <= max_interval_s) {
      const double step_m = get_geodesic_distance_m(next[-1]->position, (*next)->position);
      const double distance_m = get_geodesic_distance_m(point->position, (*next)->position);
      ++covered_count;
      distant_count += is_farther(distance_m, step_m + receiver_error_m) ? 1 : 0;
    }
  }
  return distant_count > std::max(max_outlier_run_length, covered_count / 2);
}

/// Returns the distance from the end of `earlier` to the start of `later`, apart from outliers.
double get_least_junction_m(const Run& earlier, const Run& later) {
  double junction_m = HUGE_VAL;
  for (const RecordedPoint* end : std::span(earlier).last(max_outlier_run_length + 1)) {
    for (const RecordedPoint* start : std::span(later).first(max_outlier_run_length + 1)) {
      junction_m = std::min(junction_m, get_geodesic_distance_m(end->position, start->position));
    }
  }
  return junction_m;
}

/// Returns the time that the carrier needs between the runs, at its speed next to them, but at
/// least at walking speed.
double estimate_junction_s(const Run& earlier, const Run& later, double junction_m) {
  const auto get_speed_mps = [](const Run& run, std::size_t index) {
    // Equal times give no speed, and small intervals mostly noise.
    return get_step_m(run, index) /
           std::max(1.0, get_time_s(run[index]) - get_time_s(run[index - 1]));
  };
  const double speed_mps = std::max(
      {walking_speed_mps, get_speed_mps(earlier, earlier.size() - 1), get_speed_mps(later, 1)});
  return junction_m / speed_mps;
}

/// True if two time zones differ by `step_s`, within `tolerance_s`.
bool is_zone_difference(double step_s, double tolerance_s) {
  constexpr double unit_s = 1800;
  constexpr double max_difference_s = 14 * 3600;
  return step_s > unit_s / 2 && step_s < max_difference_s + unit_s / 2 &&
         std::abs(std::remainder(step_s, unit_s)) <= tolerance_s;
}

/// True if the time steps forward by about `step_s` before `run[index]`, but the position does not.
bool is_forward_step(const Run& run, std::size_t index, double step_s, double interval_s) {
  const double excess_s = get_time_s(run[index]) - get_time_s(run[index - 1]) - interval_s;
  return std::abs(excess_s - step_s) <= std::min(2 * interval_s + step_s / 100, step_s / 2) &&
         !is_farther(get_step_m(run, index),
                     std::max(get_step_m(run, index - 1), get_step_m(run, index + 1)));
}

void shift_points(std::span<RecordedPoint* const> points, double offset_s) {
  for (RecordedPoint* point : points) {
    point->time_s = get_time_s(point) + offset_s;
  }
}

/// Shifts the points between the backward step that separates the runs and the nearest forward
/// step that cancels it. Returns false if there is no such step.
bool correct_temporary_error(const Run& earlier, const Run& later, double step_s) {
  const double overlap_s = get_time_s(earlier.back()) - get_time_s(later.front());
  // Returns 0 unless the step before `run[index]` cancels. Any other result keeps the order.
  const auto get_shift_s = [&](const Run& run, std::size_t index, double interval_s) {
    const double gap_s = get_time_s(run[index]) - get_time_s(run[index - 1]);
    return gap_s > overlap_s && is_forward_step(run, index, step_s, interval_s)
               ? std::min(step_s, (overlap_s + gap_s) / 2)
               : 0;
  };
  const double earlier_interval_s = get_median_interval_s(earlier);
  const double later_interval_s = get_median_interval_s(later);
  for (std::size_t count = 1; count < std::max(earlier.size(), later.size()); ++count) {
    if (const double shift_s =
            count < later.size() ? get_shift_s(later, count, later_interval_s) : 0;
        shift_s > 0) {
      shift_points(std::span(later).first(count), shift_s);
      return true;
    }
    if (const double shift_s = count < earlier.size() ? get_shift_s(earlier, earlier.size() - count,
                                                                    earlier_interval_s)
                                                      : 0;
        shift_s > 0) {
      shift_points(std::span(earlier).last(count), -shift_s);
      return true;
    }
  }
  return false;
}

bool contains_point(const Run& run, const RecordedPoint* point) {
  const auto match = std::ranges::lower_bound(run, get_time_s(point), {}, get_time_s);
  return match != run.end() && (*match)->time_s == point->time_s &&
         (*match)->position == point->position;
}

/// True if every point of `later` up to the last time of `earlier` is also in `earlier`.
bool is_overlap_duplicate(const Run& earlier, const Run& later) {
  const auto end = std::ranges::upper_bound(later, get_time_s(earlier.back()), {}, get_time_s);
  return std::all_of(later.begin(), end,
                     [&](const RecordedPoint* point) { return contains_point(earlier, point); });
}

/// Handles the backward step between two runs, and appends what is ambiguous to `changes`. Returns
/// by how much the clock of `later` stays behind that of `earlier`.
double resolve_backward_step(const Run& earlier, const Run& later,
                             std::vector<std::string>& changes) {
  if (std::min(earlier.size(), later.size()) <= max_outlier_run_length ||
      is_overlap_duplicate(earlier, later)) {
    return 0;
  }
  const double interval_s = get_median_interval_s(earlier);
  const double step_s = get_time_s(earlier.back()) + interval_s - get_time_s(later.front());
  const double junction_m =
      get_geodesic_distance_m(earlier.back()->position, later.front()->position);
  const bool is_adjacent = !is_farther(
      junction_m, std::max(get_step_m(earlier, earlier.size() - 1), get_step_m(later, 1)));
  const bool is_large = step_s > max_outlier_run_length * interval_s;
  const bool is_continuous = is_large && is_adjacent;
  const bool jumps_if_sorted =
      is_large && is_farther(get_sorted_junction_m(earlier, later), junction_m);
  const double simultaneous_m = std::min(get_simultaneous_distance_m(earlier, later),
                                         get_simultaneous_distance_m(later, earlier));
  const bool is_elsewhere =
      is_elsewhere_at_same_time(earlier, later) && is_elsewhere_at_same_time(later, earlier);
  // A much longer junction results from two loggers of one carrier whose clocks differ a little.
  const bool is_contradictory = is_farther(simultaneous_m, junction_m) ||
                                (is_elsewhere && !is_farther(junction_m, simultaneous_m));
  if (!is_contradictory && !is_continuous && !jumps_if_sorted && !is_elsewhere) {
    return 0;
  }
  const auto add_ambiguity = [&, time_s = get_time_s(earlier.back())](std::string_view causes) {
    changes.push_back(fmt::format("ambiguous: the time steps back by {:.0f} s after {}; {}", step_s,
                                  format_timestamp(time_s), causes));
  };
  // Times that can be right are shifted only within a segment, which a logger writes in order.
  const bool is_one_segment = earlier.back()->segment_index == later.front()->segment_index;
  if ((is_contradictory || (is_one_segment && is_continuous)) &&
      correct_temporary_error(earlier, later, step_s)) {
    add_ambiguity(
        "an equal step forward is either the same clock error (assumed) or a pause of the logger");
    return 0;
  }
  double pause_s =
      is_adjacent ? 0 : std::max(0.0, estimate_junction_s(earlier, later, junction_m) - interval_s);
  const bool is_long_interval = pause_s <= max_logger_interval_s &&
                                is_zone_difference(step_s + pause_s, max_logger_interval_s);
  if (!is_contradictory &&
      !(is_one_segment && jumps_if_sorted && (is_adjacent || is_long_interval))) {
    add_ambiguity("either the order of the points is wrong (assumed) or the clock");
    return 0;
  }
  // Most steps are whole hours, so whoever would need longer on foot has probably driven.
  pause_s = std::min(pause_s, std::ceil(step_s / 3600) * 3600 - step_s);
  // The junction can also result from outliers after a reset, or from a drive in one interval.
  if (is_farther(junction_m, get_least_junction_m(earlier, later)) ||
      (is_one_segment && !is_long_interval &&
       (is_zone_difference(step_s, interval_s) ||
        junction_m <= MotionLimits().vehicle_speed_mps * interval_s))) {
    pause_s = 0;
  }
  add_ambiguity(fmt::format(
      "the clock is wrong either in the shorter part (assumed) or in the longer one{}{}",
      is_contradictory ? "" : ", or the points are out of order",
      pause_s < 1 ? ""
                  : fmt::format("; assumed a pause of {:.0f} s for the {:.0f} m between them",
                                pause_s, junction_m)));
  return step_s + std::round(pause_s);
}

/// `runs[index]` is `offsets_s[index]` behind the clock of the first.
void shift_runs(std::span<const Run> runs, std::span<const double> offsets_s,
                const TimeWindow& window) {
  const auto get_rank = [&](const Run& run) {
    const auto first = std::ranges::lower_bound(run, window.since_s, {}, get_time_s);
    return std::pair(first != run.end() && get_time_s(*first) <= window.until_s, run.size());
  };
  const double kept_offset_s =
      offsets_s[std::ranges::max_element(runs, {}, get_rank) - runs.begin()];
  for (std::size_t index = 0; index < runs.size(); ++index) {
    shift_points(runs[index], offsets_s[index] - kept_offset_s);
  }
}

/// Appends one line to `changes` for each range of `points` with the same nonzero shift.
/// `recorded_times_s` runs parallel to `points`.
void describe_shifts(std::span<RecordedPoint* const> points,
                     std::span<const double> recorded_times_s, std::vector<std::string>& changes) {
  constexpr double rounding_s = 1e-3;
  const auto get_shift_s = [&](std::size_t index) {
    return get_time_s(points[index]) - recorded_times_s[index];
  };
  for (std::size_t start = 0, end = 0; start < points.size(); start = end) {
    while (end < points.size() && std::abs(get_shift_s(end) - get_shift_s(start)) < rounding_s) {
      ++end;
    }
    if (std::abs(get_shift_s(start)) >= rounding_s) {
      changes.push_back(fmt::format("points recorded from {} to {} shifted by {:+.0f} s: {}",
                                    format_timestamp(recorded_times_s[start]),
                                    format_timestamp(recorded_times_s[end - 1]), get_shift_s(start),
                                    end - start));
    }
  }
}

}  // namespace

void remove_clock_steps(Recording& recording, const TimeWindow& window) {
  std::vector<Run> runs;
  std::vector<RecordedPoint*> timed_points;
  std::vector<double> recorded_times_s;
  for (RecordedPoint& point : recording.points) {
    if (point.time_s) {
      if (runs.empty() || *point.time_s < get_time_s(runs.back().back())) {
        runs.emplace_back();
      }
      runs.back().push_back(&point);
      timed_points.push_back(&point);
      recorded_times_s.push_back(*point.time_s);
    }
  }
  std::vector<double> offsets_s = {0};
  for (std::size_t index = 1; index < runs.size(); ++index) {
    offsets_s.push_back(offsets_s.back() +
                        resolve_backward_step(runs[index - 1], runs[index], recording.changes));
  }
  if (offsets_s.back() > 0) {
    shift_runs(runs, offsets_s, window);
  }
  describe_shifts(timed_points, recorded_times_s, recording.changes);
}

}  // namespace ridgeline
