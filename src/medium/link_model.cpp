#include "medium/link_model.hpp"

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>

#include "medium/decibels.hpp"
#include "medium/radio_deviation.hpp"
#include "protocol/platform/vector_clones.hpp"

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
    if (!scenario.repeaters.empty() || has_unequal_radios(channel_)) {
      const RadioDeviation deviation = draw_radio_deviation(scenario, radio);
      gains_.push_back({static_cast<float>(scenario.get_power_offset_db(radio)),
                        static_cast<float>(deviation.tx_power_db),
                        static_cast<float>(-deviation.get_threshold_db())});
    }
  }
  if (std::ranges::any_of(scenario.faults, has_foreign_transmitter)) {
    foreign_links_.emplace(scenario).move_radios(0, positions_m_);
  }
  if (scenario.terrain.grid || !scenario.repeaters.empty() ||
      std::ranges::count(scenario.faults, FaultKind::airborne, &Fault::kind) > 0) {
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
  if (foreign_links_) {
    foreign_links_->move_radios(time_s, positions_m);
  }
  if (has_carrier_) {
    update_jamming();
  }
}

void LinkModel::set_conditions(std::span<const RadioCondition> conditions) {
  if (std::ranges::any_of(conditions, &RadioCondition::has_receiver_fault)) {
    gains_.resize(positions_m_.size());
  }
  has_carrier_ = false;
  for (std::size_t radio = 0; radio < conditions.size(); ++radio) {
    const RadioCondition& condition = conditions[radio];
    partition_groups_[radio] = condition.partition_group;
    fault_losses_[radio] = condition.loss;
    has_carrier_ |= condition.is_transmitter_stuck || condition.has_foreign_carrier;
    if (!gains_.empty()) {
      gains_[radio].attenuation_db = static_cast<float>(condition.attenuation_db);
      gains_[radio].is_transmitter_stuck = condition.is_transmitter_stuck;
      gains_[radio].jamming_db = 0;
    }
    if (terrain_losses_) {
      terrain_losses_->set_altitude(radio, condition.altitude_m);
    }
  }
  if (foreign_links_) {
    foreign_links_->set_conditions(conditions);
  }
  if (has_carrier_) {
    update_jamming();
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

void LinkModel::fill_frame_margins(const Frame& frame, std::span<const RadioId> receivers,
                                   std::span<float> margins_db) const {
  const bool is_foreign =
      foreign_links_ && foreign_links_->fill_margins(frame, receivers, margins_db);
  if (!is_foreign) {
    fill_margins(frame.sender, receivers, margins_db);
  }
  if (gains_.empty()) {
    return;
  }
  const RadioGains sender = is_foreign ? RadioGains{} : gains_[frame.sender];
  const bool is_suppressed = sender.is_transmitter_stuck && frame.is_decodable();
  const float transmit_db = is_suppressed ? -infinity : sender.transmit_db;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const RadioGains& receiver = gains_[receivers[index]];
    margins_db[index] += transmit_db + receiver.receive_db - receiver.attenuation_db;
  }
}

float LinkModel::RadioGains::get_link_gain_db(const RadioGains& receiver) const {
  return is_transmitter_stuck ? -infinity : power_offset_db + transmit_db + receiver.receive_db;
}

void LinkModel::fill_weaker_margins(RadioId radio, float own_fault_loss_db,
                                    std::span<const RadioId> others,
                                    std::span<float> margins_db) const {
  fill_margins(radio, others, margins_db);
  if (gains_.empty()) {
    return;
  }
  const RadioGains& own = gains_[radio];
  for (std::size_t index = 0; index < others.size(); ++index) {
    const RadioGains& other = gains_[others[index]];
    margins_db[index] += std::min(own.get_link_gain_db(other) - other.get_fault_loss_db(),
                                  other.get_link_gain_db(own) - own_fault_loss_db);
  }
}

void LinkModel::fill_two_way_margins(RadioId radio, std::span<const RadioId> others,
                                     std::span<float> margins_db) const {
  fill_weaker_margins(radio, gains_.empty() ? 0 : gains_[radio].get_fault_loss_db(), others,
                      margins_db);
}

void LinkModel::fill_outgoing_margins(RadioId sender, std::span<const RadioId> others,
                                      std::span<float> margins_db) const {
  fill_weaker_margins(sender, 0, others, margins_db);
}

void LinkModel::update_jamming() {
  std::vector<RadioId> radios(gains_.size());
  std::iota(radios.begin(), radios.end(), RadioId{0});
  // The noise is `capture_db` below the threshold of reception.
  std::vector<double> noise_ratios(radios.size(), 1);
  const auto add_carrier = [&](std::span<const float> margins_db, float gain_db) {
    gain_db += static_cast<float>(channel_.capture_db);
    for (const RadioId radio : radios) {
      const RadioGains& receiver = gains_[radio];
      noise_ratios[radio] += to_power_ratio(margins_db[radio] + gain_db + receiver.receive_db -
                                            receiver.attenuation_db);
    }
  };
  std::vector<float> margins_db(radios.size());
  for (const RadioId radio : radios) {
    if (const RadioGains& sender = gains_[radio]; sender.is_transmitter_stuck) {
      fill_margins(radio, radios, margins_db);
      add_carrier(margins_db, sender.power_offset_db + sender.transmit_db);
    }
  }
  if (foreign_links_) {
    for (const std::vector<float>& carrier_margins_db : foreign_links_->list_lasting_carriers()) {
      add_carrier(carrier_margins_db, 0);
    }
  }
  for (const RadioId radio : radios) {
    gains_[radio].jamming_db = static_cast<float>(10 * std::log10(noise_ratios[radio]));
  }
}

float LinkModel::get_margin_db(RadioId sender, RadioId receiver) const {
  float margin_db = 0;
  fill_margins(sender, {&receiver, 1}, {&margin_db, 1});
  return margin_db;
}

}  // namespace ridgeline
