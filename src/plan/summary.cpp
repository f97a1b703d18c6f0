#include "plan/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace ridgeline {
namespace {

/// Rounds down, so that a share below a limit never reads as the limit.
std::string format_share(double share) {
  return fmt::format("{:.1f}%", std::floor((share + share_tolerance) * 1000) / 10);
}

std::string format_sites(const Plan& plan) {
  std::string text = fmt::format("\n  {:<24} {:>5} {:>10} {:>11} {:>9}  {}\n", "repeater", "radio",
                                 "latitude", "longitude", "elevation", "status");
  for (const RepeaterSite& site : plan.list_sites()) {
    text += fmt::format(
        "  {:<24} {:>5} {:>10.5f} {:>11.5f} {:>9}  {}\n", site.repeater.name, site.radio,
        site.repeater.position.latitude_deg, site.repeater.position.longitude_deg,
        site.elevation_m ? fmt::format("{:.0f} m", *site.elevation_m) : "-", site.status);
  }
  return plan.scenario.repeaters.empty() ? "" : text;
}

std::string format_divisions(const Plan& plan) {
  constexpr std::string_view row = "  {:<24} {:>6} {:>8} {:>8} {:>18}\n";
  std::string text =
      "\nShare of the time with a path to the command post\n" +
      fmt::format(row, "division", "people", "before", "planned", "one repeater lost");
  for (const DivisionResult& result : plan.divisions) {
    text += fmt::format(row, result.division.name, result.division.members.size(),
                        format_share(result.initial_share), format_share(result.planned_share),
                        format_share(result.worst_loss_share));
  }
  return text;
}

std::string format_run_name(const Plan& plan, const ConfirmationRun& run) {
  return std::to_string(run.seed) +
         (run.lost_repeater ? ", losing " + plan.scenario.roster[*run.lost_repeater].name : "");
}

std::string describe_verdict(const Plan& plan, std::span<const ConfirmationRun> runs) {
  if (std::ranges::all_of(runs, &ConfirmationRun::is_confirmed)) {
    const IncidentTimeS duration_s = runs.front().duration_s;
    return fmt::format(
        "Confirmed{}: in every run, no promise was violated, and everyone and each division was "
        "live at least {} of the time.\n",
        duration_s < plan.scenario.duration_s ? fmt::format(" for the first {} s only", duration_s)
                                              : "",
        format_share(min_confirmed_live_share));
  }
  std::set<std::string> causes;
  for (const ConfirmationRun& run : runs) {
    const bool is_connected = run.connected_share >= min_confirmed_live_share;
    const bool has_protocol_gaps = run.connected_live_share < min_confirmed_live_share;
    if (!run.violation_keys.empty()) {
      causes.insert(
          "A promise was violated: `ridgeline simulate` with that seed lists the entries.");
    }
    for (const std::string& finding : run.gap_findings) {
      causes.insert(fmt::format("Seed {}: {}", format_run_name(plan, run), finding));
    }
    if (!run.has_enough_live_entries() && !is_connected) {
      causes.insert(
          "Too few pairs were connected: raise --margin-db or --target-share, lower --max-hops, or "
          "check the faults.");
    }
    if (!run.has_enough_live_entries() && has_protocol_gaps) {
      causes.insert(
          "Connected radios were not live: the cause is the protocol or the channel's capacity, "
          "not the terrain.");
    }
    if (!run.has_enough_live_entries() && is_connected && !has_protocol_gaps) {
      causes.insert(
          "Some people were not live often enough: `ridgeline simulate` with that seed gives the "
          "causes of each division's gaps.");
    }
  }
  return fmt::format(
      "NOT CONFIRMED: each run must keep the promises and live shares of {}, without gaps.\n{}\n",
      format_share(min_confirmed_live_share), fmt::join(causes, "\n"));
}

}  // namespace

std::string format_plan_summary(const Plan& plan, const PlanSettings& settings) {
  const auto get_area_share = [&](Coverage coverage) {
    return static_cast<double>(std::ranges::count(plan.coverage, coverage)) /
           static_cast<double>(plan.coverage.size());
  };
  const Vector2 size_m = plan.raster.get_area().high - plan.raster.get_area().low;
  const std::string target =
      fmt::format("each division has a path of at most {} hops for {} of the time{}",
                  settings.max_hop_count, format_share(settings.goal.target_share),
                  settings.goal.survives_loss ? ", without any one repeater too" : "");
  return fmt::format(
      "Proposed repeaters: {} of {} candidate sites, with {} m masts and a link margin of {:.1f} "
      "dB\nDead zones: {} of {:.1f} km x {:.1f} km before, {} with the plan\n{}{}\n{}\n",
      plan.proposed_count, plan.candidate_count, settings.equipment.mast_height_m,
      settings.min_margin_db, format_share(1 - get_area_share(Coverage::existing)),
      size_m.east / 1000, size_m.north / 1000, format_share(get_area_share(Coverage::dead_zone)),
      format_sites(plan), format_divisions(plan),
      plan.is_target_met ? fmt::format("Target met: {}.", target)
                         : fmt::format("TARGET MISSED: no plan was found in which {}.\nRaise "
                                       "--max-repeaters, --max-hops or "
                                       "--mast-height-m, or lower --target-share.",
                                       target));
}

std::string format_confirmation_summary(const Plan& plan, std::span<const ConfirmationRun> runs) {
  if (runs.empty()) {
    return "The plan was not simulated.\n";
  }
  constexpr std::string_view row = "  {:<30} {:>15} {:>13} {:>10}  {}\n";
  std::string text = fmt::format("\nSimulation of {} of {} s\n", runs.front().duration_s,
                                 plan.scenario.duration_s) +
                     fmt::format(row, "seed", "pairs connected", "everyone live", "violated",
                                 "least live division at the command post");
  std::set<std::string> missed_keys;
  for (const ConfirmationRun& run : runs) {
    const auto worst = std::ranges::min_element(run.division_live_shares);
    text += fmt::format(
        row, format_run_name(plan, run), format_share(run.connected_share),
        format_share(run.live_share),
        run.violation_keys.empty() ? "none" : fmt::format("{}", fmt::join(run.violation_keys, ",")),
        fmt::format("{} ({})", format_share(*worst),
                    plan.divisions.at(worst - run.division_live_shares.begin()).division.name));
    missed_keys.insert(run.missed_contract_keys.begin(), run.missed_contract_keys.end());
  }
  if (!missed_keys.empty()) {
    text += fmt::format("Missed accuracy limits, which do not change the verdict: {}\n",
                        fmt::join(missed_keys, ", "));
  }
  return text + "\n" + describe_verdict(plan, runs);
}

}  // namespace ridgeline
