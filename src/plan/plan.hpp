#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "plan/raster.hpp"
#include "plan/site_search.hpp"
#include "scenario/divisions.hpp"

namespace ridgeline {

/// A scored pair has at most 10 links with 3 dB of margin. Links with the default margin are
/// shorter, so a path may have more of them. See journal/repeater-planning.md.
inline constexpr std::size_t default_max_hop_count = 13;

struct PlanSettings {
  SearchGoal goal;
  /// The mast, power and battery of each proposed repeater.
  Repeater equipment;
  /// The least median margin of a link.
  double min_margin_db = 0;
  /// The most links on a path to the command post.
  std::size_t max_hop_count = default_max_hop_count;
};

/// Returns the scorer's 3 dB plus the shadowing that 95% of the links stay within.
double get_default_margin_db(const Scenario& scenario);

struct DivisionResult {
  Division division;
  /// Shares of the members and sample times with a path to the command post: with the scenario's
  /// own repeaters, with the proposed ones too, and after the loss that is worst for the division.
  double initial_share = 0;
  double planned_share = 0;
  double worst_loss_share = 0;
};

/// Whether a person's radio has a direct link to the command post or to a connected repeater.
enum class Coverage : std::uint8_t { dead_zone, proposed, existing };

struct RepeaterSite {
  Repeater repeater;
  RadioId radio = 0;
  /// `existing` or `proposed`.
  std::string_view status;
  /// Of the ground. Absent without terrain.
  std::optional<double> elevation_m;
};

struct Plan {
  [[nodiscard]] std::vector<RepeaterSite> list_sites() const;
  /// Returns the part of the area that has `selected_coverage`.
  [[nodiscard]] std::vector<Bounds> list_rectangles(Coverage selected_coverage) const;

  /// The input with the proposed repeaters, which are its last `proposed_count` radios.
  Scenario scenario;
  std::size_t proposed_count = 0;
  std::size_t candidate_count = 0;
  std::vector<DivisionResult> divisions{};
  bool is_target_met = false;
  /// The repeater whose loss disconnects the most people. Among equals, it is the one whose loss
  /// lengthens their paths most, and then the one with the most links.
  std::optional<RadioId> critical_repeater{};
  /// The links among the repeaters and the command post, at time 0.
  std::vector<std::pair<RadioId, RadioId>> links{};
  Raster raster;
  /// By cell of `raster`.
  std::vector<Coverage> coverage{};
};

/// Proposes repeater sites. Throws `InputError` if the scenario has no command post or
/// fewer than two people.
Plan plan_repeaters(const Scenario& scenario, const PlanSettings& settings,
                    const ProgressHandler& handle_progress);

}  // namespace ridgeline
