#include "protocol/dissemination/peer_access.hpp"

#include "protocol/flood/peer_fixture.hpp"

namespace ridgeline::core {
namespace {

using PeerAccessTest = PeerTest;

TEST_F(PeerAccessTest, SlotCorrectionByAReceivedFrameDoesNotAdvanceTheAnnouncedTimeout) {
  BudgetGuard budget(context);
  FrameLink link(context, clock, budget);
  const MediumAccess access(context, table, neighbors);
  PeerAccess peers(context, link, access, requester, responder, notices, digest);
  constexpr IncidentTimeS holdover_s = 100;
  clock.update({.unix_time_s =
                    harness::incident_start_unix_s + schedule.get_report_time_s(cycle) - holdover_s,
                .local_time_us = 0,
                .position = {},
                .velocity = {}});
  peers.start_cycle(cycle);
  const LocalTimeUs announced_us = peers.get_next_timeout();
  const LocalTimeUs incident_start_us = clock.get_local_time_us(0);

  const LocalTimeUs now_us = announced_us - PeerAccess::min_delay_us / 2;
  clock.verify(now_us, /*lateness_us=*/-2000);
  ASSERT_LT(clock.get_local_time_us(0), incident_start_us);
  peers.record_received(now_us, 1, {.peer = 2});
  EXPECT_EQ(peers.get_next_timeout(), announced_us);
}

}  // namespace
}  // namespace ridgeline::core
