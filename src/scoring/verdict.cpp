#include "scoring/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <map>

#include "scoring/connectivity.hpp"
#include "scoring/figure_text.hpp"

namespace ridgeline {
namespace {

using Findings = std::vector<Finding>;

constexpr std::size_t max_listed_target_count = 3;
constexpr std::size_t max_least_connected_count = 5;
constexpr std::size_t max_listed_cut_off_count = 20;

/// Indexed by `Check`.
constexpr std::array<std::string_view, check_names.size()> failure_texts = {
    "a person shown as live was outside the radius",
    "a map showed a position that the person's radio never reported",
    "a map went back to an older position",
    "a map understated an age or dropped a person",
    "a radio did not rebuild its map in time after it started",
    "a radio transmitted more than its airtime budget",
    "a radio drained its battery too fast to last the shift",
    "a last known position was missing after a restart",
    "an emergency flag was missing or false",
    "a map placed a person on the wrong side of a zone's boundary with certainty",
    "a radio showed a false order, receipt or acknowledgment, or lacked a true one"};

std::string_view get_default_headline(FindingTopic topic) {
  switch (topic) {
    case FindingTopic::promises:
      return "The mesh does not hold: it broke its promises.";
    case FindingTopic::evidence:
      return "This run cannot show whether the mesh holds.";
    case FindingTopic::limit_faults:
      return "The promises held, but some maps were wrong in other ways.";
    case FindingTopic::targets:
      return "The maps stay truthful, but the mesh misses targets.";
    default:
      return "The maps stay truthful, but the mesh has gaps.";
  }
}

VerdictLevel get_warning_level(bool is_warning) {
  return is_warning ? VerdictLevel::warning : VerdictLevel::pass;
}

void add_promises(Findings& findings, const Report& report) {
  std::vector<std::string> clauses;
  for (std::size_t index = 0; index < failure_texts.size(); ++index) {
    if (const std::uint64_t count = report.violations.counts.at(index); count > 0) {
      clauses.push_back(
          fmt::format("{} ({})", failure_texts.at(index), format_count(count, "time")));
    }
  }
  if (!clauses.empty()) {
    findings.push_back({FindingTopic::promises, VerdictLevel::fail,
                        fmt::format("What went wrong: {}.", fmt::join(clauses, "; "))});
  } else if (report.is_fully_checked) {
    findings.push_back({FindingTopic::promises, VerdictLevel::pass,
                        "Every promise held, on every running radio's map, in every second."});
  }
  if (!report.is_fully_checked) {
    findings.push_back(
        {FindingTopic::evidence, VerdictLevel::warning,
         "A process failed or records are missing, so the promises were not checked in full."});
  }
}

void add_limit_faults(Findings& findings, const LimitFaultSummary& faults) {
  if (faults.wrong_subject_count > 0) {
    findings.push_back(
        {FindingTopic::limit_faults, VerdictLevel::warning,
         fmt::format(
             "Faults that break the motion or GNSS limits put {} up to {} m outside the radius.",
             format_count(faults.wrong_subject_count, "radio"),
             fmt::group_digits(std::llround(std::ceil(faults.worst_excess_m))))});
  }
}

void add_separated_people(Findings& findings, const Report& report) {
  std::vector<std::string> people;
  for (const auto& [radio, live_share, longest_s, is_open] : report.everyone.separated_people) {
    const bool is_post = report.command_post && report.command_post->radio == radio;
    people.push_back(
        fmt::format("{} ({}{}{})", report.get_name(radio), is_post ? "the command post, " : "",
                    longest_s > 0 ? "up to " + format_exact_duration(longest_s)
                                  : "live " + format_percentage(live_share) + " of the time",
                    is_open ? ", and at the end" : ""));
  }
  if (!people.empty()) {
    findings.push_back(
        {FindingTopic::cut_off, VerdictLevel::warning,
         fmt::format("Cut off: {}.", format_list(people, max_listed_cut_off_count))});
  }
}

void add_live_shares(Findings& findings, const Report& report) {
  if (const double share = report.everyone.live_share; !std::isnan(share)) {
    findings.push_back(
        {FindingTopic::coverage, get_warning_level(share < min_coverage_share),
         fmt::format("Counting everyone, connected or not, people were live {} of the time.",
                     format_percentage(share))});
  }
  if (!report.command_post || report.command_post->total.second_count == 0) {
    return;
  }
  const GroupVisibility& total = report.command_post->total;
  const std::vector<GapCause> causes = rank_causes(total.gap_seconds);
  const bool has_long_gap = std::ranges::any_of(
      report.command_post->gaps, [](const Gap& gap) { return gap.duration_s > settling_s; });
  findings.push_back(
      {FindingTopic::coverage,
       get_warning_level(has_long_gap || total.get_live_share() < min_coverage_share),
       fmt::format(
           "The command post showed people as live {} of the time. {}Longest silence: {} ({}).",
           format_percentage(total.get_live_share()),
           causes.empty() ? ""
                          : fmt::format("Main cause of its gaps: {}. ", get_cause_label(causes[0])),
           format_exact_duration(total.longest_silence.duration_s),
           report.get_name(total.longest_silence.radio))});
}

/// Converts `scored_share` to a share of the seconds in which a pair can be scored.
double get_connected_share(const Report& report, double scored_share) {
  const double scorable_share = 1 - settling_s / (report.duration_s + 1);
  return scorable_share > 0 && scored_share > 0 ? std::min(1.0, scored_share / scorable_share) : 0;
}

void add_least_connected(Findings& findings, const Report& report) {
  std::vector<std::pair<double, RadioId>> shares;
  for (std::size_t radio = 0; radio < report.radios.size(); ++radio) {
    shares.emplace_back(get_connected_share(report, report.radios[radio].scored_share), radio);
  }
  std::ranges::sort(shares);
  std::vector<std::string> people;
  for (const auto& [share, radio] : shares) {
    if (share < min_coverage_share * shares.back().first) {
      people.push_back(fmt::format("{} ({})", report.get_name(radio), format_percentage(share, 0)));
    }
  }
  if (!people.empty()) {
    findings.push_back(
        {FindingTopic::coverage, VerdictLevel::pass,
         fmt::format("Least connected: {}.", format_list(people, max_least_connected_count))});
  }
}

void add_connectivity(Findings& findings, const Report& report) {
  if (std::isnan(report.accuracy.live_share)) {
    findings.push_back(
        {FindingTopic::evidence, VerdictLevel::warning,
         fmt::format("No two radios had a usable path for {} s, so accuracy was not measured.",
                     settling_s)});
    return;
  }
  const double share = get_connected_share(report, report.scored_share);
  findings.push_back(
      {FindingTopic::coverage, get_warning_level(share < min_coverage_share),
       fmt::format("Pairs of radios were running and steadily connected {} of the time. While "
                   "connected, they showed each other as live {} of the time.",
                   format_percentage(share, 1), format_percentage(report.accuracy.live_share))});
  if (report.recovery.unrecovered_entry_count > 0) {
    findings.push_back(
        {FindingTopic::coverage, VerdictLevel::warning,
         fmt::format("Some map did not show a connected person as live for {} s or more.",
                     settling_s)});
  }
  add_least_connected(findings, report);
}

void add_missed_targets(Findings& findings, const Report& report) {
  std::vector<std::string> labels;
  for (const ContractRow& row : report.contract) {
    if (!row.is_met) {
      std::string& label = labels.emplace_back(get_contract_label(row.key));
      label[0] = static_cast<char>(std::tolower(label[0]));
    }
  }
  if (!labels.empty()) {
    findings.push_back({FindingTopic::targets, VerdictLevel::warning,
                        fmt::format("{} missed: {}.", format_count(labels.size(), "target"),
                                    labels.size() > max_listed_target_count
                                        ? "see the table below"
                                        : fmt::to_string(fmt::join(labels, "; ")))});
  }
}

}  // namespace

std::string_view get_contract_label(std::string_view key) {
  static const std::map<std::string_view, std::string_view> labels = {
      {"live_share", "Entries that were live"},
      {"worst_subject_live_share", "Live share of the least visible person"},
      {"worst_observer_live_share", "Live share of the worst map"},
      {"worst_minute_live_share", "Live share in the worst minute"},
      {"foot_error_p95_m", "Error on foot, 95th percentile"},
      {"foot_radius_p50_m", "Radius on foot, median"},
      {"foot_radius_p95_m", "Radius on foot, 95th percentile"},
      {"aboard_error_p95_m", "Error in a vehicle, 95th percentile"},
      {"aboard_radius_p95_m", "Radius in a vehicle, 95th percentile"},
      {"bytes_per_radio_minute", "Bytes per radio per minute"}};
  return labels.at(key);
}

Verdict build_verdict(const Report& report) {
  Findings findings = list_blackout_findings(report);
  std::ranges::move(list_emergency_findings(report), std::back_inserter(findings));
  add_promises(findings, report);
  add_limit_faults(findings, report.limit_faults);
  add_separated_people(findings, report);
  add_live_shares(findings, report);
  add_connectivity(findings, report);
  add_missed_targets(findings, report);
  std::ranges::stable_sort(findings, {}, [](const Finding& finding) {
    return std::pair(-static_cast<int>(finding.level), finding.topic);
  });
  const Finding& worst = findings.front();
  std::string headline = worst.headline;
  if (headline.empty()) {
    headline =
        worst.level == VerdictLevel::pass ? "The mesh holds." : get_default_headline(worst.topic);
  }
  return {worst.level, std::move(headline), std::move(findings)};
}

}  // namespace ridgeline
