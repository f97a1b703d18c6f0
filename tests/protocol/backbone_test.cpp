// Merging of claims, their delay, and the hash by which relays compare their backbones.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "protocol/backbone_fixture.hpp"
#include "protocol/generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

constexpr Cycle now = 100;
constexpr int claimant_count = 12;

/// Draws a history in which each radio makes at most one claim and one resignation per cycle.
std::vector<ClaimEntry> draw_claims() {
  const auto draw_link = [] {
    return Link{static_cast<RadioId>(draw_integer(0, claimant_count - 1)), draw_flag()};
  };
  std::vector<ClaimEntry> claims;
  for (RadioId radio = 0; radio < claimant_count; ++radio) {
    for (Cycle cycle = now - 3; cycle <= now; ++cycle) {
      if (draw_flag()) {
        claims.push_back(make_claim(radio, cycle, {draw_link(), draw_link()}));
      }
      if (draw_flag(6)) {
        claims.push_back(make_resignation(radio, cycle));
      }
    }
  }
  return claims;
}

void merge_claims(Backbone& backbone, const std::vector<ClaimEntry>& claims) {
  for (const ClaimEntry& claim : claims) {
    backbone.merge_claim(claim, now);
  }
}

std::optional<ClaimEntry> copy_claim(const Backbone& backbone, RadioId radio) {
  const ClaimEntry* claim = backbone.find_claim(radio);
  return claim != nullptr ? std::optional(*claim) : std::nullopt;
}

RC_GTEST_PROP(ClaimMergeTest, OrderAndDuplicatesChangeNothing, (std::uint32_t seed)) {
  const std::vector<ClaimEntry> claims = draw_claims();
  std::vector<ClaimEntry> shuffled = claims;
  shuffled.insert(shuffled.end(), claims.begin(), claims.end());
  std::shuffle(shuffled.begin(), shuffled.end(), std::mt19937(seed));
  BackboneFixture first;
  BackboneFixture second;
  merge_claims(first.backbone, claims);
  merge_claims(second.backbone, shuffled);
  for (RadioId radio = 0; radio < claimant_count; ++radio) {
    // `draw_claims` lists each radio's claims from the oldest to the newest.
    const auto newest = std::find_if(claims.rbegin(), claims.rend(), [&](const ClaimEntry& claim) {
      return claim.subject == radio;
    });
    const auto expected = newest == claims.rend() ? std::nullopt : std::optional(*newest);
    RC_ASSERT(copy_claim(first.backbone, radio) == expected);
    RC_ASSERT(copy_claim(second.backbone, radio) == expected);
    RC_ASSERT(first.backbone.get_hash(radio) == second.backbone.get_hash(radio));
  }
}

RC_GTEST_PROP(ClaimMergeTest, MembersOfAComponentHaveTheSameHash, ()) {
  BackboneFixture fixture;
  merge_claims(fixture.backbone, draw_claims());
  const RelayGraph& graph = fixture.backbone.get_graph();
  for (RadioId radio = 0; radio < claimant_count; ++radio) {
    const VertexSet neighbors = graph.get_neighbors(graph.find_vertex(radio), Links::all);
    for (RadioId other = 0; other < claimant_count; ++other) {
      RC_ASSERT((graph.find_vertex(other) & neighbors) == 0U ||
                fixture.backbone.get_hash(other) == fixture.backbone.get_hash(radio));
    }
  }
}

/// Relays 1, 2 and 3 form a line, whose claims are in effect and have been sent.
class BackboneTest : public testing::Test, protected BackboneFixture {
 protected:
  void SetUp() override {
    constexpr Cycle cycle = now - 10;
    for (const ClaimEntry& claim : line_claims) {
      backbone.merge_claim(claim, cycle);
    }
    while (!send_frame(DigestKind::spread).claims.empty()) {
    }
    start_cycle(now);
  }

  void start_cycle(Cycle cycle) {
    backbone.start_cycle(cycle, backbone.get_graph().find_vertex(1));
  }

  Digest send_frame(DigestKind kind) {
    Digest digest(radio_count);
    digest.header.kind = kind;
    backbone.add_queued_claims(1, now, digest);
    backbone.mark_sent(digest);
    return digest;
  }

  const std::vector<ClaimEntry> line_claims = {
      make_claim(1, now - 10), make_claim(2, now - 10, {{1}}), make_claim(3, now - 10, {{2}})};
};

TEST_F(BackboneTest, ResignationWinsATieInEitherOrder) {
  merge_claims(backbone, {make_claim(2, now), make_resignation(2, now)});
  merge_claims(backbone, {make_resignation(3, now), make_claim(3, now)});
  EXPECT_FALSE(backbone.find_claim(2)->is_relay);
  EXPECT_FALSE(backbone.find_claim(3)->is_relay);
  backbone.merge_claim(make_claim(3, now + 1), now + 1);
  EXPECT_TRUE(backbone.find_claim(3)->is_relay);
}

