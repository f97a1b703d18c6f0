#include "daemon/skipped_seconds.hpp"

#include <algorithm>

namespace ridgeline {
namespace {

/// Covers an output interval of 5 s.
constexpr std::int64_t max_gap_s = 4;
/// Covers sentences that a receiver adds to every tenth epoch.
constexpr std::int64_t max_period_s = 10;

}  // namespace

void SkippedSeconds::record_sample(std::int64_t unix_s) {
  std::erase_if(sample_seconds_, [&](std::int64_t other_s) {
    return other_s > unix_s || other_s < unix_s - 2 * max_period_s;
  });
  sample_seconds_.insert(unix_s);
}

bool SkippedSeconds::has_gap_after(std::int64_t unix_s, std::int64_t length_s) const {
  const auto next = sample_seconds_.upper_bound(unix_s);
  return sample_seconds_.contains(unix_s) && next != sample_seconds_.end() &&
         *next - unix_s - 1 >= length_s && *next - unix_s - 1 <= max_gap_s;
}

std::optional<std::int64_t> SkippedSeconds::find_next_second(std::int64_t unix_s) const {
  if (sample_seconds_.empty()) {
    return std::nullopt;
  }
  const std::int64_t last_s = *sample_seconds_.rbegin();
  const std::int64_t next_s = std::max(unix_s, last_s) + 1;
  for (std::int64_t period_s = 2; period_s <= max_period_s; ++period_s) {
    if (has_gap_after(last_s - period_s, next_s - last_s) &&
        has_gap_after(last_s - 2 * period_s, next_s - last_s)) {
      return next_s;
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline
