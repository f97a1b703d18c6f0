#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "parallel/task_runner.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

struct Antenna {
  Vector2 position_m;
  /// Above the ground.
  double height_m = 0;
  /// Of an aircraft that carries the antenna. If it is not 0, the path is clear of the clutter that
  /// the log-distance model includes: it has the loss of free space and of diffraction alone.
  double altitude_m = 0;
};

/// The loss that a scenario's terrain adds to the log-distance path loss. That loss describes level
/// ground, so it already includes the diffraction loss of level ground. Thread-safe.
class TerrainLossModel {
 public:
  /// Without a grid, the ground is level.
  explicit TerrainLossModel(const Scenario& scenario);

  /// With `TerrainModel::delta_bullington`, the result is negative where height gives a gain.
  [[nodiscard]] double compute_loss_db(const Antenna& first, const Antenna& second) const;

 private:
  /// The terms that depend only on the distance.
  struct DistanceTerms {
    /// Delta-Bullington loss over level ground at `reference_antenna_height_m`.
    double level_ground_loss_db = 0;
    /// The gain that reduces the log-distance path loss to that of free space, and at least 0.
    double max_gain_db = 0;
  };

  /// `compute_loss_db` for the horizontal distance.
  [[nodiscard]] double compute_path_loss_db(const Antenna& first, const Antenna& second,
                                            double distance_m) const;
  /// Returns the part of `buffer_m` that holds the ground elevations from `first_m` to `second_m`.
  [[nodiscard]] std::span<const float> sample_profile(Vector2 first_m, Vector2 second_m,
                                                      std::span<float> buffer_m) const;
  [[nodiscard]] DistanceTerms interpolate_terms(double distance_m) const;

  Terrain terrain_;
  /// At equal steps of the square root of the distance, from 1 m.
  std::vector<DistanceTerms> distance_terms_;
};

/// The terrain loss of every link. A terrain profile costs as much as 100 other link evaluations,
/// so a radio's links are recomputed only once it has moved by `update_distance_m`.
class TerrainLosses {
 public:
  static constexpr double update_distance_m = 25;

  /// The losses are 0 until the first `move_radios`.
  explicit TerrainLosses(const Scenario& scenario);

  void move_radios(std::span<const Vector2> positions_m, const TaskRunner& run_parts);
  /// Takes effect at the next `move_radios`.
  void set_altitude(std::size_t radio, double altitude_m);
  /// Indexed by the radio at the other end. Symmetric.
  [[nodiscard]] std::span<const float> get_losses_db(std::size_t radio) const {
    return std::span(losses_db_).subspan(radio * positions_m_.size(), positions_m_.size());
  }

 private:
  [[nodiscard]] Antenna get_antenna(std::size_t radio) const {
    return {positions_m_[radio], antenna_heights_m_[radio], altitudes_m_[radio]};
  }

  TerrainLossModel model_;
  /// The positions for which `losses_db_` holds.
  std::vector<Vector2> positions_m_;
  std::vector<double> antenna_heights_m_;
  std::vector<double> altitudes_m_;
  std::vector<float> losses_db_;
};

}  // namespace ridgeline
