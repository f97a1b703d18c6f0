#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

/// Numbers reports by falling probability, so that `ReportCode` can give low ranks short codewords.
namespace ridgeline::core {

enum ReportField : std::uint8_t {
  turn_field,
  motion_field,
  slack_field,
  gnss_field,
  emergency_field,
  lag_field,
  cell_field,
  report_field_count
};

using Rank = std::int64_t;
using FieldValues = std::array<std::int64_t, report_field_count>;

/// The values from `first` to `last` of one field. Each is about `2^cost` times less likely than
/// the field's likeliest value.
struct Tier {
  std::int64_t first = 0;
  std::int64_t last = 0;
  std::size_t cost = 0;

  [[nodiscard]] constexpr std::int64_t count_values() const { return last - first + 1; }
};

/// Orders all combinations of one value per field by the sum of their costs. Combinations with
/// equal sums are ordered by the last field's tier, then by the earlier fields, then by its value.
class Ranking {
 public:
  /// Combinations with this sum or more have no rank.
  static constexpr std::size_t cost_limit = 40;
  /// Each field's tiers are disjoint.
  using FieldTiers = std::array<std::span<const Tier>, report_field_count>;

  constexpr explicit Ranking(const FieldTiers& tiers) : tiers_(tiers) {
    counts_[0][0] = 1;
    for (std::size_t field = 0; field < report_field_count; ++field) {
      for (std::size_t cost = 0; cost < cost_limit; ++cost) {
        for (const Tier& tier : tiers[field]) {
          counts_[field + 1][cost] += count_combinations(field, tier, cost);
        }
      }
    }
  }

  /// Returns the number of combinations whose sum of costs is below `cost`.
  [[nodiscard]] constexpr Rank count_ranks(std::size_t cost = cost_limit) const {
    Rank count = 0;
    for (const Rank cost_count : std::span(counts_.back()).first(cost)) {
      count += cost_count;
    }
    return count;
  }
  [[nodiscard]] std::optional<Rank> find_rank(const FieldValues& values) const;
  /// Returns `nullopt` unless `0 <= rank < count_ranks()`.
  [[nodiscard]] std::optional<FieldValues> find_values(Rank rank) const;

 private:
  /// Counts the combinations of `tier` and the fields before `field` whose costs sum to `cost`.
  [[nodiscard]] constexpr Rank count_combinations(std::size_t field, const Tier& tier,
                                                  std::size_t cost) const {
    return tier.cost > cost ? 0 : tier.count_values() * counts_[field][cost - tier.cost];
  }

  FieldTiers tiers_;
  /// `counts_[n][cost]` counts the combinations of the first `n` fields whose costs sum to `cost`.
  std::array<std::array<Rank, cost_limit>, report_field_count + 1> counts_{};
};

}  // namespace ridgeline::core
