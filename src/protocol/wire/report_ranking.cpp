#include "protocol/wire/report_ranking.hpp"

#include <algorithm>

namespace ridgeline::core {

std::optional<Rank> Ranking::find_rank(const FieldValues& values) const {
  Rank rank = 0;
  std::size_t cost = 0;
  for (std::size_t field = 0; field < report_field_count; ++field) {
    const std::span<const Tier> tiers = tiers_[field];
    const auto tier = std::ranges::find_if(tiers, [&](const Tier& item) {
      return item.first <= values[field] && values[field] <= item.last;
    });
    if (tier == tiers.end() || cost + tier->cost >= cost_limit) {
      return std::nullopt;
    }
    cost += tier->cost;
    rank = rank * tier->count_values() + values[field] - tier->first;
    for (const Tier& earlier_tier : std::span(tiers.begin(), tier)) {
      rank += count_combinations(field, earlier_tier, cost);
    }
  }
  return count_ranks(cost) + rank;
}

std::optional<FieldValues> Ranking::find_values(Rank rank) const {
  std::size_t cost = 0;
  for (; cost < cost_limit && rank >= counts_.back()[cost]; ++cost) {
    rank -= counts_.back()[cost];
  }
  if (rank < 0 || cost == cost_limit) {
    return std::nullopt;
  }
  FieldValues values{};
  for (std::size_t field = report_field_count; field-- > 0;) {
    auto tier = tiers_[field].begin();
    for (; rank >= count_combinations(field, *tier, cost); ++tier) {
      rank -= count_combinations(field, *tier, cost);
    }
    cost -= tier->cost;
    values[field] = tier->first;
    // Most fields have their likeliest value, and a 64-bit division is slow on a microcontroller.
    if (const std::int64_t count = tier->count_values(); count > 1) {
      values[field] += rank % count;
      rank /= count;
    }
  }
  return values;
}

}  // namespace ridgeline::core
