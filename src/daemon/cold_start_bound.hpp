#pragma once

#include <cstdint>
#include <optional>

#include "link/host_clock.hpp"

namespace ridgeline {

/// A receiver's first fixes after a cold start can be hundreds of meters off and still look steady.
/// A cold start is a first fix that follows several reports without one.
class ColdStartBound {
 public:
  void record_missing_fix() { missing_fix_count_ += first_fix_us_ ? 0 : 1; }
  void record_fix(HostTimeUs time_us) { first_fix_us_ = first_fix_us_.value_or(time_us); }
  /// Returns the least error bound for a fix at `time_us`, or 0.
  [[nodiscard]] double get_accuracy_m(HostTimeUs time_us) const {
    const bool is_settling = missing_fix_count_ >= min_missing_fix_count &&
                             time_us - first_fix_us_.value_or(time_us) < duration_us;
    return is_settling ? accuracy_m : 0;
  }

 private:
  /// gpsd makes fewer reports than this while it identifies a receiver that has a fix.
  static constexpr std::int64_t min_missing_fix_count = 5;
  /// The recorded cold start was 517 m off for 29 s.
  static constexpr double accuracy_m = 550;
  static constexpr std::int64_t duration_us = 60'000'000;

  std::int64_t missing_fix_count_ = 0;
  std::optional<HostTimeUs> first_fix_us_;
};

}  // namespace ridgeline
