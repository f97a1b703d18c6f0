#include <gtest/gtest.h>

#include "protocol/backbone_fixture.hpp"
#include "protocol/relay_election.hpp"

namespace ridgeline::core {
namespace {

class ExcessRelayTest : public testing::Test, protected BackboneFixture {
 protected:
  /// Runs one cycle in which radios 1 to `count` send uplinks with `status`.
  void run_cycle(RadioId count, const NeighborStatus& status) {
    ++cycle;
    for (RadioId radio = 1; radio <= count; ++radio) {
      neighborhood.record_uplink(radio, cycle, -100, status);
    }
    election.review_role(cycle, fitness);
    neighborhood.start_cycle(cycle, /*is_gossiping=*/false);
    election.start_cycle(cycle, fitness);
  }

  static constexpr Fitness fitness{.energy_slack = 1};
  Cycle cycle = 100;
  SubjectTable table{context};
  Neighborhood neighborhood{context};
  RelayElection election{context, backbone, table, neighborhood};
};

TEST_F(ExcessRelayTest, RelayResignsAlthoughAFullBackboneDropsItsClaim) {
  for (RadioId radio = 1; radio < radio_count; ++radio) {
    backbone.merge_claim(make_claim(radio, cycle), cycle);
  }
  for (int index = 0; index < 10; ++index) {
    run_cycle(30, {});
  }
  ASSERT_TRUE(election.is_elected());
  ASSERT_EQ(backbone.find_claim(context.get_own_id()), nullptr);
  for (int index = 0; index < 60; ++index) {
    run_cycle(30, {.is_relay = true});
  }
  EXPECT_FALSE(election.is_elected());
}

}  // namespace
}  // namespace ridgeline::core
