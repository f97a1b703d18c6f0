#pragma once

#include "medium/diffraction.hpp"

namespace ridgeline {

/// Returns the spherical-Earth diffraction loss of Recommendation ITU-R P.452, section 4.2.2.
/// Ignores `path.profile_m`.
double compute_spherical_earth_loss_db(const RadioPath& path);

}  // namespace ridgeline
