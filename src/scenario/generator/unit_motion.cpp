#include "scenario/generator/unit_motion.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/generator/locomotion.hpp"
#include "scenario/track_stepper.hpp"

namespace ridgeline {
namespace {

/// Returns the element of `path` for a follower that is `lag_s` behind the leader at `elapsed_s`.
Vector2 get_lagged_point(const std::vector<Vector2>& path, std::size_t elapsed_s,
                         std::size_t lag_s) {
  return path[std::min(elapsed_s - std::min(elapsed_s, lag_s), path.size() - 1)];
}

/// Moves all members of one unit in lockstep through a random sequence of activities.
class UnitMotion {
 public:
  UnitMotion(const Unit& unit, const GeneratorSettings& settings, const MotionLimits& limits,
             IncidentTimeS duration_s, RandomGenerator random)
      : unit_(unit),
        settings_(settings),
        limits_(limits),
        duration_s_(duration_s),
        departure_s_(unit.departure_s),
        random_(random) {
    const double spread_m = unit.is_always_driving ? 0 : unit.spread_m;
    for (std::uint32_t index = 0; index < unit.member_count; ++index) {
      members_.emplace_back(limits, unit.start_m + draw_in_disk(random_, spread_m),
                            unit.is_always_driving);
      // Log-uniform: some members barely move while they work, and others never stand still.
      work_paces_.push_back(std::exp(draw_between(random_, std::log(0.12), 0)));
    }
  }

  Tracks generate_tracks() {
    if (unit_.is_always_driving) {
      wait_aboard(limits_.boarding_s);
    }
    while (get_time_s() < duration_s_) {
      if (unit_.is_always_driving) {
        drive_trip();
      } else if (get_time_s() >= departure_s_) {
        departure_s_ = std::numeric_limits<double>::infinity();
        board_and_drive();
      } else {
        perform_activity(draw_activity());
      }
    }
    Tracks tracks;
    for (TrackStepper& member : members_) {
      tracks.push_back(member.take_track());
    }
    return tracks;
  }

 private:
  [[nodiscard]] double get_time_s() const { return members_.front().get_last_row().time_s; }

  [[nodiscard]] Vector2 get_position_m(std::size_t index) const {
    return members_[index].get_last_row().position_m;
  }

  [[nodiscard]] Vector2 get_center_m() const {
    Vector2 sum_m;
    for (const TrackStepper& member : members_) {
      sum_m = sum_m + member.get_last_row().position_m;
    }
    return sum_m / static_cast<double>(members_.size());
  }

  /// Moves each member toward `get_target_m(member_index, elapsed_s)` once a second.
  template <typename GetTarget>
  void move_members(double duration_s, bool is_aboard, GetTarget get_target_m) {
    const double end_s = std::min<double>(get_time_s() + duration_s, duration_s_);
    for (std::size_t elapsed_s = 1; get_time_s() < end_s; ++elapsed_s) {
      for (std::size_t index = 0; index < members_.size(); ++index) {
        members_[index].step_toward(unit_.clamp_position_m(get_target_m(index, elapsed_s)),
                                    is_aboard);
      }
    }
  }

  /// Returns a duration that ends at the departure at the latest.
  double draw_duration_s(double min_s, double max_s) {
    return std::min(draw_between(random_, min_s, max_s), departure_s_ - get_time_s());
  }

  Activity draw_activity() {
    ActivityWeights sums{};
    std::partial_sum(unit_.activity_weights.begin(), unit_.activity_weights.end(), sums.begin());
    const double draw = random_.draw_uniform() * sums.back();
    return static_cast<Activity>(std::upper_bound(sums.begin(), sums.end(), draw) - sums.begin());
  }

  void perform_activity(Activity activity) {
    switch (activity) {
      case Activity::work:
        return work_in_area();
      case Activity::rest:
        return hold_positions(draw_duration_s(180, 900), false);
      case Activity::hike:
        return hike_in_file();
      case Activity::drive:
        return board_and_drive();
    }
  }

  void hold_positions(double duration_s, bool is_aboard) {
    move_members(duration_s, is_aboard, [&](std::size_t index, std::size_t /*elapsed_s*/) {
      return get_position_m(index);
    });
  }

