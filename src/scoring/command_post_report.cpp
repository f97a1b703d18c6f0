#include "scoring/command_post_report.hpp"

#include <algorithm>
#include <tuple>

namespace ridgeline {

CommandPostReport build_command_post_report(const ScoringSetup& setup,
                                            const CommandPostTally& tally) {
  CommandPostReport report{setup.command_post.value(), {}, {}, tally.gaps, tally.islands};
  for (const DivisionSetup& division_setup : setup.divisions) {
    DivisionVisibility division{division_setup.name, {}, {}};
    for (const CrewSetup& crew_setup : division_setup.crews) {
      CrewVisibility crew{crew_setup.name, crew_setup.members, {}};
      for (const RadioId radio : crew.members) {
        crew.total.add_group(tally.people.at(radio));
      }
      division.total.add_group(crew.total);
      division.crews.push_back(std::move(crew));
    }
    report.total.add_group(division.total);
    report.divisions.push_back(std::move(division));
  }
  std::ranges::sort(report.gaps, {}, [](const Gap& gap) {
    return std::tuple(-gap.duration_s, gap.start_s, gap.radio);
  });
  report.gaps.resize(std::min(report.gaps.size(), max_reported_gap_count));
  return report;
}

}  // namespace ridgeline
