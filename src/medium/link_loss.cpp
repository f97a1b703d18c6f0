#include "medium/link_loss.hpp"

#include <algorithm>
#include <array>
#include <numbers>

namespace ridgeline {
namespace {

/// Cumulative Poisson distribution with mean 1, scaled to 32 bits. The tail is below 2^-32.
constexpr std::array<std::uint32_t, 12> poisson_thresholds = [] {
  std::array<std::uint32_t, 12> thresholds{};
  double probability = 1 / std::numbers::e;
  double sum = 0;
  for (std::size_t count = 0; count < thresholds.size(); ++count) {
    sum += probability;
    thresholds.at(count) = static_cast<std::uint32_t>(sum * 0x1p32);
    probability /= static_cast<double>(count + 1);
  }
  return thresholds;
}();

int draw_event_count(RandomGenerator& random) {
  const auto bits = static_cast<std::uint32_t>(random.draw_bits());
  int count = 0;
  for (const std::uint32_t threshold : poisson_thresholds) {
    count += bits >= threshold ? 1 : 0;
  }
  return count;
}

bool is_bad_event(std::uint64_t event, double loss) {
  return static_cast<std::uint32_t>(event) < loss * 0x1p32;
}

}  // namespace

LinkLoss::LinkLoss(std::uint64_t seed, double burst_s)
    : random_(seed, RandomStream::link_loss), burst_us_(std::max(burst_s * 1e6, 1.0)) {}

LinkLoss::CellTime LinkLoss::to_cell_time(TrueTimeUs time_us, double loss) const {
  const double cell_time = static_cast<double>(time_us) / std::max(burst_us_ * (1 - loss), 1e-3);
  const auto cell = static_cast<std::int64_t>(cell_time);
  return {cell, static_cast<std::uint64_t>((cell_time - static_cast<double>(cell)) * 0x1p64)};
}

bool LinkLoss::is_bad(RadioId sender, RadioId receiver, TrueTimeUs time_us, double loss) const {
  if (loss <= 0 || loss >= 1) {
    return loss >= 1;
  }
  const RandomGenerator link = derive_link(sender, receiver);
  auto [cell, limit] = to_cell_time(time_us, loss);
  for (;; --cell, limit = UINT64_MAX) {
    RandomGenerator random = link.derive(cell);
    std::uint64_t latest_event = 0;
    for (int count = draw_event_count(random); count > 0; --count) {
      const std::uint64_t event = random.draw_bits();
      latest_event = std::max(latest_event, event <= limit ? event : 0);
    }
    if (latest_event != 0) {
      return is_bad_event(latest_event, loss);
    }
  }
}

bool LinkLoss::is_bad_during(RadioId sender, RadioId receiver, TrueTimeUs begin_us,
                             TrueTimeUs end_us, double loss) const {
  if (is_bad(sender, receiver, begin_us, loss)) {
    return true;
  }
  const RandomGenerator link = derive_link(sender, receiver);
  const CellTime begin = to_cell_time(begin_us, loss);
  const CellTime end = to_cell_time(end_us, loss);
  for (std::int64_t cell = begin.cell; loss > 0 && cell <= end.cell; ++cell) {
    RandomGenerator random = link.derive(cell);
    for (int count = draw_event_count(random); count > 0; --count) {
      const std::uint64_t event = random.draw_bits();
      if (is_bad_event(event, loss) && (cell > begin.cell || event > begin.offset) &&
          (cell < end.cell || event <= end.offset)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace ridgeline
