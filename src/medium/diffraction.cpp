#include "medium/diffraction.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "medium/spherical_earth.hpp"

namespace ridgeline {
namespace {

constexpr double speed_of_light_mps = 299'792'458;
constexpr std::array<float, max_profile_step_count + 1> level_profile_m{};

/// A Fresnel-Kirchhoff parameter is the result times `sqrt(2 * distance_m / wavelength_m)`.
///
/// With `height` measured from the line between the antennas, a point has the parameter
/// `height / sqrt(x * (distance - x))`. If no point is above the line, the highest parameter
/// counts. Otherwise the steepest rays from both antennas meet at the Bullington point, whose
/// parameter is the geometric mean of their slopes.
double find_profile_slope(const RadioPath& path) {
  const float* profile_m = path.profile_m.data();
  const auto step_count = static_cast<int>(path.profile_m.size()) - 1;
  const auto first_height_m = static_cast<float>(profile_m[0] + path.first_height_m);
  const float rise_m = profile_m[step_count] - profile_m[0] +
                       static_cast<float>(path.second_height_m - path.first_height_m);
  const auto bulge_m =
      static_cast<float>(path.distance_m * path.distance_m / (2 * path.earth_radius_m));
  const float step = 1.0F / static_cast<float>(step_count);
  // Horizontal distances are shares of `distance_m`. The loop is a SIMD reduction.
  float first_slope = 0;
  float second_slope = 0;
  float min_squared_clearance = std::numeric_limits<float>::max();
#pragma omp simd reduction(max : first_slope, second_slope) reduction(min : min_squared_clearance)
  for (int index = 1; index < step_count; ++index) {
    const float share = static_cast<float>(index) * step;
    const float product = share * (1 - share);
    const float height_m = profile_m[index] - first_height_m + bulge_m * product - rise_m * share;
    const float scaled_height_m = height_m / product;
    first_slope = std::max(first_slope, scaled_height_m * (1 - share));
    second_slope = std::max(second_slope, scaled_height_m * share);
    min_squared_clearance = std::min(min_squared_clearance, scaled_height_m * height_m);
  }
  return (first_slope > 0 ? std::sqrt(first_slope * second_slope)
                          : -std::sqrt(min_squared_clearance)) /
         path.distance_m;
}

double convert_slope_to_loss_db(double slope, double distance_m, double frequency_mhz) {
  const double parameter = slope * std::sqrt(2 * distance_m / get_wavelength_m(frequency_mhz));
  if (parameter <= -0.78) {
    return 0;
  }
  const double shifted = parameter - 0.1;
  const double knife_edge_db = 6.9 + 20 * std::log10(std::sqrt(shifted * shifted + 1) + shifted);
  return knife_edge_db + (1 - std::exp(-knife_edge_db / 6)) * (10 + 0.02 * distance_m / 1000);
}

}  // namespace

RadioPath make_smooth_path(const RadioPath& path) {
  const float* profile_m = path.profile_m.data();
  const auto step_count = static_cast<int>(path.profile_m.size()) - 1;
  const float step = 1.0F / static_cast<float>(step_count);
  const float ground_rise_m = profile_m[step_count] - profile_m[0];
  const auto first_height_m = static_cast<float>(path.first_height_m);
  const auto height_rise_m = static_cast<float>(path.second_height_m - path.first_height_m);
  // Elevations are relative to the line between the ends of the profile, so both ends are 0.
  float sum_m = 0;
  float moment_m = 0;
  float max_obstruction_m = 0;
  float first_slope = 0;
  float second_slope = 0;
#pragma omp simd reduction(+ : sum_m, moment_m) \
    reduction(max : max_obstruction_m, first_slope, second_slope)
  for (int index = 1; index < step_count; ++index) {
    const float share = static_cast<float>(index) * step;
    const float elevation_m = profile_m[index] - profile_m[0] - ground_rise_m * share;
    sum_m += elevation_m;
    moment_m += elevation_m * share;
    const float obstruction_m = elevation_m - first_height_m - height_rise_m * share;
    const float scaled_obstruction_m = obstruction_m / (share * (1 - share));
    max_obstruction_m = std::max(max_obstruction_m, obstruction_m);
    first_slope = std::max(first_slope, scaled_obstruction_m * (1 - share));
    second_slope = std::max(second_slope, scaled_obstruction_m * share);
  }
  float first_surface_m = (4 * sum_m - 6 * moment_m) * step;
  float second_surface_m = (6 * moment_m - 2 * sum_m) * step;
  if (max_obstruction_m > 0) {
    first_surface_m -= max_obstruction_m * first_slope / (first_slope + second_slope);
    second_surface_m -= max_obstruction_m * second_slope / (first_slope + second_slope);
  }
  RadioPath smooth_path = path;
  smooth_path.profile_m = std::span(level_profile_m).first(path.profile_m.size());
  smooth_path.first_height_m -= std::min(first_surface_m, 0.0F);
  smooth_path.second_height_m -= std::min(second_surface_m, 0.0F);
  return smooth_path;
}

double get_wavelength_m(double frequency_mhz) { return speed_of_light_mps / (frequency_mhz * 1e6); }

double compute_bullington_loss_db(const RadioPath& path) {
  return convert_slope_to_loss_db(find_profile_slope(path), path.distance_m, path.frequency_mhz);
}

double compute_level_bullington_loss_db(double distance_m, double antenna_height_m,
                                        double frequency_mhz) {
  const double midpoint_height_m =
      distance_m * distance_m / (8 * effective_earth_radius_m) - antenna_height_m;
  const double slope = midpoint_height_m < 0
                           ? 2 * midpoint_height_m / distance_m
                           : distance_m / (2 * effective_earth_radius_m) -
                                 std::sqrt(2 * antenna_height_m / effective_earth_radius_m);
  return convert_slope_to_loss_db(slope, distance_m, frequency_mhz);
}

double compute_delta_bullington_loss_db(const RadioPath& path) {
  const RadioPath smooth_path = make_smooth_path(path);
  const double spherical_db = compute_spherical_earth_loss_db(smooth_path);
  const double delta_db =
      spherical_db > 0 ? std::max(spherical_db - compute_bullington_loss_db(smooth_path), 0.0) : 0;
  return compute_bullington_loss_db(path) + delta_db;
}

}  // namespace ridgeline
