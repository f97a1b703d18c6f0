#include "medium/link_model.hpp"

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numbers>

#include "medium/vector_clones.hpp"

namespace ridgeline {
namespace {

constexpr float infinity = std::numeric_limits<float>::infinity();
constexpr std::size_t batch_size = 64;

/// Returns the natural logarithm of `max(value, 1)` for a finite `value`, to within 3e-6. Unlike
/// `std::log`, the compiler vectorizes it.
float approximate_log(float value) {
  constexpr int mantissa_bit_count = 23;
  constexpr auto sqrt_half_bits = std::bit_cast<std::int32_t>(1 / std::numbers::sqrt2_v<float>);
  const auto bits = std::max(std::bit_cast<std::int32_t>(value), std::bit_cast<std::int32_t>(1.0F));
  const std::int32_t exponent = (bits - sqrt_half_bits) >> mantissa_bit_count;
  const auto mantissa = std::bit_cast<float>(bits - (exponent << mantissa_bit_count));
  // ln(mantissa) = 2 * atanh(ratio), where the magnitude of `ratio` is below 0.172.
  const float ratio = (mantissa - 1) / (mantissa + 1);
  const float square = ratio * ratio;
  return static_cast<float>(exponent) * std::numbers::ln2_v<float> +
         ratio * (2 + square * (2.0F / 3 + square * (2.0F / 5)));
}

/// Adds `margin_at_1m_db - slope_db * ln(squared_distances_m2[k])` to each `margins_db[k]`.
RIDGELINE_VECTOR_CLONES
void add_path_margins(std::span<const float> squared_distances_m2, float margin_at_1m_db,
                      float slope_db, std::span<float> margins_db) {
  for (std::size_t index = 0; index < squared_distances_m2.size(); ++index) {
    margins_db[index] += margin_at_1m_db - slope_db * approximate_log(squared_distances_m2[index]);
  }
}

}  // namespace

PathMargin::PathMargin(const ChannelParameters& channel)
    : at_1m_db(static_cast<float>(10 * channel.path_loss_exponent * std::log10(channel.range_m))),
      slope_db(static_cast<float>(5 * channel.path_loss_exponent * std::numbers::log10e)) {}

double MedianLinkModel::compute_margin_db(const Antenna& first, const Antenna& second) const {
  const auto distance_m = static_cast<float>(get_length(second.position_m - first.position_m));
  const float squared_distance_m2 = distance_m * distance_m;
  float margin_db = 0;
  add_path_margins({&squared_distance_m2, 1}, path_margin_.at_1m_db, path_margin_.slope_db,
                   {&margin_db, 1});
  return margin_db - terrain_model_.compute_loss_db(first, second);
}

LinkModel::LinkModel(const Scenario& scenario)
    : channel_(scenario.channel),
      path_margin_(channel_),
      shadowing_(scenario.seed, scenario.channel, scenario.get_radio_count()),
      partition_groups_(scenario.get_radio_count()),
      fault_losses_(scenario.get_radio_count(), -1) {
  for (std::size_t radio = 0; radio < scenario.get_radio_count(); ++radio) {
    positions_m_.push_back(scenario.get_track_state(radio, 0).position_m);
    if (!scenario.repeaters.empty()) {
      power_offsets_db_.push_back(static_cast<float>(scenario.get_power_offset_db(radio)));
    }
  }
  if (scenario.terrain.grid || !scenario.repeaters.empty()) {
    terrain_losses_.emplace(scenario);
    terrain_losses_->move_radios(positions_m_, run_serially);
  }
}

void LinkModel::move_radios(IncidentTimeS time_s, std::span<const Vector2> positions_m,
                            const TaskRunner& run_parts) {
  visit_indices(run_parts, positions_m.size(), [&](std::size_t radio) {
    shadowing_.move_radio(static_cast<RadioId>(radio), time_s,
                          get_length(positions_m[radio] - positions_m_[radio]));
    positions_m_[radio] = positions_m[radio];
  });
  if (terrain_losses_) {
    terrain_losses_->move_radios(positions_m, run_parts);
  }
}

void LinkModel::set_conditions(std::span<const RadioCondition> conditions) {
  for (std::size_t radio = 0; radio < conditions.size(); ++radio) {
    partition_groups_[radio] = conditions[radio].partition_group;
    fault_losses_[radio] = conditions[radio].loss;
  }
  has_loss_fault_ = std::ranges::any_of(fault_losses_, [](double loss) { return loss >= 0; });
}

void LinkModel::fill_margins(RadioId sender, std::span<const RadioId> receivers,
                             std::span<float> margins_db) const {
  shadowing_.fill_shadowing(sender, receivers, margins_db);
  const Vector2 sender_m = positions_m_[sender];
  const std::uint32_t sender_group = partition_groups_[sender];
  std::array<float, batch_size> squared_distances_m2;
  for (std::size_t begin = 0; begin < receivers.size(); begin += batch_size) {
    const std::size_t count = std::min(batch_size, receivers.size() - begin);
    for (std::size_t index = 0; index < count; ++index) {
      const RadioId receiver = receivers[begin + index];
      const Vector2 offset_m = positions_m_[receiver] - sender_m;
      squared_distances_m2[index] =
          static_cast<float>(offset_m.east * offset_m.east + offset_m.north * offset_m.north);
      if (receiver == sender || partition_groups_[receiver] != sender_group) {
        margins_db[begin + index] = -infinity;
      }
    }
    add_path_margins(std::span(squared_distances_m2).first(count), path_margin_.at_1m_db,
                     path_margin_.slope_db, margins_db.subspan(begin));
  }
  if (terrain_losses_) {
    const std::span<const float> losses_db = terrain_losses_->get_losses_db(sender);
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      margins_db[index] -= losses_db[receivers[index]];
    }
  }
}

void LinkModel::fill_two_way_margins(RadioId radio, std::span<const RadioId> others,
                                     std::span<float> margins_db) const {
  fill_margins(radio, others, margins_db);
  if (!power_offsets_db_.empty()) {
    for (std::size_t index = 0; index < others.size(); ++index) {
      margins_db[index] += std::min(power_offsets_db_[radio], power_offsets_db_[others[index]]);
    }
  }
}

float LinkModel::get_margin_db(RadioId sender, RadioId receiver) const {
  float margin_db = 0;
  fill_margins(sender, {&receiver, 1}, {&margin_db, 1});
  return margin_db;
}

}  // namespace ridgeline
