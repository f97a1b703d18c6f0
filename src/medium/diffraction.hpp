#pragma once

#include <span>

namespace ridgeline {

/// Four thirds of the Earth's radius, for refraction in a standard atmosphere.
inline constexpr double effective_earth_radius_m = 4.0 / 3 * 6'371'000;
inline constexpr int max_profile_step_count = 256;

/// The geometry and frequency of a link over land, with vertical polarization.
struct RadioPath {
  /// Elevations at 2 to `max_profile_step_count` equal steps, including both ends.
  std::span<const float> profile_m;
  double distance_m = 0;
  /// Antenna heights above the ground.
  double first_height_m = 0;
  double second_height_m = 0;
  double frequency_mhz = 0;
  double earth_radius_m = effective_earth_radius_m;
};

double get_wavelength_m(double frequency_mhz);

/// Returns the Bullington loss of Recommendation ITU-R P.452, section 4.2.1.
double compute_bullington_loss_db(const RadioPath& path);
/// The closed form of `compute_bullington_loss_db` for level ground and equal antenna heights.
double compute_level_bullington_loss_db(double distance_m, double antenna_height_m,
                                        double frequency_mhz);
/// Returns `path` over the smooth surface of Attachment 2, section 5.1.6.3: the profile's
/// least-squares line, lowered by the highest obstruction, and at both ends at most the ground.
RadioPath make_smooth_path(const RadioPath& path);
/// Returns the median loss relative to free space by the complete delta-Bullington method of
/// Recommendation ITU-R P.452, section 4.2.3.
double compute_delta_bullington_loss_db(const RadioPath& path);

}  // namespace ridgeline
