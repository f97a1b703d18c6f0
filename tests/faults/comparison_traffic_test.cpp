// Comparisons of last known positions must stay a small part of the traffic.
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

/// Returns the bytes per radio and minute from the fourth minute on, over ridges that keep a third
/// of the roster out of reach.
double measure_ridge_bytes() {
  constexpr std::size_t first_minute = 3;
  const Report report = simulate_suite_case("ridges-c.toml", {"duration_s=600", "seed=502"});
  double total_bytes = 0;
  for (std::size_t minute = first_minute; minute < report.minutes.size(); ++minute) {
    total_bytes += report.minutes[minute].bytes_per_radio_minute;
  }
  return total_bytes / static_cast<double>(report.minutes.size() - first_minute);
}

TEST(ComparisonTrafficTest, StaysLowOverRidges) { EXPECT_LT(measure_ridge_bytes(), 850); }

TEST(ComparisonTrafficTest, StaysLowAfterRestartsWithOldStorage) {
  const Report report = simulate_suite_case("../faults/restart-old.toml", {"seed=9001"});
  EXPECT_LT(report.bytes_per_radio_minute, 230);
}

}  // namespace
}  // namespace ridgeline
