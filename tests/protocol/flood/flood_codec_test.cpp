#include "protocol/wire/flood_codec.hpp"
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <algorithm>
#include <bit>
#include <numeric>
#include "protocol/flood/component_fixture.hpp"
#include "protocol/generators.hpp"
#include "protocol/message_generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

Schedule make_schedule(std::uint32_t radio_count) {
  const Provisioning provisioning = harness::make_provisioning(radio_count);
  return {provisioning, resolve_settings(provisioning, {})};
}

Schedule draw_schedule() {
  return make_schedule(*rc::gen::element(2U, 7U, 50U, 400U, 2000U, 8192U));
}

/// Returns a cycle that has `log_depth` full rounds before it.
Cycle draw_cycle() { return draw_integer(log_depth * max_shard_count, 100'000); }

RC_GTEST_PROP(FloodCodecTest, UplinkRoundTrips, ()) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  const FloodUplink uplink = draw_flood_uplink(schedule, cycle);
  Body body;
  encode_flood_uplink(schedule, cycle, uplink, body);
  RC_ASSERT(body.size <= body.buffer.size());
  RC_ASSERT(decode_flood_uplink(schedule, cycle, body.get_bytes()) == uplink);
}

RC_GTEST_PROP(FloodCodecTest, FrameRoundTripsWheneverItIsReportedToFit, ()) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  const FloodHeader header = draw_flood_header(schedule);
  Digest digest = draw_digest(schedule, cycle);
  Body body;
  while (true) {
    Digest copy = digest;
    encode_flood_frame(schedule, cycle, header, copy, body);
    if (body.size <= body.buffer.size()) {
      break;
    }
    digest.steps.truncate(digest.steps.size() / 2);
    digest.anchors.truncate(digest.anchors.size() / 2);
    digest.needs.truncate(digest.needs.size() / 2);
  }
  Digest decoded(schedule.get_radio_count());
  RC_ASSERT(decode_flood_frame(schedule, cycle, body.get_bytes(), decoded) == header);
  RC_ASSERT(std::ranges::is_permutation(decoded.steps, digest.steps));
  RC_ASSERT(std::ranges::is_permutation(decoded.anchors, digest.anchors));
  RC_ASSERT(std::ranges::is_permutation(decoded.needs, digest.needs));
  RC_ASSERT(std::ranges::is_permutation(decoded.notices, digest.notices));
}

bool is_in_range(const Schedule& schedule, Cycle cycle, const FloodUplink& uplink) {
  const auto radio_count = static_cast<unsigned>(schedule.get_radio_count());
  return uplink.coverage <= max_coverage && uplink.offer <= max_offer &&
         uplink.relay_label < label_count &&
         (!uplink.notice || uplink.notice->subject < radio_count) &&
         (!uplink.forwarded_step || (cycle > 0 && uplink.forwarded_step->subject < radio_count)) &&
         std::ranges::all_of(uplink.needs, [&](const RangeNeed& need) {
           return need.first < radio_count && need.size_class <= std::bit_width(radio_count) &&
                  need.step_mask < 1 << request_depth;
         });
}

bool is_in_range(const Schedule& schedule, Cycle cycle, const FloodHeader& header,
                 const Digest& digest) {
  const auto is_member = [&](RadioId radio) { return radio < schedule.get_radio_count(); };
  const auto is_valid_step = [&](const StepEntry& entry) {
    return is_member(entry.subject) && entry.cycle_age <= cycle;
  };
  const auto is_valid_anchor = [&](const AnchorEntry& entry) {
    return is_member(entry.subject) &&
           entry.track.confirmed_time_s <= schedule.get_report_time_s(cycle);
  };
  return is_member(header.invitee.value_or(0)) &&
         std::ranges::all_of(header.links.value_or(RelayLinks{}), is_member, &Link::radio) &&
         std::ranges::all_of(digest.needs, is_member, &NeedEntry::subject) &&
         std::ranges::all_of(digest.notices, is_member, &NoticeEntry::subject) &&
         std::ranges::all_of(digest.steps, is_valid_step) &&
         std::ranges::all_of(digest.anchors, is_valid_anchor);
}

class RandomBodyTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RandomBodyTest, IsRefusedOrHasOnlyValuesInRange) {
  constexpr int body_count = 5000;
  const Schedule schedule = make_schedule(GetParam());
  std::mt19937 random(1);
  Digest digest(GetParam());
  std::array<int, 2> accepted_counts{};
  for (int index = 0; index < body_count; ++index) {
    const Cycle cycle = index % 8;
    harness::Bytes bytes(random() % 40);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
    if (const auto uplink = decode_flood_uplink(schedule, cycle, bytes)) {
      ++accepted_counts[0];
      ASSERT_TRUE(is_in_range(schedule, cycle, *uplink)) << "index=" << index;
    }
    if (const auto header = decode_flood_frame(schedule, cycle, bytes, digest)) {
      ++accepted_counts[1];
      ASSERT_TRUE(is_in_range(schedule, cycle, *header, digest)) << "index=" << index;
    }
  }
  EXPECT_GT(std::ranges::min(accepted_counts), 0);
  EXPECT_LT(std::ranges::max(accepted_counts), body_count);
}

INSTANTIATE_TEST_SUITE_P(FloodCodec, RandomBodyTest, testing::Values(2U, 50U, 2000U));

TEST(FloodScheduleTest, NextRadioVisitsTheRosterByShardAndNumber) {
  for (const std::uint32_t radio_count : {1U, 2U, 7U, 2000U}) {
    const Schedule schedule = make_schedule(radio_count);
    std::vector<RadioId> expected(radio_count);
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::sort(expected, {},
                      [&](RadioId radio) { return std::pair(schedule.get_shard(radio), radio); });
    for (std::size_t index = 1; index < radio_count; ++index) {
      ASSERT_EQ(schedule.find_next_radio(expected[index - 1]), expected[index]);
    }
    EXPECT_FALSE(schedule.find_next_radio(expected.back()));
  }
}

using FindDeltaTest = FloodComponentTest;

RC_GTEST_FIXTURE_PROP(FindDeltaTest, ResultReproducesTheAnchor, ()) {
  Track base = make_anchor(3, 1);
  base.drift = make_cell(draw_integer(-20, 20), draw_integer(-20, 20));
  Step step = delta;
  step.residual = make_cell(draw_integer(-50, 50), draw_integer(-50, 50));
  step.motion = draw_integer(0, airborne_motion);
  step.turn = has_known_speed(step.motion) ? draw_integer(0, turn_count - 1) : 0;
  step.has_attributes = draw_flag();
  step.attributes.slack_level = draw_integer(0, slack_level_count - 1);
  const Track expected = context.model.apply_step(base, step);
  Track anchor = expected;
  anchor.is_chain_start = true;
  const Step found = context.model.find_delta(base, anchor).value_or(Step{});
  RC_ASSERT(context.model.apply_step(base, found) == expected);
}

// The first anchor after a quick restart once cleared an acknowledged emergency on every map.
TEST_F(FindDeltaTest, NeverClearsAnEmergencyFlag) {
  Track base = make_anchor(3, 1);
  Track anchor = make_anchor(3);
  base.attributes.has_emergency = true;
  EXPECT_FALSE(context.model.find_delta(base, anchor));
  anchor.attributes.has_emergency = true;
  EXPECT_TRUE(context.model.find_delta(base, anchor));
}

TEST_F(FindDeltaTest, FailsWithoutTheBaseOfThePreviousRoundOrWithAnotherDrift) {
  Track anchor = make_anchor(3);
  EXPECT_TRUE(context.model.find_delta(make_anchor(3, 1), anchor));
  EXPECT_FALSE(context.model.find_delta(make_anchor(3, 2), anchor));
  EXPECT_FALSE(context.model.find_delta({}, anchor));
  anchor.drift = {5, 0};
  EXPECT_FALSE(context.model.find_delta(make_anchor(3, 1), anchor));
}

}  // namespace
}  // namespace ridgeline::core
