#include "plan/confirmation.hpp"

#include <tbb/task_arena.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "scoring/connectivity.hpp"
#include "scoring/verdict.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

class ProgressObserver final : public SimulationObserver {
 public:
  explicit ProgressObserver(StageProgress& progress) : progress_(progress) {}

  [[nodiscard]] bool needs_entries() const override { return false; }
  void end_second(IncidentTimeS /*time_s*/) override { progress_.finish_step(); }

 private:
  StageProgress& progress_;
};

/// The plan has stricter limits of its own for the live shares, and ignores the targets.
bool is_gap_finding(const Finding& finding) {
  using enum FindingTopic;
  return finding.level != VerdictLevel::pass &&
         (finding.topic == blackout || finding.topic == emergency || finding.topic == evidence ||
          finding.topic == cut_off);
}

void simulate_run(const Plan& plan, const Protocol& protocol, std::uint32_t thread_count,
                  StageProgress& progress, ConfirmationRun& run) {
  Scenario scenario = plan.scenario;
  const double second_count = run.duration_s + 1;
  // The seconds in which an average pair can be scored.
  double scorable_s = second_count - settling_s;
  scenario.seed = run.seed;
  scenario.duration_s = run.duration_s;
  if (run.lost_repeater) {
    Fault& fault = scenario.faults.emplace_back();
    fault.kind = FaultKind::crash;
    fault.at_s = std::floor(run.duration_s / 3.0);
    fault.duration_s = std::numeric_limits<double>::infinity();
    fault.radios = {*run.lost_repeater};
    const double lost_s = second_count - std::max<double>(fault.at_s, settling_s);
    scorable_s -= lost_s * 2 / scenario.get_radio_count();
  }
  ProgressObserver observer(progress);
  SimulationOptions options;
  options.thread_count = thread_count;
  options.observers = {&observer};
  const Report report = run_simulation(scenario, protocol, options);
  run.connected_share = report.scored_share * second_count / scorable_s;
  run.live_share = report.everyone.live_share;
  run.connected_live_share = report.accuracy.live_share;
  for (const Finding& finding : build_verdict(report).findings) {
    if (is_gap_finding(finding)) {
      run.gap_findings.push_back(finding.text);
    }
  }
  for (const DivisionVisibility& division : report.command_post.value().divisions) {
    run.division_live_shares.push_back(division.total.get_live_share());
  }
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    if (report.violations.counts.at(index) != 0) {
      run.violation_keys.emplace_back(check_names.at(index));
    }
  }
  for (const ContractRow& row : report.contract) {
    if (!row.is_met) {
      run.missed_contract_keys.push_back(row.key);
    }
  }
}

}  // namespace

bool ConfirmationRun::has_enough_live_entries() const {
  const auto is_enough = [](double share) { return share >= min_confirmed_live_share; };
  return is_enough(live_share) && std::ranges::all_of(division_live_shares, is_enough);
}

std::vector<ConfirmationRun> confirm_plan(const Plan& plan, const ConfirmationSettings& settings,
                                          const ProgressHandler& handle_progress) {
  const IncidentTimeS duration_s = std::min(plan.scenario.duration_s, settings.max_duration_s);
  std::vector<ConfirmationRun> runs;
  for (std::size_t index = 0; index < settings.seed_count; ++index) {
    runs.push_back({plan.scenario.seed + index, duration_s});
  }
  if (!runs.empty() && settings.tests_loss && plan.critical_repeater) {
    runs.push_back({plan.scenario.seed, duration_s, plan.critical_repeater});
  }
  const Protocol protocol(settings.protocol_name, plan.scenario.protocol_settings);
  StageProgress progress(handle_progress, "Simulation", runs.size() * (duration_s + 1));
  const std::size_t thread_count = tbb::this_task_arena::max_concurrency();
  tbb::parallel_for(std::size_t{0}, runs.size(), [&](std::size_t index) {
    simulate_run(plan, protocol, std::max<std::size_t>(1, thread_count / runs.size()), progress,
                 runs[index]);
  });
  return runs;
}

}  // namespace ridgeline
