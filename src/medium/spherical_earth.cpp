#include "medium/spherical_earth.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ridgeline {
namespace {

constexpr double land_permittivity = 22;
constexpr double land_conductivity_s_per_m = 0.003;
/// The reflection point is undefined for an antenna height of 0.
constexpr double min_height_m = 0.001;

constexpr double square(double value) { return value * value; }

/// Returns the distance term F(X).
double compute_distance_term_db(double normalized_distance) {
  return normalized_distance >= 1.6
             ? 11 + 10 * std::log10(normalized_distance) - 17.6 * normalized_distance
             : -20 * std::log10(normalized_distance) -
                   5.6488 * std::pow(normalized_distance, 1.425);
}

/// Returns the height gain G(Y), without its lower bound.
double compute_height_gain_db(double normalized_height) {
  return normalized_height > 2
             ? 17.6 * std::sqrt(normalized_height - 1.1) - 5 * std::log10(normalized_height - 1.1) -
                   8
             : 20 * std::log10(normalized_height * (1 + 0.1 * square(normalized_height)));
}

/// Returns the first term of the residue series, section 4.2.2.1, for `earth_radius_m`.
double compute_first_term_loss_db(const RadioPath& path, double earth_radius_m) {
  const double frequency_ghz = path.frequency_mhz / 1000;
  const double earth_radius_km = earth_radius_m / 1000;
  const double scale = std::cbrt(earth_radius_km * frequency_ghz);
  const double squared_conductivity = square(18 * land_conductivity_s_per_m / frequency_ghz);
  const double squared_admittance = square(0.036 / scale) *
                                    (square(land_permittivity) + squared_conductivity) /
                                    std::sqrt(square(land_permittivity - 1) + squared_conductivity);
  const double beta = (1 + 1.6 * squared_admittance + 0.67 * square(squared_admittance)) /
                      (1 + 4.5 * squared_admittance + 1.53 * square(squared_admittance));
  const double normalized_distance =
      21.88 * beta * scale / earth_radius_km * path.distance_m / 1000;
  const double height_scale_per_m = 0.9575 * square(beta) * frequency_ghz / scale;
  const double min_gain_db = 2 + 10 * std::log10(squared_admittance);
  return -compute_distance_term_db(normalized_distance) -
         std::max(compute_height_gain_db(height_scale_per_m * path.first_height_m), min_gain_db) -
         std::max(compute_height_gain_db(height_scale_per_m * path.second_height_m), min_gain_db);
}

/// Returns the ray's clearance at the reflection point, as a share of the clearance that is
/// required for zero loss. Requires a path within the line of sight.
double compute_clearance_share(const RadioPath& path) {
  const double height_sum_m = path.first_height_m + path.second_height_m;
  const double asymmetry = (path.first_height_m - path.second_height_m) / height_sum_m;
  const double curvature = square(path.distance_m) / (4 * path.earth_radius_m * height_sum_m);
  const double root = std::sqrt((curvature + 1) / (3 * curvature));
  const double cosine = std::clamp(1.5 * asymmetry / (root * (curvature + 1)), -1.0, 1.0);
  const double offset = 2 * root * std::cos((std::numbers::pi + std::acos(cosine)) / 3);
  const double first_m = path.distance_m * (1 + offset) / 2;
  const double second_m = path.distance_m - first_m;
  const double clearance_m =
      ((path.first_height_m - square(first_m) / (2 * path.earth_radius_m)) * second_m +
       (path.second_height_m - square(second_m) / (2 * path.earth_radius_m)) * first_m) /
      path.distance_m;
  const double fresnel_radius_m =
      std::sqrt(first_m * second_m * get_wavelength_m(path.frequency_mhz) / path.distance_m);
  return clearance_m / (0.552 * fresnel_radius_m);
}

}  // namespace

double compute_spherical_earth_loss_db(const RadioPath& path) {
  RadioPath raised_path = path;
  raised_path.first_height_m = std::max(path.first_height_m, min_height_m);
  raised_path.second_height_m = std::max(path.second_height_m, min_height_m);
  // The Earth radius at which the line of sight just touches the surface.
  const double grazing_radius_m =
      square(path.distance_m /
             (std::sqrt(raised_path.first_height_m) + std::sqrt(raised_path.second_height_m))) /
      2;
  if (grazing_radius_m >= path.earth_radius_m) {
    return compute_first_term_loss_db(raised_path, path.earth_radius_m);
  }
  const double clearance_share = compute_clearance_share(raised_path);
  if (clearance_share >= 1) {
    return 0;
  }
  return (1 - clearance_share) *
         std::max(compute_first_term_loss_db(raised_path, grazing_radius_m), 0.0);
}

}  // namespace ridgeline
