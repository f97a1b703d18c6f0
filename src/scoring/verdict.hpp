#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "scoring/report.hpp"

/// The one verdict of the terminal summary, the JSON report, the HTML page and `plan`.
/// docs/report-format.md states its rules.
namespace ridgeline {

/// The least share of live entries, of everyone and at the command post, and of connected pairs.
inline constexpr double min_coverage_share = 0.9;

enum class VerdictLevel : std::uint8_t { pass, warning, fail };
inline constexpr std::array<std::string_view, 3> verdict_level_names = {"pass", "warning", "fail"};

/// Among findings of one level, the earlier topic gives the headline.
enum class FindingTopic : std::uint8_t {
  promises,
  emergency,
  blackout,
  evidence,
  limit_faults,
  cut_off,
  coverage,
  targets
};
inline constexpr std::array<std::string_view, 8> finding_topic_names = {
    "promises",     "emergency", "blackout", "evidence",
    "limit_faults", "cut_off",   "coverage", "targets"};

struct Finding {
  FindingTopic topic = FindingTopic::promises;
  /// A finding of level `pass` only gives context.
  VerdictLevel level = VerdictLevel::pass;
  /// Complete sentences. Names from the roster are not escaped.
  std::string text;
  /// The headline if this is the first finding. Empty selects the one of `topic`.
  std::string headline{};
};

struct Verdict {
  VerdictLevel level = VerdictLevel::pass;
  std::string headline;
  /// In descending order of level, and then by topic.
  std::vector<Finding> findings;
};

Verdict build_verdict(const Report& report);

/// Returns the findings on `Report::blackouts`, without those that a wider blackout explains.
std::vector<Finding> list_blackout_findings(const Report& report);

/// Returns the findings on the emergency flags.
std::vector<Finding> list_emergency_findings(const Report& report);

/// Returns the name for readers of the `ContractRow` with `key`.
std::string_view get_contract_label(std::string_view key);

}  // namespace ridgeline
