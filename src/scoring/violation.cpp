#include "scoring/violation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <tuple>

namespace ridgeline {
namespace {

auto get_sort_key(const Violation& violation) {
  return std::tie(violation.time_us, violation.observer, violation.subject, violation.detail);
}

bool is_earlier(const Violation& first, const Violation& second) {
  return get_sort_key(first) < get_sort_key(second);
}

}  // namespace

bool ViolationLog::count_if_duplicated(const Violation& violation) {
  if (violation.observer == violation.subject ||
      std::ranges::count(duplicated_subjects, violation.subject) == 0) {
    return false;
  }
  ++duplicated_count;
  if (violation.check == Check::radius) {
    duplicated_position_us = std::max(duplicated_position_us, violation.time_us);
  }
  return true;
}

bool ViolationLog::is_early_enough(const Violation& violation) const {
  const auto& kept = examples.at(static_cast<std::size_t>(violation.check));
  return kept.size() < example_limit || is_earlier(violation, kept.back());
}

void ViolationLog::insert_example(const Violation& violation) {
  auto& kept = examples.at(static_cast<std::size_t>(violation.check));
  kept.insert(std::upper_bound(kept.begin(), kept.end(), violation, is_earlier), violation);
  kept.resize(std::min(kept.size(), example_limit));
}

bool ViolationLog::count_late_violations(const Violation& first, std::uint64_t count) {
  if (is_early_enough(first)) {
    return false;
  }
  counts.at(static_cast<std::size_t>(first.check)) += count;
  return true;
}

void ViolationLog::merge_log(const ViolationLog& other) {
  duplicated_count += other.duplicated_count;
  duplicated_position_us = std::max(duplicated_position_us, other.duplicated_position_us);
  for (std::size_t index = 0; index < counts.size(); ++index) {
    counts.at(index) += other.counts.at(index);
    for (const Violation& violation : other.examples.at(index)) {
      insert_example(violation);
    }
  }
}

std::uint64_t ViolationLog::get_total_count() const {
  return std::accumulate(counts.begin(), counts.begin() + promise_count, std::uint64_t{0});
}

std::uint64_t ViolationLog::get_failure_count() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

std::string format_violation(const Violation& violation, std::uint64_t seed) {
  return fmt::format("{}: seed={} time_s={:.3f} observer={} subject={}: {}",
                     check_names.at(static_cast<std::size_t>(violation.check)), seed,
                     static_cast<double>(violation.time_us) / microseconds_per_second,
                     violation.observer, violation.subject, violation.detail);
}

}  // namespace ridgeline
