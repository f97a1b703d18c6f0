#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/types.hpp"

namespace ridgeline {

/// The promises, then the checks that are reported apart from them. `vanished`: a restarted
/// observer lacks a last known position that its own storage or a connected neighbor held.
/// `emergency`: a scored entry lost or never got a raised flag, or any entry has a false one.
/// `zone`: "certainly inside" or "certainly outside" was wrong. `order`: a radio showed a false
/// order, receipt or acknowledgment, or a connected one lacked a true one.
enum class Check : std::uint8_t {
  radius,
  authenticity,
  ordering,
  staleness,
  rebuild,
  airtime,
  energy,
  vanished,
  emergency,
  zone,
  order
};
inline constexpr std::array<std::string_view, 11> check_names = {
    "radius", "authenticity", "ordering",  "staleness", "rebuild", "airtime",
    "energy", "vanished",     "emergency", "zone",      "order"};
inline constexpr std::size_t promise_count = 7;

/// For a check of one radio's own log or budget, `observer` equals `subject`.
struct Violation {
  std::int64_t time_us = 0;
  RadioId observer = 0;
  RadioId subject = 0;
  Check check = Check::radius;
  /// Names the values, as in `error_m=42.00 exceeds radius_m=30.00`.
  std::string detail;
};

/// Counts all violations and keeps the earliest of each check, whatever the order of arrival.
struct ViolationLog {
  static constexpr std::size_t example_limit = 5;

  std::array<std::uint64_t, check_names.size()> counts{};
  /// For each check, sorted by time, observer and subject.
  std::array<std::vector<Violation>, check_names.size()> examples;
  /// Two devices use each of these numbers, so violations in their entries on other radios' maps
  /// are only counted below. The time is that of the last one in `radius`.
  std::vector<RadioId> duplicated_subjects;
  std::uint64_t duplicated_count = 0;
  std::int64_t duplicated_position_us = 0;

  /// Counts `violation`. Calls `format_detail` only if it is kept as an example.
  template <typename Formatter>
  void add_violation(Violation violation, Formatter format_detail) {
    if (count_if_duplicated(violation)) {
      return;
    }
    ++counts.at(static_cast<std::size_t>(violation.check));
    if (is_early_enough(violation)) {
      violation.detail = format_detail();
      insert_example(violation);
    }
  }
  /// Counts `count` violations from `first` on, none of them in a duplicated subject. Returns false
  /// instead if `first` would be kept as an example.
  [[nodiscard]] bool count_late_violations(const Violation& first, std::uint64_t count);
  void merge_log(const ViolationLog& other);
  [[nodiscard]] std::uint64_t get_count(Check check) const {
    return counts.at(static_cast<std::size_t>(check));
  }
  /// Returns the sum over the promises only.
  [[nodiscard]] std::uint64_t get_total_count() const;
  /// Returns the sum over all checks. A run fails unless it is 0.
  [[nodiscard]] std::uint64_t get_failure_count() const;

 private:
  bool count_if_duplicated(const Violation& violation);
  [[nodiscard]] bool is_early_enough(const Violation& violation) const;
  void insert_example(const Violation& violation);
};

/// Returns one line with the check, seed, time, observer, subject and values.
std::string format_violation(const Violation& violation, std::uint64_t seed);

}  // namespace ridgeline
