#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "plan/plan.hpp"

namespace ridgeline {

/// The least live share over everyone, and of each division at the command post.
inline constexpr double min_confirmed_live_share = 0.98;

struct ConfirmationSettings {
  std::string protocol_name;
  /// Consecutive seeds from the scenario's. They change the channel and the radios, not the tracks.
  std::size_t seed_count = 3;
  /// Adds a run in which `Plan::critical_repeater` stops after a third of the time.
  bool tests_loss = false;
  /// A longer scenario is simulated only up to this time.
  IncidentTimeS max_duration_s = ridgeline::max_duration_s;
};

/// The results of one simulation. All shares leave out the first `settling_s`.
struct ConfirmationRun {
  std::uint64_t seed = 0;
  IncidentTimeS duration_s = 0;
  std::optional<RadioId> lost_repeater{};
  /// The share of all pairs of radios that were scored, which does not depend on the protocol.
  /// The pairs of `lost_repeater` count only until it stops.
  double connected_share = 0;
  /// Over all pairs of people, connected or not.
  double live_share = 0;
  /// Over the scored pairs only. NaN if there are none.
  double connected_live_share = 1;
  /// The live share on the command post's map, in the order of `Plan::divisions`.
  std::vector<double> division_live_shares{};
  /// The names of the checks that failed.
  std::vector<std::string> violation_keys{};
  /// The keys of the accuracy contract that the run missed.
  std::vector<std::string> missed_contract_keys{};
  /// The warnings and failures of the run's `Verdict` about blackouts, emergencies and people who
  /// were cut off.
  std::vector<std::string> gap_findings{};

  [[nodiscard]] bool has_enough_live_entries() const;
  [[nodiscard]] bool is_confirmed() const {
    return violation_keys.empty() && has_enough_live_entries() && gap_findings.empty();
  }
};

/// Simulates `plan.scenario`, with the runs in parallel.
std::vector<ConfirmationRun> confirm_plan(const Plan& plan, const ConfirmationSettings& settings,
                                          const ProgressHandler& handle_progress);

}  // namespace ridgeline
