#include <fmt/format.h>

#include <algorithm>

#include "scoring/connectivity.hpp"
#include "scoring/figure_text.hpp"
#include "scoring/verdict.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t max_listed_flag_count = 10;
/// The share of the maps that may exceed `flag_target_s`, which is a 99th percentile.
constexpr double max_slow_map_share = 0.01;

bool has_slow_maps(const FlagReach& flag) {
  return flag.late_map_count > 0 || static_cast<double>(flag.slow_map_count) >
                                        max_slow_map_share * static_cast<double>(flag.map_count);
}

/// Returns what went wrong with `flag`, as predicates of one sentence.
std::vector<std::string> list_faults(const FlagReach& flag, bool is_post_recipient) {
  std::vector<std::string> faults;
  if (is_post_recipient && !flag.post_delay_s) {
    faults.emplace_back("did not reach the command post");
  } else if (flag.post_delay_s > flag_target_s) {
    faults.push_back(fmt::format("took {} to reach the command post",
                                 format_exact_duration(flag.post_delay_s.value_or(0))));
  }
  // The clause on the command post already covers its map.
  if (has_slow_maps(flag) && (flag.slow_map_count > 1 || !flag.is_post_slow)) {
    faults.push_back(fmt::format("took up to {} to reach {}",
                                 format_exact_duration(flag.worst_slow_delay_s),
                                 format_count(flag.slow_map_count, "other map")));
  }
  if (flag.is_undelivered()) {
    faults.push_back(fmt::format("reached {} of {}{}", flag.reached_map_count,
                                 format_count(flag.map_count, "other map"),
                                 flag.is_inconclusive ? " before the run ended" : ""));
  }
  return faults;
}

/// Returns a finding of level `pass`, without text, if `flag` reached every map in time.
Finding judge_flag(const Report& report, const FlagReach& flag) {
  const bool is_post_recipient = report.command_post && report.command_post->radio != flag.radio;
  const std::vector<std::string> faults = list_faults(flag, is_post_recipient);
  if (faults.empty()) {
    return {};
  }
  Finding finding{FindingTopic::emergency, VerdictLevel::fail,
                  fmt::format("The emergency of {} at {} {}.", report.get_name(flag.radio),
                              format_clock_time(flag.raised_s), fmt::join(faults, ", and "))};
  const std::string post_delay = fmt::format("took {} to reach the command post",
                                             format_exact_duration(flag.post_delay_s.value_or(0)));
  const auto set_headline = [&](std::string_view result, std::string_view fault) {
    finding.headline = fmt::format("The mesh {}: the emergency of {} {}.", result,
                                   report.get_name(flag.radio), fault);
  };
  if (flag.is_undelivered() && !flag.is_inconclusive) {
    set_headline("does not hold", is_post_recipient && !flag.post_delay_s
                                      ? "did not reach the command post"
                                      : "did not reach everyone");
  } else if (flag.post_delay_s > static_cast<std::uint32_t>(settling_s)) {
    set_headline("does not hold", post_delay);
  } else if (flag.is_undelivered()) {
    finding.topic = FindingTopic::evidence;
    finding.level = VerdictLevel::warning;
  } else {
    finding.level = VerdictLevel::warning;
    set_headline("has gaps",
                 flag.post_delay_s > flag_target_s ? post_delay : "reached some maps late");
  }
  return finding;
}

}  // namespace

std::vector<Finding> list_emergency_findings(const Report& report) {
  std::vector<Finding> findings;
  for (const FlagReach& flag : report.everyone.flags) {
    if (Finding finding = judge_flag(report, flag); finding.level != VerdictLevel::pass) {
      findings.push_back(std::move(finding));
    }
  }
  const std::size_t timely_count = report.everyone.flags.size() - findings.size();
  std::ranges::stable_sort(findings, std::greater(), &Finding::level);
  if (findings.size() > max_listed_flag_count) {
    findings[max_listed_flag_count].text =
        fmt::format("And {} late or undelivered; the JSON report lists all.",
                    format_count(findings.size() - max_listed_flag_count, "more emergency flag"));
    findings.resize(max_listed_flag_count + 1);
  }
  if (timely_count > 0) {
    findings.push_back({FindingTopic::emergency, VerdictLevel::pass,
                        fmt::format("{} reached the running maps in time.",
                                    format_count(timely_count, "emergency flag"))});
  }
  return findings;
}

}  // namespace ridgeline
