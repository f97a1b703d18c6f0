#include <gmock/gmock.h>

#include "medium/test_scenario.hpp"
#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

TEST(ScoredLinks, NeedThreeDecibelsOfMarginLowLossAndNoPartition) {
  const double limit_m = 2500 * std::pow(10, -3.0 / 35);
  std::vector<Vector2> positions_m(70, {0, 100});
  positions_m[0] = {};
  positions_m[65] = {limit_m - 1, 0};
  positions_m[66] = {limit_m + 1, 0};
  std::vector<RadioCondition> conditions(positions_m.size());
  conditions[67].loss = 0.30;
  conditions[68].loss = 0.31;
  conditions[69].partition_group = 1;
  LinkModel links(make_static_scenario(positions_m));
  links.set_conditions(conditions);
  BitMatrix matrix(positions_m.size());
  fill_scored_links(links, positions_m.size(), matrix);
  EXPECT_THAT(matrix.get_row(0), ElementsAre(~std::uint64_t{1}, 0b001011));
}

TEST(ScoredLinks, NoLinkIsScoredOnAChannelWithTooMuchLoss) {
  for (const double loss : {0.30, 0.31}) {
    Scenario scenario = make_static_scenario(make_star_positions(2, 100));
    scenario.channel.loss = loss;
    BitMatrix matrix(3);
    fill_scored_links(LinkModel(scenario), 3, matrix);
    EXPECT_THAT(matrix.get_row(0), ElementsAre(loss <= 0.30 ? 0b110 : 0)) << "loss=" << loss;
  }
}

TEST(ScoredLinks, EveryCellFollowsItsOwnMargin) {
  constexpr RadioId radio_count = 150;
  Scenario scenario = make_static_scenario(make_star_positions(radio_count - 1, 1500));
  scenario.channel.shadowing_db = 8;
  const LinkModel links(scenario);
  BitMatrix matrix(radio_count);
  fill_scored_links(links, radio_count, matrix);
  for (RadioId row = 0; row < radio_count; ++row) {
    for (RadioId column = 0; column < radio_count; ++column) {
      ASSERT_EQ(matrix.test_cell(row, column), links.get_margin_db(row, column) >= 3)
          << "row=" << row << " column=" << column;
    }
  }
}

}  // namespace
}  // namespace ridgeline
