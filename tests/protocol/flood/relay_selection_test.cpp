#include <functional>
#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class RelaySelectionTest : public FloodComponentTest {
 protected:
  FloodUplink fill_uplink() {
    FloodUplink uplink;
    selection.fill_uplink(uplink);
    return uplink;
  }
  FloodHeader send_header() {
    FloodHeader header;
    selection.fill_header(false, header);
    selection.record_sent(header);
    return header;
  }
  void receive_invitation(RadioId invitee = 0) {
    FloodHeader header;
    header.invitee = invitee;
    selection.record_received(header);
  }
  void run_cycles(int cycle_count, const std::function<void()>& record_neighbors) {
    for (; cycle_count > 0; --cycle_count) {
      advance_cycles(1);
      record_neighbors();
    }
  }
  /// Starts a lease. Returns the number of cycles until the resignation, if that is at most 200.
  std::optional<int> run_until_resignation(const std::function<void()>& record_neighbors) {
    receive_invitation();
    for (int cycle_count = 1; cycle_count <= 200; ++cycle_count) {
      run_cycles(1, record_neighbors);
      if (!send_header().is_relay) {
        return cycle_count;
      }
    }
    return std::nullopt;
  }
  /// Records a listener so near that this radio offers itself instead of joining.
  void record_competitor() { record_listener(3, max_coverage, 0, 60); }
};

TEST_F(RelaySelectionTest, UncoveredRadioJoinsOnlyAfterItHearsANeighbor) {
  advance_cycles(shard_count);
  EXPECT_FALSE(fill_uplink().is_relay);
  record_listener(3, 0);
  EXPECT_TRUE(fill_uplink().is_relay);
}

TEST_F(RelaySelectionTest, ListenerDoesNotJoinDuringABlackout) {
  run_cycles(3, [&] { record_relay(4); });
  run_cycles(12, [&] { EXPECT_FALSE(fill_uplink().is_relay) << "cycle=" << cycle; });
  EXPECT_EQ(fill_uplink().coverage, 0);
}

TEST_F(RelaySelectionTest, CoveredListenerStatesItsRelayCountAndNoOffer) {
  run_cycles(4, [&] {
    record_relay(4, make_links({5}));
    record_relay(5, make_links({4}), 20);
  });
  const FloodUplink uplink = fill_uplink();
  EXPECT_EQ(uplink.coverage, 2);
  EXPECT_EQ(uplink.offer, 0);
  EXPECT_FALSE(selection.needs_slots());
}

TEST_F(RelaySelectionTest, OnlyTheInviteeJoins) {
  receive_invitation(3);
  EXPECT_FALSE(selection.is_relay());
  receive_invitation(0);
  EXPECT_TRUE(selection.is_relay());
}

TEST_F(RelaySelectionTest, FirstFrameInvitesTheBestOfferOfTheCycle) {
  receive_invitation();
  record_listener(3, 1, max_offer);
  advance_cycles(1);
  record_listener(4, 1, 3);
  record_listener(7, 1, 5);
  record_listener(10, 1, 4);
  EXPECT_EQ(send_header().invitee, 7);
  EXPECT_FALSE(send_header().invitee);
  advance_cycles(1);
  EXPECT_FALSE(send_header().invitee);
}

TEST_F(RelaySelectionTest, JoinInTheSameCycleSuppressesTheInvitation) {
  receive_invitation();
  record_listener(3, 1, max_offer);
  record_relay(4);
  EXPECT_FALSE(send_header().invitee);
}

TEST_F(RelaySelectionTest, RedundantRelayResignsAfterItsLease) {
  const std::optional<int> cycle_count = run_until_resignation([&] {
    record_relay(4, make_links({0, 5}));
    record_relay(5, make_links({0, 4}));
  });
  EXPECT_GT(cycle_count, 4 * shard_count);
  EXPECT_FALSE(selection.is_relay());
}

TEST_F(RelaySelectionTest, OnlyRelayOfAListenerResignsOnlyWithoutEnergySlack) {
  const auto record_neighbors = [&] {
    record_relay(4, make_links({0}));
    record_listener(3, 1);
  };
  EXPECT_FALSE(run_until_resignation(record_neighbors));
  energy_slack = 0;
  EXPECT_TRUE(run_until_resignation(record_neighbors));
}