TEST_F(BackboneTest, ClaimChangesThePlanInTheSameCycleHoweverLateItArrives) {
  backbone.merge_claim(make_claim(4, now, {{3}}), now);
  for (Cycle cycle = now + 1; cycle < now + claim_delay_cycles; ++cycle) {
    start_cycle(cycle);
    EXPECT_EQ(backbone.make_plan(1).get_size(), 3U);
  }
  backbone.merge_claim(make_claim(5, now, {{3}}), now + claim_delay_cycles - 1);
  start_cycle(now + claim_delay_cycles);
  EXPECT_EQ(backbone.make_plan(1).get_size(), 5U);
}

TEST_F(BackboneTest, ResignedRelayKeepsItsSlotUntilTheDelayEnds) {
  backbone.merge_claim(make_resignation(3, now), now);
  EXPECT_EQ(backbone.get_graph().find_vertex(3), 0U);
  start_cycle(now + claim_delay_cycles - 1);
  EXPECT_NE(backbone.make_plan(1).find_rank(3), std::nullopt);
  start_cycle(now + claim_delay_cycles);
  EXPECT_EQ(backbone.make_plan(1).find_rank(3), std::nullopt);
}

TEST_F(BackboneTest, HashChangesWithTheOwnComponentOnly) {
  const std::uint16_t hash = backbone.get_hash(1);
  merge_claims(backbone, {make_claim(8, now), make_resignation(9, now)});
  EXPECT_EQ(backbone.get_hash(1), hash);
  EXPECT_NE(backbone.get_hash(8), hash);
  backbone.merge_claim(make_claim(3, now, {{2}}), now);
  EXPECT_NE(backbone.get_hash(1), hash);
}

TEST_F(BackboneTest, OutdatedClaimIsAnsweredAndAnEqualOneIsNot) {
  backbone.merge_claim(line_claims[1], now);
  EXPECT_TRUE(send_frame(DigestKind::spread).claims.empty());
  backbone.merge_claim(make_claim(2, now - 11), now);
  const Digest digest = send_frame(DigestKind::spread);
  ASSERT_EQ(digest.claims.size(), 1U);
  EXPECT_EQ(digest.claims[0], line_claims[1]);
}

TEST_F(BackboneTest, CompleteListRemovesARelayWhoseResignationWasMissed) {
  backbone.queue_component();
  const Digest digest = send_frame(DigestKind::open);
  ASSERT_TRUE(digest.header.has_all_claims);
  BackboneFixture listener;
  merge_claims(listener.backbone, line_claims);
  merge_claims(listener.backbone, {make_claim(4, now - 20, {{3}}), make_claim(8, now - 20)});
  listener.backbone.retain_component(1, {digest.claims.begin(), digest.claims.end()});
  EXPECT_EQ(listener.backbone.get_hash(1), backbone.get_hash(1));
  EXPECT_EQ(listener.backbone.find_claim(4), nullptr);
  EXPECT_NE(listener.backbone.find_claim(8), nullptr);
}

TEST_F(BackboneTest, OnlyUnlinkedClaimsExpire) {
  backbone.merge_claim(make_claim(8, now), now);
  start_cycle(now + 1000);
  EXPECT_EQ(backbone.find_claim(8), nullptr);
  EXPECT_EQ(backbone.make_plan(1).get_size(), 3U);
}

TEST_F(BackboneTest, IsOverloadedOnlyWhileThereAreTooManyRelays) {
  for (RadioId radio = 4; radio < max_backbone_size; ++radio) {
    backbone.merge_claim(make_claim(radio, now, {{3}}), now);
  }
  start_cycle(now + 10);
  EXPECT_TRUE(backbone.is_overloaded());
  EXPECT_TRUE(backbone.is_oversized());
  for (RadioId radio = 4; radio < max_backbone_size; ++radio) {
    backbone.merge_claim(make_resignation(radio, now + 10), now + 10);
  }
  for (Cycle cycle = now + 11; cycle < now + 50; ++cycle) {
    start_cycle(cycle);
  }
  EXPECT_FALSE(backbone.is_overloaded());
  EXPECT_FALSE(backbone.is_oversized());
}

TEST_F(BackboneTest, ManyResignationsLeaveRoomForANewRelay) {
  for (RadioId radio = 10; radio < radio_count; ++radio) {
    backbone.merge_claim(make_resignation(radio, now), now);
  }
  backbone.merge_claim(make_claim(4, now, {{3}}), now);
  start_cycle(now + claim_delay_cycles);
  EXPECT_EQ(backbone.make_plan(1).get_size(), 4U);
}

}  // namespace
}  // namespace ridgeline::core
