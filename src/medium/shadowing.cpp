#include "medium/shadowing.hpp"

#include <cmath>
#include <numeric>

#include "protocol/platform/vector_clones.hpp"

namespace ridgeline {
namespace {

template <typename Vector>
RIDGELINE_VECTOR_CLONES void fill_products(const Vector& sender, const Vector* vectors,
                                           std::span<const RadioId> receivers, float scale,
                                           std::span<float> products) {
  // The copy stays in registers.
  const auto first = sender.components;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const auto& second = vectors[receivers[index]].components;
    products[index] =
        static_cast<float>(std::inner_product(first.begin(), first.end(), second.begin(), 0)) *
        scale;
  }
}

}  // namespace

Shadowing::Shadowing(std::uint64_t seed, const ChannelParameters& channel, std::size_t radio_count)
    : random_(seed, RandomStream::shadowing),
      decorrelation_distance_m_(channel.shadowing_distance_m),
      db_per_product_(static_cast<float>(channel.shadowing_db * std::sqrt(dimension_count)) /
                      (unit_length * unit_length)),
      processes_(radio_count),
      unit_vectors_(radio_count) {
  for (std::size_t radio = 0; radio < radio_count; ++radio) {
    update_vector(static_cast<RadioId>(radio), -1, 0);
  }
}

void Shadowing::move_radio(RadioId radio, IncidentTimeS time_s, double distance_m) {
  if (distance_m > 0) {
    update_vector(radio, time_s, std::exp(-distance_m / decorrelation_distance_m_));
  }
}

void Shadowing::fill_shadowing(RadioId sender, std::span<const RadioId> receivers,
                               std::span<float> shadowing_db) const {
  fill_products(unit_vectors_[sender], unit_vectors_.data(), receivers, db_per_product_,
                shadowing_db);
}

void Shadowing::update_vector(RadioId radio, IncidentTimeS time_s, double correlation) {
  // Each innovation is the difference of two random bytes. Its scale cancels in the normalization.
  RandomGenerator random = random_.derive(radio).derive(time_s);
  std::array<float, dimension_count> innovations{};
  for (std::size_t index = 0; index < dimension_count; index += 4) {
    std::uint64_t bits = random.draw_bits();
    for (std::size_t lane = 0; lane < 4; ++lane, bits >>= 16U) {
      innovations[index + lane] = static_cast<float>(static_cast<std::uint8_t>(bits) -
                                                     static_cast<std::uint8_t>(bits >> 8U));
    }
  }
  auto& process = processes_[radio];
  const auto old_weight = static_cast<float>(correlation);
  const auto new_weight = static_cast<float>(std::sqrt(1 - correlation * correlation));
  for (std::size_t index = 0; index < dimension_count; ++index) {
    process[index] = old_weight * process[index] + new_weight * innovations[index];
  }
  const float scale = unit_length / std::sqrt(std::inner_product(process.begin(), process.end(),
                                                                 process.begin(), 0.0F));
  for (std::size_t index = 0; index < dimension_count; ++index) {
    unit_vectors_[radio].components[index] = static_cast<std::int16_t>(process[index] * scale);
  }
}

}  // namespace ridgeline
