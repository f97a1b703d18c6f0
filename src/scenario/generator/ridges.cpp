#include "scenario/generator/ridges.hpp"

#include <cmath>
#include <limits>

#include "scenario/random.hpp"
#include "scenario/tracks.hpp"

namespace ridgeline {
namespace {

constexpr double cell_size_m = 75;

/// Perlin's gradient noise on a square lattice with a random offset.
class GradientNoise {
 public:
  /// The magnitude that about 5% of the values exceed.
  static constexpr double typical_peak = 0.45;

  GradientNoise(RandomGenerator random, double wavelength_m)
      : offset_{random.draw_uniform(), random.draw_uniform()},
        random_(random),
        wavelength_m_(wavelength_m) {}

  [[nodiscard]] double get_value(Vector2 position_m) const {
    const Vector2 point = position_m / wavelength_m_ + offset_;
    const Vector2 corner{std::floor(point.east), std::floor(point.north)};
    const auto interpolate_row = [&](double north) {
      return interpolate(get_ramp({corner.east, north}, point),
                         get_ramp({corner.east + 1, north}, point), point.east - corner.east);
    };
    return interpolate(interpolate_row(corner.north), interpolate_row(corner.north + 1),
                       point.north - corner.north);
  }

 private:
  static double interpolate(double first, double second, double fraction) {
    return first + (second - first) * fraction * fraction * (3 - 2 * fraction);
  }

  /// Returns the value at `point` of a plane with a random gradient through the lattice `node`.
  [[nodiscard]] double get_ramp(Vector2 node, Vector2 point) const {
    RandomGenerator random =
        random_.derive(std::llround(node.east)).derive(std::llround(node.north));
    const Vector2 gradient{random.draw_symmetric(1), random.draw_symmetric(1)};
    return gradient.east * (point.east - node.east) + gradient.north * (point.north - node.north);
  }

  Vector2 offset_;
  RandomGenerator random_;
  double wavelength_m_;
};

/// Three octaves of ridges, each with crests where its noise is 0, on a smooth base.
double get_elevation_m(const RidgeSettings& settings, Vector2 position_m) {
  constexpr int octave_count = 3;
  constexpr double octave_gain = 0.45;
  constexpr double base_gain = 1.1;
  constexpr double base_wavelength_ratio = 3;
  // Cancels the mean of the octaves.
  constexpr double crest_height = 0.27;
  // The exponential flattens the lowlands and steepens the summits, as erosion does.
  constexpr double concavity = 1.4;
  const RandomGenerator random(settings.seed, RandomStream::terrain);
  double wavelength_m = settings.ridge_spacing_m;
  const GradientNoise base(random.derive(octave_count), base_wavelength_ratio * wavelength_m);
  double height = crest_height + base_gain * base.get_value(position_m);
  double gain = 1;
  for (int octave = 0; octave < octave_count; ++octave) {
    const GradientNoise noise(random.derive(octave), wavelength_m);
    height -= gain * std::abs(noise.get_value(position_m));
    gain *= octave_gain;
    wavelength_m /= 2;
  }
  return std::exp(concavity * height) / concavity * settings.relief_m / GradientNoise::typical_peak;
}

}  // namespace

RidgeSettings read_ridge_settings(TableReader& table) {
  RidgeSettings settings;
  table.read_number("seed", settings.seed, {0, std::numeric_limits<std::uint32_t>::max()});
  table.read_number("size_m", settings.size_m, {1000, 2 * max_coordinate_m});
  table.read_number("relief_m", settings.relief_m, {0, 1000});
  // The finest octave needs at least two cells in a wavelength.
  table.read_number("ridge_spacing_m", settings.ridge_spacing_m,
                    {8 * cell_size_m, max_coordinate_m});
  table.reject_unknown_keys();
  return settings;
}

ElevationGrid generate_ridges(const RidgeSettings& settings) {
  const double half_count = std::ceil(settings.size_m / 2 / cell_size_m);
  ElevationGrid grid;
  grid.column_count = grid.row_count = 2 * static_cast<std::size_t>(half_count);
  grid.cell_size_m = {cell_size_m, cell_size_m};
  grid.southwest_m = grid.cell_size_m * (0.5 - half_count);
  for (std::size_t row = 0; row < grid.row_count; ++row) {
    for (std::size_t column = 0; column < grid.column_count; ++column) {
      const Vector2 cell{static_cast<double>(column), static_cast<double>(row)};
      grid.elevations_m.push_back(
          static_cast<float>(get_elevation_m(settings, grid.southwest_m + cell * cell_size_m)));
    }
  }
  return grid;
}

}  // namespace ridgeline
