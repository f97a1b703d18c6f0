// Round trips of the uplink and digest codecs, and of the position lattice beneath them.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "protocol/generators.hpp"
#include "protocol/message_generators.hpp"
#include "protocol/reach.hpp"
#include "protocol/wire/digest_codec.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

Schedule draw_schedule() {
  Provisioning provisioning;
  provisioning.radio_count = *rc::gen::element(2U, 7U, 50U, 400U, 2000U, 8192U);
  return {provisioning, resolve_settings(provisioning, {})};
}

/// Returns a cycle that has `log_depth` full rounds before it.
Cycle draw_cycle() { return draw_integer(log_depth * max_shard_count, 100'000); }

bool decode_digest(const Schedule& schedule, Cycle cycle, std::span<const std::uint8_t> bytes,
                   Digest& digest) {
  RangeDecoder decoder(bytes);
  code_digest_lists(decoder, schedule, cycle, digest);
  return decoder.is_valid();
}

/// Returns the encoded size, and requires a round trip if that is at most `capacity`. The encoder
/// gets a copy of `digest`, because it writes to its argument.
std::size_t check_round_trip(const Schedule& schedule, Cycle cycle, const Digest& digest,
                             std::size_t capacity) {
  std::vector<std::uint8_t> buffer(capacity);
  RangeEncoder encoder(buffer);
  Digest copy = digest;
  code_digest_lists(encoder, schedule, cycle, copy);
  const std::size_t size = encoder.finish();
  if (size <= capacity) {
    Digest decoded(schedule.get_radio_count());
    RC_ASSERT(decode_digest(schedule, cycle, std::span(buffer).first(size), decoded));
    const auto has_same_entries = [](const auto& first, const auto& second) {
      return std::is_permutation(first.begin(), first.end(), second.begin(), second.end());
    };
    RC_ASSERT(has_same_entries(decoded.steps, digest.steps));
    RC_ASSERT(has_same_entries(decoded.anchors, digest.anchors));
    RC_ASSERT(has_same_entries(decoded.needs, digest.needs));
    RC_ASSERT(has_same_entries(decoded.notices, digest.notices));
  }
  return size;
}

RC_GTEST_PROP(CodecTest, OnlyAClearCarriesItsLineage,
              (bool is_raised, std::uint16_t sequence, std::uint32_t lineage)) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  FloodUplink uplink;
  uplink.notice = {0, {draw_integer(1, max_notice_time_s), is_raised, sequence, lineage}};
  Body body;
  encode_flood_uplink(schedule, cycle, uplink, body);
  const FloodUplink decoded = decode_flood_uplink(schedule, cycle, body.get_bytes()).value();
  RC_ASSERT(decoded == uplink);
  RC_ASSERT(decoded.notice.value().notice.lineage == (is_raised ? 0 : lineage));
}

RC_GTEST_PROP(CodecTest, DigestRoundTripsWheneverItIsReportedToFit, ()) {
  constexpr std::size_t ample_capacity = 4096;
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  const Digest digest = draw_digest(schedule, cycle);
  const std::size_t size = check_round_trip(schedule, cycle, digest, ample_capacity);
  RC_ASSERT(size <= ample_capacity);
  for (std::size_t shortfall = 0; shortfall <= std::min<std::size_t>(size, 2); ++shortfall) {
    check_round_trip(schedule, cycle, digest, size - shortfall);
  }
}

RC_GTEST_PROP(CodecTest, AcceptedDigestNamesOnlyRosterMembersAndPastTimes,
              (const std::vector<std::uint8_t>& bytes)) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_flag() ? draw_integer(0, 10) : draw_cycle();
  Digest digest(schedule.get_radio_count());
  if (!decode_digest(schedule, cycle, bytes, digest)) {
    return;
  }
  for (const StepEntry& entry : digest.steps) {
    RC_ASSERT(entry.subject < schedule.get_radio_count());
    RC_ASSERT(entry.cycle_age <= cycle);
  }
  for (const auto& [subject, track] : digest.anchors) {
    RC_ASSERT(subject < schedule.get_radio_count());
    RC_ASSERT(track.fix_time_s >= 0);
    RC_ASSERT(track.fix_time_s <= track.confirmed_time_s);
    RC_ASSERT(track.confirmed_time_s <= schedule.get_report_time_s(cycle));
  }
}

TEST(CodecTest, BareConfirmationHasNoPayload) {
  Provisioning provisioning;
  provisioning.radio_count = 400;
  const Schedule schedule(provisioning, resolve_settings(provisioning, {}));
  Body body;
  encode_flood_uplink(schedule, 0, FloodUplink{}, body);
  EXPECT_EQ(body.size, 0U);
}

RC_GTEST_PROP(CodecTest, DriftlessAnchorWithin40KilometersFitsIntoItsUplink, ()) {
  constexpr int limit_cm = 2'800'000;
  Provisioning provisioning;
  provisioning.radio_count = 400;
  const Settings settings = resolve_settings(provisioning, {});
  FloodUplink uplink;
  Track& anchor = uplink.anchor.emplace();
  anchor.cell =
      find_nearest_cell({draw_integer(-limit_cm, limit_cm), draw_integer(-limit_cm, limit_cm)});
  anchor.motion = static_cast<MotionClass>(draw_integer(0, speed_limit_motion));
  Body body;
  encode_flood_uplink({provisioning, settings}, 0, uplink, body);
  RC_ASSERT(body.size + tag_bytes <= static_cast<std::size_t>(settings.uplink_bytes));
}

TEST(LatticeTest, NoPointOfACellIsRoundedByMoreThan4Meters) {
  for (const std::int32_t origin_cm : {-max_coordinate_cm, -350, max_coordinate_cm - 1200}) {
    for (std::int32_t north_cm = origin_cm; north_cm <= origin_cm + 1200; ++north_cm) {
      for (std::int32_t east_cm = origin_cm; east_cm <= origin_cm + 700; ++east_cm) {
        const Position position{east_cm, north_cm};
        ASSERT_LE(get_distance_cm(position, get_cell_center(find_nearest_cell(position))), 400U)
            << "east_cm=" << east_cm << " north_cm=" << north_cm;
      }
    }
  }
}

}  // namespace
}  // namespace ridgeline::core
