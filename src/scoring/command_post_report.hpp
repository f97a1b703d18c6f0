#pragma once

#include <string>
#include <vector>

#include "scoring/command_post_tally.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

/// Bounds the size of the JSON and HTML reports. The totals cover all gaps.
inline constexpr std::size_t max_reported_gap_count = 5000;

struct CrewVisibility {
  std::string name;
  std::vector<RadioId> members;
  GroupVisibility total;
};

struct DivisionVisibility {
  std::string name;
  std::vector<CrewVisibility> crews;
  GroupVisibility total;
};

struct CommandPostReport {
  RadioId radio = 0;
  GroupVisibility total;
  /// In the order of `ScoringSetup::divisions`.
  std::vector<DivisionVisibility> divisions;
  /// The longest `max_reported_gap_count`, in descending order of duration.
  std::vector<Gap> gaps;
  IslandSnapshot islands;
};

/// Requires `setup.command_post`.
CommandPostReport build_command_post_report(const ScoringSetup& setup,
                                            const CommandPostTally& tally);

}  // namespace ridgeline
