#include "fuzz/random_tracks.hpp"

#include <algorithm>
#include <vector>

#include "fuzz/random_choices.hpp"
#include "scenario/motion_validator.hpp"

namespace ridgeline {
namespace {

enum class Geometry : std::uint8_t { camp, field, chain, ring, canyon, squads };

/// Positions in units of `channel.range_m`, within 6 of the origin.
std::vector<Vector2> draw_layout(RandomGenerator& random, std::uint32_t radio_count) {
  const Geometry geometry =
      draw_choice(random, {Geometry::camp, Geometry::field, Geometry::field, Geometry::chain,
                           Geometry::ring, Geometry::canyon, Geometry::squads});
  const double spacing = draw_between(random, 0.3, 0.8);
  const std::uint32_t site_count = draw_count(random, 2, std::min(radio_count, 14U));
  const double spread = draw_choice(random, {0.0, 0.01, 0.05, 0.2});
  const RandomGenerator sites = random.derive(0);
  std::vector<Vector2> layout;
  for (std::uint32_t radio = 0; radio < radio_count; ++radio) {
    const std::uint32_t site = radio % site_count;
    Vector2 position = draw_offset(random, spread);
    if (geometry == Geometry::field) {
      position = draw_offset(random, spacing * std::sqrt(site_count));
    } else if (geometry == Geometry::chain) {
      position.east += spacing * (site - site_count / 2.0);
    } else if (geometry == Geometry::ring) {
      position = position + get_direction(1.0 * site / site_count) * (spacing * site_count / 6);
    } else if (geometry == Geometry::canyon && radio > 0) {
      position.east += radio % 2 == 0 ? 0.7 : -0.7;
    } else if (geometry == Geometry::squads) {
      RandomGenerator site_random = sites.derive(site);
      position = position + draw_offset(site_random, 0.7 * spacing * std::sqrt(site_count));
    }
    layout.push_back(position);
  }
  return layout;
}

/// The same for crews of up to 20.
std::vector<Vector2> draw_multihop_layout(RandomGenerator& random, std::uint32_t radio_count) {
  const Geometry geometry =
      draw_choice(random, {Geometry::chain, Geometry::ring, Geometry::squads});
  const double length = draw_between(random, 4, 6.5);
  const double width = geometry == Geometry::squads ? draw_between(random, 0.5, 2) : 0;
  const std::uint32_t crew_count = std::max(radio_count / 20, 18U);
  const double spread = draw_choice(random, {0.02, 0.05, 0.2});
  const RandomGenerator crews = random.derive(0);
  std::vector<Vector2> layout;
  for (std::uint32_t radio = 0; radio < radio_count; ++radio) {
    const double share = 1.0 * (radio % crew_count) / crew_count;
    const double side = crews.derive(radio % crew_count).draw_uniform() - 0.5;
    const Vector2 center = geometry == Geometry::ring
                               ? get_direction(share) * (length / std::numbers::pi)
                               : Vector2{length * (share - 0.5), width * side};
    layout.push_back(center + draw_offset(random, spread));
  }
  return layout;
}

/// One radio's track, as a series of maneuvers. A predictor fails most after a long straight run
/// or rest that ends in a reversal, a stop or a launch at the limit.
class TrackBuilder {
 public:
  TrackBuilder(RandomGenerator random, const MotionLimits& limits, Vector2 home_m,
               double roaming_radius_m)
      : random_(random),
        limits_(limits),
        validator_(limits),
        home_m_(home_m),
        roaming_radius_m_(roaming_radius_m),
        row_{0, home_m, false} {}

  Track build_track(double duration_s, double aboard_probability) {
    const double rest_probability = draw_choice(random_, {0.0, 0.2, 0.5, 0.9});
    while (row_.time_s < duration_s) {
      const bool was_aboard = row_.is_aboard;
      row_.is_aboard = draw_chance(random_, aboard_probability);
      turn_heading();
      if (row_.is_aboard && !was_aboard && draw_chance(random_, 0.7) && limits_.boarding_s > 0) {
        // The next maneuver starts at the first instant at which vehicle speeds are allowed.
        add_segment(limits_.boarding_s, draw_choice(random_, {0.0, 1.0}));
        turn_heading();
      }
      add_maneuver(draw_chance(random_, rest_probability));
    }
    track_.append_row(row_);
    return std::move(track_);
  }

