#include "import/clock_steps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace ridgeline {
namespace {

constexpr double noise_m = 10;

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

/// Returns the median distance from the points of `run` within the time span of `other` to where
/// `other` is at their time. A point within a gap of `other` counts as 0.
double get_simultaneous_distance_m(const Run& run, const Run& other) {
  const double max_offset_s = 3 * get_median_interval_s(other);
  std::vector<double> distances_m;
  for (const RecordedPoint* point : run) {
    const auto match = std::ranges::lower_bound(other, get_time_s(point), {}, get_time_s);
    if (match != other.end() && get_time_s(point) >= get_time_s(other.front())) {
      distances_m.push_back(get_time_s(*match) - get_time_s(point) <= max_offset_s
                                ? get_geodesic_distance_m(point->position, (*match)->position)
                                : 0);
    }
  }
  return get_median(std::move(distances_m));
}

/// Returns the size of the clock step between two runs, or 0 unless `later` starts where `earlier`
/// ends, and they are at different places at equal times. Otherwise they are unsorted or repeated.
double find_step_s(const Run& earlier, const Run& later) {
  if (std::min(earlier.size(), later.size()) <= max_outlier_run_length) {
    return 0;
  }
  const double junction_m =
      get_geodesic_distance_m(earlier.back()->position, later.front()->position);
  const bool is_step =
      std::min(get_simultaneous_distance_m(earlier, later),
               get_simultaneous_distance_m(later, earlier)) > 2 * junction_m + noise_m;
  return is_step ? get_time_s(earlier.back()) + get_median_interval_s(earlier) -
                       get_time_s(later.front())
                 : 0;
}

/// True if the time steps forward by about `step_s` before `run[index]`, but the position does not.
bool is_forward_step(const Run& run, std::size_t index, double step_s, double interval_s) {
  const auto get_step_m = [&](std::size_t end) {
    return end == 0 || end == run.size()
               ? 0
               : get_geodesic_distance_m(run[end - 1]->position, run[end]->position);
  };
  const double excess_s = get_time_s(run[index]) - get_time_s(run[index - 1]) - interval_s;
  return std::abs(excess_s - step_s) <= std::min(2 * interval_s + step_s / 100, step_s / 2) &&
         get_step_m(index) <= 2 * std::max(get_step_m(index - 1), get_step_m(index + 1)) + noise_m;
}

void shift_points(std::span<RecordedPoint* const> points, double offset_s) {
  for (RecordedPoint* point : points) {
    point->time_s = get_time_s(point) + offset_s;
  }
}

/// If a forward step cancels the backward one between the runs, only the points between the two
/// steps have wrong times. Corrects those, and returns whether there are any. A logger's pause
/// looks like such a step, so they must be fewer than the points of either run.
bool correct_temporary_error(const Run& earlier, const Run& later, double step_s) {
  const double earlier_interval_s = get_median_interval_s(earlier);
  const double later_interval_s = get_median_interval_s(later);
  for (std::size_t count = 1; count < std::min(earlier.size(), later.size()); ++count) {
    if (is_forward_step(later, count, step_s, later_interval_s)) {
      shift_points(std::span(later).first(count), step_s);
      return true;
    }
    if (is_forward_step(earlier, earlier.size() - count, step_s, earlier_interval_s)) {
      shift_points(std::span(earlier).last(count), -step_s);
      return true;
    }
  }
  return false;
}

/// `runs[index]` is `offsets_s[index]` behind the clock of the first.
void shift_runs(std::span<const Run> runs, std::span<const double> offsets_s) {
  const double kept_offset_s =
      offsets_s[std::ranges::max_element(runs, {}, &Run::size) - runs.begin()];
  for (std::size_t index = 0; index < runs.size(); ++index) {
    shift_points(runs[index], offsets_s[index] - kept_offset_s);
  }
}

}  // namespace

void remove_clock_steps(Recording& recording) {
  std::vector<Run> runs;
  for (RecordedPoint& point : recording.points) {
    if (point.time_s) {
      if (runs.empty() || *point.time_s < get_time_s(runs.back().back())) {
        runs.emplace_back();
      }
      runs.back().push_back(&point);
    }
  }
  std::vector<double> offsets_s = {0};
  for (std::size_t index = 1; index < runs.size(); ++index) {
    const double step_s = find_step_s(runs[index - 1], runs[index]);
    offsets_s.push_back(offsets_s.back());
    if (step_s > 0 && correct_temporary_error(runs[index - 1], runs[index], step_s)) {
      recording.changes.push_back(
          fmt::format("a temporary clock error of {:.0f} s is corrected", step_s));
    } else if (step_s > 0) {
      offsets_s.back() += step_s;
      recording.changes.push_back(fmt::format(
          "the clock steps back by {:.0f} s; the times of the shorter part are shifted", step_s));
    }
  }
  if (offsets_s.back() > 0) {
    shift_runs(runs, offsets_s);
  }
}

}  // namespace ridgeline
