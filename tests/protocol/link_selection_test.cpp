// Which of the relays that it hears a relay lists in its claim.
#include "protocol/link_selection.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/backbone_fixture.hpp"
#include "protocol/generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

constexpr Cycle now = 100;
constexpr RadioId own_id = 50;
constexpr int strong_db = 20;
constexpr int weak_db = 1;

class LinkSelectionTest : public testing::Test, protected BackboneFixture {
 protected:
  void add_claim(RadioId relay, std::initializer_list<Link> links = {}) {
    backbone.merge_claim(make_claim(relay, now - 10, links), now - 10);
  }

  void hear_relay(RadioId relay, int margin_db) {
    const auto rssi_dbm = static_cast<float>(provisioning.radio.sensitivity_dbm + margin_db);
    for (const Cycle cycle : {now - 10, now - 1}) {
      neighborhood.record_relay_frame(relay, cycle, rssi_dbm, {});
    }
    neighborhood.start_cycle(now, /*is_gossiping=*/false);
  }

  [[nodiscard]] LinkList select_own_links(bool is_optimizing) const {
    const ClaimEntry* claim = backbone.find_claim(own_id);
    return select_links(backbone, neighborhood, own_id,
                        claim != nullptr ? claim->links : LinkList{}, now, is_optimizing);
  }

  Neighborhood neighborhood{context};
};

TEST_F(LinkSelectionTest, LargeRosterDropsAMarginalLinkWhoseEndsStayConnected) {
  add_claim(1);
  add_claim(2, {{1}});
  add_claim(own_id, {{1}, {2, true}});
  hear_relay(1, strong_db);
  hear_relay(2, weak_db);
  EXPECT_EQ(select_links(backbone, neighborhood, own_id, make_links({{1}, {2, true}}), now,
                         /*is_optimizing=*/true, /*is_large=*/true),
            make_links({{1}}));
}

TEST_F(LinkSelectionTest, NewRelayLinksOnlyToTheStrongestOfTwoLinkedRelays) {
  add_claim(1);
  add_claim(2, {{1}});
  hear_relay(1, weak_db);
  hear_relay(2, strong_db);
  EXPECT_EQ(select_own_links(true), make_links({{2}}));
}

TEST_F(LinkSelectionTest, WeakLinkIsClaimedIfItJoinsComponents) {
  add_claim(1);
  add_claim(2);
  add_claim(own_id, {{1}});
  hear_relay(1, strong_db);
  hear_relay(2, weak_db);
  EXPECT_EQ(select_own_links(false), make_links({{1}, {2, true}}));
}

TEST_F(LinkSelectionTest, LinkToAnUnheardRelayIsDropped) {
  add_claim(1);
  add_claim(2, {{1}});
  add_claim(own_id, {{1}, {2}});
  hear_relay(2, strong_db);
  EXPECT_EQ(select_own_links(false), make_links({{2}}));
}

TEST_F(LinkSelectionTest, CutVertexIsBypassedOnlyWhenOptimizing) {
  add_claim(1);
  add_claim(2, {{1}});
  add_claim(own_id, {{2}});
  hear_relay(1, strong_db);
  hear_relay(2, strong_db);
  EXPECT_EQ(select_own_links(false), make_links({{2}}));
  EXPECT_EQ(select_own_links(true), make_links({{2}, {1}}));
}

TEST_F(LinkSelectionTest, StrengthChangesWithHysteresis) {
  add_claim(1);
  add_claim(2);
  add_claim(own_id, {{1, false}, {2, true}});
  const auto select_at_margin = [&](int margin_db) {
    hear_relay(1, margin_db);
    hear_relay(2, margin_db);
    return select_own_links(true);
  };
  EXPECT_EQ(select_at_margin(strong_margin_db), make_links({{1, false}, {2, false}}));
  EXPECT_EQ(select_at_margin(weak_margin_db), make_links({{1, false}, {2, true}}));
  EXPECT_EQ(select_at_margin(weak_margin_db - 1), make_links({{1, true}, {2, true}}));
  // A weak link stays weak until its mean margin has recovered too.
  EXPECT_EQ(select_at_margin(strong_margin_db), make_links({{1, false}, {2, true}}));
}

TEST_F(LinkSelectionTest, FullListGivesUpARedundantLinkToJoinAComponent) {
  static_assert(LinkList::capacity == 4);
  add_claim(1);
  add_claim(2);
  add_claim(3);
  add_claim(4, {{3}});
  add_claim(5);
  add_claim(own_id, {{1}, {2}, {3}, {4}});
  for (RadioId relay = 1; relay <= 5; ++relay) {
    hear_relay(relay, strong_db);
  }
  EXPECT_EQ(select_own_links(false), make_links({{1}, {2}, {4}, {5}}));
}

RC_GTEST_FIXTURE_PROP(LinkSelectionTest, ReachesEachHeardRelayUnlessTheListIsFull, ()) {
  constexpr RadioId first_relay = own_id - 5;
  constexpr RadioId last_relay = own_id + 5;
  for (RadioId relay = first_relay; relay <= last_relay; ++relay) {
    const auto other = static_cast<RadioId>(draw_integer(first_relay, last_relay));
    if (relay != own_id || draw_flag()) {
      add_claim(relay, {{other, draw_flag()}});
    }
    if (relay != own_id && draw_flag()) {
      hear_relay(relay, draw_integer(0, 10));
    }
  }
  ClaimEntry claim = make_claim(own_id, now);
  claim.links = select_own_links(draw_flag());
  backbone.merge_claim(claim, now);

  for (const Link& link : claim.links) {
    RC_ASSERT(neighborhood.find_relay(link.radio) != nullptr);
  }
  const RelayGraph& graph = backbone.get_graph();
  const VertexSet component = graph.get_component(graph.find_vertex(own_id), Links::all);
  for (const HeardRelay& relay : neighborhood.get_relays()) {
    RC_ASSERT((graph.find_vertex(relay.radio) & component) != 0U ||
              claim.links.size() == LinkList::capacity);
  }
}

}  // namespace
}  // namespace ridgeline::core