  /// Each member walks between its own random points around the unit's center.
  void work_in_area() {
    constexpr double arrival_distance_m = 10;
    const Vector2 center_m = get_center_m();
    std::vector<Walker> walkers;
    std::vector<Vector2> destinations_m;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      walkers.emplace_back(random_, work_paces_[index]);
      destinations_m.push_back(get_position_m(index));
    }
    move_members(draw_duration_s(480, 1560), false,
                 [&](std::size_t index, std::size_t /*elapsed_s*/) {
                   const Vector2 position_m = get_position_m(index);
                   if (get_length(destinations_m[index] - position_m) < arrival_distance_m) {
                     destinations_m[index] = center_m + draw_in_disk(random_, unit_.spread_m);
                   }
                   return position_m +
                          walkers[index].draw_step_m(random_, destinations_m[index] - position_m);
                 });
  }

  /// Each member repeats the leader's steps a few seconds later.
  void hike_in_file() {
    constexpr std::size_t member_lag_s = 3;
    constexpr double arrival_distance_m = 20;
    const double duration_s = draw_duration_s(480, 1320);
    const Vector2 center_m = get_center_m();
    Walker leader(random_, 1);
    Vector2 destination_m = center_m;
    std::vector<Vector2> path = {center_m};
    while (static_cast<double>(path.size()) <= duration_s) {
      if (get_length(destination_m - path.back()) < arrival_distance_m) {
        destination_m = unit_.draw_destination_m(random_);
      }
      path.push_back(path.back() + leader.draw_step_m(random_, destination_m - path.back()));
    }
    move_members(duration_s, false, [&](std::size_t index, std::size_t elapsed_s) {
      return get_position_m(index) + get_lagged_point(path, elapsed_s, index * member_lag_s) -
             get_lagged_point(path, elapsed_s - 1, index * member_lag_s);
    });
  }

  void gather_members() {
    const double speed_mps = std::min(1.6, 0.9 * limits_.foot_speed_mps);
    const Vector2 center_m = get_center_m();
    double max_distance_m = 0;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      max_distance_m = std::max(max_distance_m, get_length(center_m - get_position_m(index)));
    }
    move_members(
        max_distance_m / speed_mps, false, [&](std::size_t index, std::size_t /*elapsed_s*/) {
          const Vector2 offset_m = center_m - get_position_m(index);
          return get_position_m(index) + offset_m / std::max(1.0, get_length(offset_m) / speed_mps);
        });
  }

  void wait_aboard(double duration_s) { hold_positions(duration_s, true); }

  /// The unit's vehicles take the same road a few seconds apart. Returns its length in meters.
  double drive_trip() {
    constexpr std::size_t vehicle_lag_s = 4;
    const Vector2 destination_m = unit_.draw_destination_m(random_);
    const std::vector<Vector2> path = draw_trip(random_, get_center_m(), destination_m, limits_);
    const auto get_lag_s = [&](std::size_t index) {
      return index / settings_.vehicle_capacity * vehicle_lag_s;
    };
    move_members(static_cast<double>(path.size() + get_lag_s(members_.size() - 1)), true,
                 [&](std::size_t index, std::size_t elapsed_s) {
                   return get_lagged_point(path, elapsed_s, get_lag_s(index));
                 });
    double length_m = 0;
    for (std::size_t index = 1; index < path.size(); ++index) {
      length_m += get_length(path[index] - path[index - 1]);
    }
    return length_m;
  }

  void board_and_drive() {
    gather_members();
    wait_aboard(limits_.boarding_s + draw_between(random_, 1, 60));
    double length_m = 0;
    do {
      length_m += drive_trip();
    } while (length_m < settings_.min_drive_m);
    wait_aboard(draw_between(random_, 5, 45));
  }

  const Unit& unit_;
  const GeneratorSettings& settings_;
  MotionLimits limits_;
  IncidentTimeS duration_s_;
  /// Infinite once the unit has departed.
  double departure_s_;
  RandomGenerator random_;
  std::vector<TrackStepper> members_;
  std::vector<double> work_paces_;
};

}  // namespace

Tracks generate_unit_tracks(const Unit& unit, const GeneratorSettings& settings,
                            const MotionLimits& limits, IncidentTimeS duration_s,
                            RandomGenerator random) {
  return UnitMotion(unit, settings, limits, duration_s, random).generate_tracks();
}

}  // namespace ridgeline
