#include "plan/summary.hpp"

#include <gmock/gmock.h>

namespace ridgeline {
namespace {

using testing::ElementsAre;

/// Returns the known phrases in the verdict on one run.
std::vector<std::string> list_causes(double connected_share, double live_share,
                                     double connected_live_share,
                                     const std::vector<std::string>& violation_keys = {}) {
  const Plan plan{.scenario = {}, .divisions = {{}}, .raster = Raster({{0, 0}, {1, 1}}, 1)};
  const ConfirmationRun run{.connected_share = connected_share,
                            .live_share = live_share,
                            .connected_live_share = connected_live_share,
                            .division_live_shares = {live_share},
                            .violation_keys = violation_keys};
  const std::string text = format_confirmation_summary(plan, {&run, 1});
  std::vector<std::string> causes;
  for (const char* cause :
       {"A promise", "Too few pairs", "not the terrain", "Some people", "Confirmed"}) {
    if (text.find(cause) != std::string::npos) {
      causes.emplace_back(cause);
    }
  }
  return causes;
}

TEST(PlanSummary, VerdictNamesOnlyTheCausesThatApply) {
  EXPECT_THAT(list_causes(0.97, 0.98, 1), ElementsAre("Confirmed"));
  EXPECT_THAT(list_causes(0.97, 0.99, 1, {"rebuild"}), ElementsAre("A promise"));
  EXPECT_THAT(list_causes(0.60, 0.70, 1), ElementsAre("Too few pairs"));
  EXPECT_THAT(list_causes(0.99, 0.80, 0.81), ElementsAre("not the terrain"));
  EXPECT_THAT(list_causes(0.95, 0.80, 0.84), ElementsAre("Too few pairs", "not the terrain"));
}

TEST(PlanSummary, VerdictDoesNotBlameTheProtocolIfConnectedPairsWereLive) {
  // The pairs of repeaters count as connected, but not as live.
  EXPECT_THAT(list_causes(0.60, 0.50, 1), ElementsAre("Too few pairs"));
  EXPECT_THAT(list_causes(0.985, 0.97, 1), ElementsAre("Some people"));
}

}  // namespace
}  // namespace ridgeline
