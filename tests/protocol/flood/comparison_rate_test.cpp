#include "protocol/dissemination/recovery.hpp"
#include "protocol/flood/peer_fixture.hpp"

namespace ridgeline::core {
namespace {

class ComparisonRateTest : public PeerTest {
 protected:
  /// Returns the cycles that one comparison uses up, if only `running_count` subjects have a track.
  int measure_interval_cycles(RadioId running_count) {
    for (RadioId subject = 0; subject < running_count; ++subject) {
      store_track(subject);
    }
    Recovery recovery(context, table, neighbors, view, witnesses);
    recovery.start_cycle(cycle, 0);
    record_listener(1, 1);
    witnesses.mark_released();
    witnesses.select_offerer(cycle);
    witnesses.record_offer(1);
    witnesses.select_offerer(cycle);
    int cycle_count = 0;
    while (!witnesses.is_within_offer_rate()) {
      recovery.start_cycle(cycle + ++cycle_count, 0);
    }
    return cycle_count;
  }
};

TEST_F(ComparisonRateTest, AbsentSubjectsDoNotDelayAFewRadios) {
  EXPECT_EQ(measure_interval_cycles(6), 1);
}

TEST_F(ComparisonRateTest, AbsentSubjectsLimitTheRateAmongManyRadios) {
  EXPECT_EQ(measure_interval_cycles(32), 4);
}

}  // namespace
}  // namespace ridgeline::core