TEST_F(RelaySelectionTest, CutVertexDoesNotResign) {
  EXPECT_FALSE(run_until_resignation([&] {
    record_relay(4, make_links({0}));
    record_relay(5, make_links({0}));
  }));
}

TEST_F(RelaySelectionTest, CutVertexDoesNotResignWhenARelayTimesOutBriefly) {
  EXPECT_FALSE(run_until_resignation([&] {
    record_relay(4, make_links({0}));
    if (cycle % 4 == 0) {
      record_relay(5, make_links({0}));
    }
  }));
}

TEST_F(RelaySelectionTest, PathThroughAResignedRelayIsNoBypass) {
  EXPECT_FALSE(run_until_resignation([&] {
    record_relay(4, make_links({0, 6}));
    record_relay(5, make_links({0, 6}));
    record_listener(6, max_coverage);
  }));
}

TEST_F(RelaySelectionTest, ListenerOffersToBridgeTwoRelaysWithoutTheLinksOfOne) {
  run_cycles(4, [&] {
    record_relay(4, make_links({}));
    record_relay(5, std::nullopt, 20);
    record_competitor();
  });
  const FloodUplink uplink = fill_uplink();
  EXPECT_FALSE(uplink.is_relay);
  EXPECT_GT(uplink.offer, 0);
  EXPECT_TRUE(selection.needs_slots());
}

TEST_F(RelaySelectionTest, BridgeWithoutACompetitorJoinsUninvited) {
  run_cycles(4, [&] {
    record_relay(4, make_links({}));
    record_relay(5, make_links({}), 20);
  });
  EXPECT_TRUE(fill_uplink().is_relay);
}

/// The relays have no links, so only their number shows that radio 50 is redundant.
TEST_F(RelaySelectionTest, RelayAmongManyDistantRelaysResignsAtOnceOnACrowdedChannel) {
  provisioning.radio_id = 50;
  const Context own_context{provisioning, resolve_settings(provisioning, harness::flood_settings),
                            platform};
  RelaySelection relay(own_context, table, neighbors, queue);
  relay.start_cycle(cycle, energy_slack);
  FloodHeader invitation;
  invitation.invitee = 50;
  relay.record_received(invitation);
  const auto stays_relay = [&](bool is_crowded) {
    FloodHeader header;
    relay.fill_header(is_crowded, header);
    return header.is_relay;
  };
  for (RadioId radio = 35; radio < 58; ++radio) {
    if (radio != 50) {
      record_relay(radio);
    }
  }
  EXPECT_TRUE(stays_relay(true));
  record_relay(34);
  EXPECT_TRUE(stays_relay(false));
  EXPECT_FALSE(stays_relay(true));
}

TEST_F(RelaySelectionTest, ListenerOffersToBypassAWeakLink) {
  run_cycles(4, [&] {
    record_relay(4, make_links({5}, true));
    record_relay(5, make_links({4}, true));
    record_competitor();
  });
  EXPECT_GT(fill_uplink().offer, 0);
}

TEST_F(RelaySelectionTest, LinksAreSentWhenTheyChangeAndPeriodically) {
  receive_invitation();
  EXPECT_EQ(send_header().links, make_links({}));
  run_cycles(1, [&] { record_relay(4); });
  EXPECT_EQ(send_header().links, make_links({4}));
  run_cycles(1, [&] { record_relay(4); });
  EXPECT_FALSE(send_header().links);
  run_cycles(8, [&] { record_relay(4); });
  EXPECT_EQ(send_header().links, make_links({4}));
}

TEST_F(RelaySelectionTest, LowBatteryDoesNotJoinUninvited) {
  energy_slack = 0;
  run_cycles(4, [&] {
    record_relay(4, make_links({}));
    record_relay(5, make_links({}), 20);
  });
  EXPECT_FALSE(selection.is_relay());
}

TEST_F(RelaySelectionTest, LastingDeficitOfOneSubjectIsBridged) {
  const auto record_neighbors = [&] {
    record_relay(4, make_links({}));
    record_relay(5, make_links({}), cycle % shard_count == 0 ? 1 : 0);
    for (RadioId radio = 10; radio < 30; ++radio) {
      record_listener(radio, max_coverage);
    }
  };
  run_cycles(shard_count, record_neighbors);
  EXPECT_FALSE(selection.is_relay());
  run_cycles(4 * shard_count, record_neighbors);
  EXPECT_TRUE(selection.is_relay());
}

}  // namespace
}  // namespace ridgeline::core
