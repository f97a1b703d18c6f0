#include <fmt/format.h>

#include <algorithm>

#include "scoring/figure_text.hpp"
#include "scoring/verdict.hpp"

namespace ridgeline {
namespace {

/// A longer blackout fails the verdict.
constexpr IncidentTimeS max_blackout_s = 300;
/// The time after which a silent person is stale, and so a blackout is evident.
constexpr IncidentTimeS stale_age_s = stale_age_ms / 1000;
constexpr std::size_t max_listed_interval_count = 5;

struct BlackoutText {
  std::string_view sentence;
  std::string_view headline;
};

/// Indexed by `BlackoutKind`.
constexpr std::array<BlackoutText, blackout_kind_names.size()> blackout_texts = {{
    {"All radios were dead", "all radios were dead"},
    {"No map showed anyone else as live", "no map showed anyone"},
    {"The command post had lost everyone", "the command post lost everyone"},
    {"The command post had lost most people", "the command post lost most people"},
}};

VerdictLevel get_level(const Blackout& blackout) {
  const IncidentTimeS duration_s = blackout.get_duration_s();
  const bool is_final =
      blackout.is_open && (blackout.kind == BlackoutKind::all_stopped || duration_s >= stale_age_s);
  return is_final || duration_s > max_blackout_s ? VerdictLevel::fail : VerdictLevel::warning;
}

/// Returns true if `wider` is as serious as `blackout`, and covers all but its onset and recovery.
bool is_explained_by(const Blackout& blackout, const Blackout& wider) {
  const IncidentTimeS overlap_s =
      std::min(blackout.end_s, wider.end_s) - std::max(blackout.start_s, wider.start_s);
  return wider.kind < blackout.kind && get_level(wider) >= get_level(blackout) && overlap_s >= 0 &&
         blackout.get_duration_s() - overlap_s < stale_age_s;
}

std::string format_interval(const Blackout& blackout) {
  return fmt::format("from {} to {} ({})", format_clock_time(blackout.start_s),
                     blackout.is_open ? "the end" : format_clock_time(blackout.end_s),
                     format_exact_duration(blackout.get_duration_s()));
}

/// `blackouts` is not empty, and has one kind.
Finding describe_blackouts(std::vector<Blackout> blackouts) {
  // The list may be cut, so the most serious ones come first.
  std::ranges::stable_sort(blackouts, std::greater(), get_level);
  const VerdictLevel level = get_level(blackouts.front());
  const BlackoutText& text = blackout_texts.at(static_cast<std::size_t>(blackouts.front().kind));
  std::vector<std::string> intervals;
  IncidentTimeS total_s = 0;
  for (const Blackout& blackout : blackouts) {
    intervals.push_back(format_interval(blackout));
    total_s += blackout.get_duration_s();
  }
  const std::string repetition = fmt::format(
      " {}, for {} in all", format_count(blackouts.size(), "time"), format_exact_duration(total_s));
  const bool is_repeated = blackouts.size() > 1;
  const std::string extent = is_repeated ? repetition
                             : blackouts.front().is_open
                                 ? fmt::format(" for the last {}", format_exact_duration(total_s))
                                 : fmt::format(" for {}", format_exact_duration(total_s));
  return {
      FindingTopic::blackout, level,
      fmt::format("{}{} {}.", text.sentence, is_repeated ? repetition + ":" : "",
                  format_list(intervals, max_listed_interval_count)),
      fmt::format("The mesh {}: {}{}.", level == VerdictLevel::fail ? "does not hold" : "has gaps",
                  text.headline, extent)};
}

}  // namespace

std::vector<Finding> list_blackout_findings(const Report& report) {
  std::array<std::vector<Blackout>, blackout_kind_names.size()> by_kind;
  for (const Blackout& blackout : report.blackouts) {
    if (std::ranges::none_of(report.blackouts, [&](const Blackout& wider) {
          return is_explained_by(blackout, wider);
        })) {
      by_kind.at(static_cast<std::size_t>(blackout.kind)).push_back(blackout);
    }
  }
  std::vector<Finding> findings;
  for (const std::vector<Blackout>& blackouts : by_kind) {
    if (!blackouts.empty()) {
      findings.push_back(describe_blackouts(blackouts));
    }
  }
  return findings;
}

}  // namespace ridgeline
