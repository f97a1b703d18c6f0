#include "medium/terrain_loss.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "medium/diffraction.hpp"
#include "scenario/link_budget.hpp"

namespace ridgeline {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
/// Table entries per unit of `sqrt(distance_m)`. The table ends at 1,000 km.
constexpr double entries_per_root_m = 4;
constexpr std::size_t table_entry_count = 4000;

double compute_free_space_loss_db(double distance_m, double frequency_mhz) {
  return 20 * std::log10(4 * std::numbers::pi * distance_m / get_wavelength_m(frequency_mhz));
}

bool is_airborne(const Antenna& first, const Antenna& second) {
  return first.altitude_m > 0 || second.altitude_m > 0;
}

}  // namespace

TerrainLossModel::TerrainLossModel(const Scenario& scenario) : terrain_(scenario.terrain) {
  const std::array<float, max_profile_step_count + 1> level_profile_m{};
  const ChannelParameters& channel = scenario.channel;
  for (std::size_t index = 0; index < table_entry_count; ++index) {
    const double distance_m = std::pow(1 + static_cast<double>(index) / entries_per_root_m, 2);
    const double path_loss_db =
        get_link_budget_db(scenario.radio) +
        10 * channel.path_loss_exponent * std::log10(distance_m / channel.range_m);
    distance_terms_.push_back(
        {compute_delta_bullington_loss_db({level_profile_m, distance_m, reference_antenna_height_m,
                                           reference_antenna_height_m, terrain_.frequency_mhz}),
         std::max(path_loss_db - compute_free_space_loss_db(distance_m, terrain_.frequency_mhz),
                  0.0)});
  }
}

TerrainLossModel::DistanceTerms TerrainLossModel::interpolate_terms(double distance_m) const {
  const double position = (std::sqrt(distance_m) - 1) * entries_per_root_m;
  const std::size_t index = std::min(static_cast<std::size_t>(position), table_entry_count - 2);
  const double fraction = position - static_cast<double>(index);
  const DistanceTerms& lower = distance_terms_[index];
  const DistanceTerms& upper = distance_terms_[index + 1];
  return {std::lerp(lower.level_ground_loss_db, upper.level_ground_loss_db, fraction),
          std::lerp(lower.max_gain_db, upper.max_gain_db, fraction)};
}

std::span<const float> TerrainLossModel::sample_profile(Vector2 first_m, Vector2 second_m,
                                                        std::span<float> buffer_m) const {
  if (!terrain_.grid) {
    std::ranges::fill(buffer_m, 0.0F);
    return buffer_m;
  }
  const ElevationGrid& grid = *terrain_.grid;
  const double max_step_m = std::min(grid.cell_size_m.east, grid.cell_size_m.north);
  const auto step_count = static_cast<int>(std::clamp<double>(
      std::ceil(get_length(second_m - first_m) / max_step_m), 2, max_profile_step_count));
  const std::span<float> profile_m = buffer_m.first(step_count + 1);
  grid.fill_profile(first_m, (second_m - first_m) / step_count, profile_m);
  return profile_m;
}

double TerrainLossModel::compute_loss_db(const Antenna& first, const Antenna& second) const {
  const double distance_m = get_length(second.position_m - first.position_m);
  if (is_airborne(first, second)) {
    const double horizontal_m = std::max(distance_m, 1.0);
    const double slant_range_m = std::hypot(horizontal_m, second.altitude_m - first.altitude_m);
    return compute_path_loss_db(first, second, horizontal_m) +
           20 * std::log10(slant_range_m / horizontal_m);
  }
  const bool is_reference_path = !terrain_.grid && first.height_m == reference_antenna_height_m &&
                                 second.height_m == reference_antenna_height_m;
  return distance_m < 1 || is_reference_path ? 0 : compute_path_loss_db(first, second, distance_m);
}

double TerrainLossModel::compute_path_loss_db(const Antenna& first, const Antenna& second,
                                              double distance_m) const {
  std::array<float, max_profile_step_count + 1> profile_buffer_m;
  const RadioPath path{sample_profile(first.position_m, second.position_m, profile_buffer_m),
                       distance_m, first.height_m + first.altitude_m,
                       second.height_m + second.altitude_m, terrain_.frequency_mhz};
  if (terrain_.model == TerrainModel::pessimistic) {
    const double level_ground_loss_db = compute_level_bullington_loss_db(
        distance_m, terrain_.antenna_height_m, terrain_.frequency_mhz);
    return std::max(compute_bullington_loss_db(path) - level_ground_loss_db, 0.0);
  }
  const DistanceTerms terms = interpolate_terms(distance_m);
  const double included_loss_db =
      is_airborne(first, second) ? terms.max_gain_db : terms.level_ground_loss_db;
  return std::max(compute_delta_bullington_loss_db(path) - included_loss_db, -terms.max_gain_db);
}

TerrainLosses::TerrainLosses(const Scenario& scenario)
    : model_(scenario),
      positions_m_(scenario.get_radio_count(), {infinity, infinity}),
      altitudes_m_(positions_m_.size()),
      losses_db_(positions_m_.size() * positions_m_.size()) {
  for (std::size_t radio = 0; radio < positions_m_.size(); ++radio) {
    antenna_heights_m_.push_back(scenario.get_antenna_height_m(radio));
  }
}

void TerrainLosses::set_altitude(std::size_t radio, double altitude_m) {
  if (std::exchange(altitudes_m_[radio], altitude_m) != altitude_m) {
    positions_m_[radio] = {infinity, infinity};
  }
}

void TerrainLosses::move_radios(std::span<const Vector2> positions_m, const TaskRunner& run_parts) {
  const std::size_t radio_count = positions_m_.size();
  std::vector<std::size_t> moved_radios;
  std::vector<bool> has_moved(radio_count);
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    if (get_length(positions_m[radio] - positions_m_[radio]) >= update_distance_m) {
      positions_m_[radio] = positions_m[radio];
      moved_radios.push_back(radio);
      has_moved[radio] = true;
    }
  }
  run_parts([&](std::size_t part_index, std::size_t part_count) {
    for (std::size_t other = part_index; other < radio_count; other += part_count) {
      for (const std::size_t moved : moved_radios) {
        if (!has_moved[other] || other < moved) {
          losses_db_[moved * radio_count + other] = losses_db_[other * radio_count + moved] =
              static_cast<float>(model_.compute_loss_db(get_antenna(moved), get_antenna(other)));
        }
      }
    }
  });
}

}  // namespace ridgeline