 private:
  void turn_heading() {
    const Vector2 homeward_m = home_m_ - row_.position_m;
    if (get_length(homeward_m) > roaming_radius_m_) {
      heading_ = homeward_m / get_length(homeward_m);
    } else if (draw_chance(random_, 0.4)) {
      heading_ = heading_ * -1;
    } else if (draw_chance(random_, 0.8)) {
      heading_ = get_direction(random_.draw_uniform());
    }
  }

  void add_maneuver(bool is_resting) {
    // Binary fractions keep the times exact, and put them just before and after GNSS samples.
    const double duration_s =
        draw_choice(random_, {1.0 / 1024, 0.5, 1 - 1.0 / 1024, 3.0, 8.0, 20.0, 20.0, 45.0, 70.0});
    if (is_resting) {
      add_segment(duration_s, 0);
      return;
    }
    const double segment_s = draw_choice(random_, {0.25, 0.75, 1.0, 1.0, 1.0, 5.0});
    const double speed_share = draw_choice(random_, {1.0, 1.0, 1.0, 0.9, 0.5, 0.2});
    const double turn_probability = draw_choice(random_, {0.0, 0.0, 0.05, 0.5});
    const double end_s = row_.time_s + duration_s;
    while (row_.time_s < end_s) {
      add_segment(std::min(segment_s, end_s - row_.time_s), speed_share);
      if (draw_chance(random_, turn_probability)) {
        turn_heading();
      }
    }
  }

  /// Moves at `speed_share` of the highest speed that the limits allow for this segment.
  void add_segment(double duration_s, double speed_share) {
    track_.append_row(row_);
    validator_.add_row(row_);
    row_.time_s += duration_s;
    const double speed_mps = speed_share * validator_.get_speed_limit_mps(row_.time_s);
    row_.position_m = row_.position_m + heading_ * (speed_mps * duration_s);
  }

  RandomGenerator random_;
  MotionLimits limits_;
  MotionValidator validator_;
  Vector2 home_m_;
  double roaming_radius_m_;
  Vector2 heading_{1, 0};
  /// The next row. Its `is_aboard` may still change.
  TrackRow row_;
  Track track_;
};

Tracks build_tracks(RandomGenerator random, const Scenario& scenario, std::uint32_t radio_count,
                    decltype(draw_layout)& draw_positions) {
  const double range_m = scenario.channel.range_m;
  const Vector2 center_m = draw_offset(random, draw_choice(random, {0.0, 5'000.0, 40'000.0}));
  const double driver_share = draw_choice(random, {0.0, 0.1, 0.3, 1.0});
  const double roaming_radius_m = range_m * draw_choice(random, {0.02, 0.1, 0.1, 0.5, 2.0});
  std::vector<Vector2> layout = draw_positions(random, radio_count);
  // Radio numbers decide slots, so they must not follow the geometry.
  for (std::uint32_t index = radio_count - 1; index > 0; --index) {
    std::swap(layout[index], layout[random.draw_index(index + 1)]);
  }
  Tracks tracks;
  for (const Vector2 position : layout) {
    const double aboard_probability =
        draw_chance(random, driver_share) ? draw_choice(random, {0.3, 0.7, 1.0}) : 0;
    TrackBuilder builder(random.derive(tracks.size()), scenario.motion,
                         center_m + position * range_m, roaming_radius_m);
    tracks.push_back(builder.build_track(scenario.duration_s, aboard_probability));
  }
  return tracks;
}

}  // namespace

Tracks draw_tracks(RandomGenerator random, const Scenario& scenario, std::uint32_t radio_count) {
  return build_tracks(random, scenario, radio_count, draw_layout);
}

Tracks draw_multihop_tracks(RandomGenerator random, const Scenario& scenario,
                            std::uint32_t radio_count) {
  return build_tracks(random, scenario, radio_count, draw_multihop_layout);
}

}  // namespace ridgeline
