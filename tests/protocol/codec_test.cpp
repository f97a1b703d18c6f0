// Round trips of the uplink and digest codecs, and of the position lattice beneath them.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>

#include "protocol/digest_cache.hpp"
#include "protocol/generators.hpp"
#include "protocol/message_generators.hpp"
#include "protocol/reach.hpp"
#include "protocol/uplink_codec.hpp"
#include "protocol/wire/digest_codec.hpp"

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

RC_GTEST_PROP(CodecTest, UplinkRoundTrips, ()) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  const Uplink uplink = draw_uplink(schedule, cycle);
  std::array<std::uint8_t, max_frame_payload_bytes> buffer{};
  PurposeBytes purpose_bytes{};
  const std::size_t size = encode_uplink(schedule, cycle, uplink, buffer, purpose_bytes);
  RC_ASSERT(size <= buffer.size());
  RC_ASSERT(decode_uplink(schedule, cycle, std::span(buffer).first(size)) == uplink);
}

/// Returns the encoded size, and requires a round trip if that is at most `capacity`. The encoder
/// gets a copy of `digest`, because it writes to its argument.
std::size_t check_round_trip(const Schedule& schedule, Cycle cycle, const Digest& digest,
                             std::size_t capacity) {
  std::vector<std::uint8_t> buffer(capacity);
  PurposeBytes purpose_bytes{};
  Digest copy = digest;
  const std::size_t size = encode_digest(schedule, cycle, copy, buffer, purpose_bytes);
  if (size <= capacity) {
    Digest decoded(schedule.get_radio_count());
    RC_ASSERT(decode_digest(schedule, cycle, std::span(buffer).first(size), decoded));
    const auto has_same_entries = [](const auto& first, const auto& second) {
      return std::is_permutation(first.begin(), first.end(), second.begin(), second.end());
    };
    RC_ASSERT(decoded.header == digest.header);
    RC_ASSERT(has_same_entries(decoded.steps, digest.steps));
    RC_ASSERT(has_same_entries(decoded.anchors, digest.anchors));
    RC_ASSERT(has_same_entries(decoded.needs, digest.needs));
    RC_ASSERT(has_same_entries(decoded.notices, digest.notices));
    RC_ASSERT(has_same_entries(decoded.claims, digest.claims));
  }
  return size;
}

RC_GTEST_PROP(CodecTest, NoticeCarriesItsLineage,
              (bool is_raised, std::uint16_t sequence, std::uint32_t lineage, std::uint16_t root,
               bool is_provisional)) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  Uplink uplink;
  uplink.notice = {
      draw_integer(1, max_notice_time_s), is_raised, sequence, lineage, root, is_provisional};
  uplink.notice->latest_time_s =
      is_provisional && is_raised ? draw_integer(0, max_verified_time_s) : 0;
  std::array<std::uint8_t, max_frame_payload_bytes> buffer{};
  PurposeBytes purpose_bytes{};
  const std::size_t size = encode_uplink(schedule, cycle, uplink, buffer, purpose_bytes);
  const Uplink decoded = decode_uplink(schedule, cycle, std::span(buffer).first(size)).value();
  RC_ASSERT(decoded == uplink);
  RC_ASSERT(decoded.notice.value().lineage == lineage);
  RC_ASSERT(decoded.notice.value().latest_time_s == uplink.notice->latest_time_s);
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
  for (const ClaimEntry& claim : digest.claims) {
    RC_ASSERT(claim.subject < schedule.get_radio_count());
    RC_ASSERT(claim.cycle >= 0);
    RC_ASSERT(claim.cycle <= cycle);
    for (const Link& link : claim.links) {
      RC_ASSERT(link.radio < schedule.get_radio_count());
    }
  }
  RC_ASSERT(digest.header.principal.value_or(0) < schedule.get_radio_count());
}

RC_GTEST_PROP(CodecTest, DigestCacheHasTheResultOfTheDecoder, ()) {
  const Schedule schedule = draw_schedule();
  const Cycle cycle = draw_cycle();
  Digest sent = draw_digest(schedule, cycle);
  std::vector<std::uint8_t> bytes(4096);
  PurposeBytes purpose_bytes{};
  bytes.resize(encode_digest(schedule, cycle, sent, bytes, purpose_bytes));
  DigestCache cache;
  const auto check_decoding = [&](Cycle frame_cycle) {
    Digest expected(schedule.get_radio_count());
    const bool is_valid = decode_digest(schedule, frame_cycle, bytes, expected);
    // The first call is a cache miss, and the second a hit.
    for (int count = 0; count < 2; ++count) {
      Digest actual(schedule.get_radio_count());
      RC_ASSERT(cache.decode_digest(schedule, frame_cycle, bytes, actual) == is_valid);
      RC_ASSERT(actual == expected);
      RC_ASSERT(actual.steps.get_free_count() == expected.steps.get_free_count());
    }
  };
  check_decoding(cycle);
  // Neither the cycle nor a prefix changes the index of the cache entry.
  check_decoding(cycle + 1);
  bytes.insert(bytes.begin(), static_cast<std::uint8_t>(draw_integer(0, 255)));
  check_decoding(cycle + 1);
}

TEST(CodecTest, BareConfirmationHasNoPayload) {
  Provisioning provisioning;
  provisioning.radio_count = 400;
  const Schedule schedule(provisioning, resolve_settings(provisioning, {}));
  std::array<std::uint8_t, 8> buffer{};
  PurposeBytes purpose_bytes{};
  EXPECT_EQ(encode_uplink(schedule, 0, Uplink{}, buffer, purpose_bytes), 0U);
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
