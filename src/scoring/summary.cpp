#include <fmt/format.h>

#include <cmath>
#include <string_view>

#include "scoring/figure_text.hpp"
#include "scoring/report.hpp"
#include "scoring/verdict.hpp"

namespace ridgeline {
namespace {

std::string format_figure(double value, int decimal_count) {
  return std::isnan(value) ? "n/a" : fmt::format("{:.{}f}", value, decimal_count);
}

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("  {:<27}{}\n", label, text);
}

/// Returns the non-zero values as `name value, name value`.
template <typename Value>
std::string format_breakdown(const std::map<std::string, Value>& values, int decimal_count) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : values) {
    if (value > 0) {
      parts.push_back(name + " " + format_figure(static_cast<double>(value), decimal_count));
    }
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

/// Lists the findings that lower the verdict. The sections below it give the context.
std::string format_verdict(const Verdict& verdict) {
  std::string text = fmt::format("Verdict: {}\n", verdict.headline);
  for (const Finding& finding : verdict.findings) {
    if (finding.level != VerdictLevel::pass) {
      text += fmt::format("  {}: {}\n", finding.level == VerdictLevel::fail ? "FAIL" : "WARNING",
                          finding.text);
    }
  }
  return text;
}

std::string format_visibility(const Visibility& everyone) {
  return std::isnan(everyone.live_share)
             ? "Everyone: live share not measured\n"
             : fmt::format("Everyone, connected or not: live {} of the time\n",
                           format_percentage(everyone.live_share));
}

/// Returns the causes of `visibility`'s gaps with their shares, the largest first.
std::string format_causes(const GroupVisibility& visibility) {
  constexpr std::size_t max_listed_cause_count = 3;
  std::vector<std::string> parts;
  for (const GapCause cause : rank_causes(visibility.gap_seconds)) {
    if (parts.size() < max_listed_cause_count) {
      parts.push_back(fmt::format("{} {}", get_cause_name(cause),
                                  format_percentage(visibility.get_gap_share(cause))));
    }
  }
  return parts.empty() ? "" : fmt::format("; gaps: {}", fmt::join(parts, ", "));
}

std::string format_group(const GroupVisibility& visibility) {
  return fmt::format("live {}{}", format_percentage(visibility.get_live_share()),
                     format_causes(visibility));
}

std::string format_command_post(const Report& report) {
  constexpr std::size_t max_listed_division_count = 12;
  if (!report.command_post) {
    return report.everyone.separated_people.empty()
               ? ""
               : "  Set command_post in the scenario for the causes, by division and crew\n";
  }
  const CommandPostReport& post = *report.command_post;
  const std::string heading =
      fmt::format("\nFrom the command post ({}): ", report.get_name(post.radio));
  if (std::isnan(post.total.get_live_share())) {
    return heading + "not measured\n";
  }
  std::string text = heading + format_group(post.total) + "\n";
  // A single division would repeat the heading.
  const std::size_t division_count = post.divisions.size() > 1 ? post.divisions.size() : 0;
  for (std::size_t index = 0; index < std::min(division_count, max_listed_division_count);
       ++index) {
    text += format_row(post.divisions[index].name + " ", format_group(post.divisions[index].total));
  }
  if (division_count > max_listed_division_count) {
    text += fmt::format("  and {} more divisions; --report lists all\n",
                        division_count - max_listed_division_count);
  }
  const Silence& silence = post.total.longest_silence;
  text += format_row(
      "longest silence",
      fmt::format("{} s, {}, until {} s{}", silence.duration_s, report.get_name(silence.radio),
                  silence.end_s,
                  silence.cause ? fmt::format(" ({})", get_cause_name(*silence.cause)) : ""));
  if (!post.islands.islands.empty()) {
    text +=
        format_row("islands", fmt::format("{}, with {} of {} people, at {} s",
                                          post.islands.islands.size(), post.islands.person_count,
                                          post.total.person_count, post.islands.time_s));
  }
  return text;
}

std::string format_promises(const Report& report) {
  const ViolationLog& violations = report.violations;
  std::vector<std::string> counts;
  for (std::size_t index = 0; index < promise_count; ++index) {
    counts.push_back(fmt::format("{} {}", check_names.at(index), violations.counts.at(index)));
  }
  std::string text =
      report.is_fully_checked ? "Promises: all kept\n" : "Promises: NOT CHECKED IN FULL\n";
  if (violations.get_failure_count() > 0) {
    text = fmt::format("Promises: {} VIOLATIONS\n", violations.get_failure_count());
  }
  text += fmt::format(
      "  {}\n  recovered regressions {}, vanished entries {}, wrong emergency flags {}\n",
      fmt::join(counts, ", "), report.recovered_regressions, violations.get_count(Check::vanished),
      violations.get_count(Check::emergency));
  if (!report.zones.empty()) {
    text += fmt::format("  zones {}, wrong certainties {}\n", report.zones.size(),
                        violations.get_count(Check::zone));
  }
  if (!report.orders.empty() || violations.get_count(Check::order) > 0) {
    text += fmt::format("  orders {}, wrong or missing statements {}\n", report.orders.size(),
                        violations.get_count(Check::order));
  }
  for (const std::vector<Violation>& examples : violations.examples) {
    for (const Violation& violation : examples) {
      text += fmt::format("  {}\n", format_violation(violation, report.seed));
    }
  }
  return text;
}

std::string format_accuracy(const Report& report) {
  std::string text =
      report.scored_entry_count == 0
          ? "Accuracy contract (NOT MEASURED: no two radios were connected for 120 s)\n"
          : fmt::format("Accuracy contract ({} of all entries are scored)\n",
                        format_percentage(report.scored_share, 1));
  for (const ContractRow& row : report.contract) {
    const std::string_view verdict = row.is_met ? "pass" : "MISS";
    text += format_row(row.key,
                       fmt::format("{:>9}  {} {:<6} {}",
                                   row.is_minimum ? format_figure(round_share_down(row.value, 5), 5)
                                                  : format_figure(row.value, 2),
                                   row.is_minimum ? ">=" : "<=", row.limit,
                                   std::isnan(row.value) ? "no data" : verdict));
  }
  const Accuracy& accuracy = report.accuracy;
  return text + format_row("age p50 / p95 / p99",
                           fmt::format("{} / {} / {} s", format_figure(accuracy.age_p50_s, 1),
                                       format_figure(accuracy.age_p95_s, 1),
                                       format_figure(accuracy.age_p99_s, 1)));
}

std::string format_traffic(const Report& report) {
  return "Traffic\n" +
         format_row("bytes per radio per minute", format_breakdown(report.bytes_by_purpose, 1)) +
         format_row(
             "busiest radio",
             fmt::format("{:.0f} bytes per minute; peak airtime {:.1f}% of 60 s",
                         report.busiest_radio_bytes_per_minute, report.peak_airtime_share * 100)) +
         format_row("channel use",
                    fmt::format("{}, in {} frames; {} relays on average",
                                format_percentage(report.channel_use, 1), report.frame_count,
                                format_figure(report.mean_relay_count, 1))) +
         format_row("lowest battery", format_percentage(report.lowest_battery_share, 1)) +
         format_row("dropped receptions", format_breakdown(report.dropped_frames, 0)) +
         format_row("refused by the protocol", format_breakdown(report.refusals, 0));
}

/// Returns an empty string if there are no durations.
std::string format_durations(std::string_view label, const DurationSummary& durations) {
  if (durations.count == 0) {
    return "";
  }
  return format_row(label, fmt::format("{} / {} / {} s  (count {}, unfinished {})", durations.p50_s,
                                       durations.p99_s, durations.worst_s, durations.count,
                                       durations.unfinished_count));
}

std::string format_recovery(const Report& report) {
  const std::string text =
      format_durations("full view after start", report.recovery.cold_start) +
      format_durations("full view after restart", report.recovery.restart) +
      format_durations("healed partition live", report.recovery.partition_heal) +
      format_durations("connected entry stale", report.recovery.connected_stale) +
      format_durations("flag to every map", report.everyone.flag_latency) +
      format_durations("flag to connected maps", report.emergency_latency) +
      format_durations("command's answer to sender", report.command_acknowledgment) +
      format_durations("wrong under broken limits", report.limit_faults.wrong_duration);
  return text.empty() ? "" : "\nDurations (p50 / p99 / worst)\n" + text;
}

std::string format_orders(const Report& report) {
  std::string text;
  for (const OrderReport& order : report.orders) {
    const OrderTally& tally = order.tally;
    text += fmt::format(
        "  {} at {} s by {}: ", order_kind_names.at(static_cast<std::size_t>(tally.kind)),
        tally.given_s, report.get_name(tally.issuer));
    text +=
        tally.error != OrderError::none
            ? fmt::format("REFUSED, {}\n",
                          order_error_messages.at(static_cast<std::size_t>(tally.error)))
            : fmt::format("{} addressed, {} delivered, {} acknowledged\n", tally.addressee_count,
                          tally.delivered_count, tally.acknowledged_count);
    text += format_durations("  to connected radios", order.delivery) +
            format_durations("  receipt at the post", order.receipt) +
            format_durations("  acknowledgment to post", order.acknowledgment);
  }
  return text.empty() ? "" : "\nOrders (p50 / p99 / worst)\n" + text;
}

}  // namespace

std::string format_summary(const Report& report) {
  return fmt::format("Protocol {}, {} {}, {} s, seed {}\n\n{}\n{}\n{}\n{}\n{}{}",
                     report.protocol_name, report.radio_count,
                     report.radio_count == 1 ? "radio" : "radios", report.duration_s, report.seed,
                     format_verdict(build_verdict(report)),
                     format_visibility(report.everyone) + format_command_post(report),
                     format_promises(report), format_accuracy(report), format_traffic(report),
                     format_recovery(report) + format_orders(report));
}

}  // namespace ridgeline
