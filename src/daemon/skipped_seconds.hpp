#pragma once

#include <cstdint>
#include <optional>
#include <set>

namespace ridgeline {

/// Predicts the seconds for which a working receiver gives no sample, because its output interval
/// is longer or because a long epoch is late. A radio reports only the sample of a cycle's first
/// second, so such a pattern can suppress all of its reports. An outage is not predicted.
class SkippedSeconds {
 public:
  /// Call for each sample of the receiver.
  void record_sample(std::int64_t unix_s);
  /// Returns the first second after both `unix_s` and the last sample that a gap is expected to
  /// include. It is at most 4 s after that sample.
  [[nodiscard]] std::optional<std::int64_t> find_next_second(std::int64_t unix_s) const;

 private:
  /// True if the sample of `unix_s` precedes a gap of at least `length_s` and at most 4 s.
  [[nodiscard]] bool has_gap_after(std::int64_t unix_s, std::int64_t length_s) const;

  /// The seconds of the recent samples.
  std::set<std::int64_t> sample_seconds_;
};

}  // namespace ridgeline
