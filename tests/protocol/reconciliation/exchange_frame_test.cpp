#include <gtest/gtest.h>

#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/orders/random_order_entry.hpp"
#include "protocol/reconciliation/exchange_codec.hpp"
#include "protocol/reconciliation/random_notice.hpp"

namespace ridgeline::harness {
namespace {

using core::EntryKind;
using core::ExchangeMessage;
using core::ExchangeStep;

constexpr std::uint32_t radio_count = 400;

core::EntryValue draw_value(EntryKind kind, std::mt19937_64& random) {
  const auto draw_coordinate = [&] { return static_cast<std::int16_t>(random() % 4000 - 2000); };
  const auto time_s = static_cast<IncidentTimeS>(random() % max_incident_duration_s);
  if (kind == EntryKind::notice) {
    return core::draw_notice(random);
  }
  if (kind == EntryKind::time_error) {
    return time_s + 1;
  }
  core::Track track{time_s / 2, time_s, {draw_coordinate(), draw_coordinate()}};
  track.motion = static_cast<core::MotionClass>(random() % core::airborne_motion);
  track.attributes.time_error_level = random() % 16;
  return track;
}

ExchangeMessage draw_message(std::mt19937_64& random, std::uint32_t roster_size = radio_count) {
  const auto draw_radio = [&] { return static_cast<RadioId>(random() % roster_size); };
  ExchangeMessage message{random(), core::entry_kinds.at(random() % core::entry_kinds.size()),
                          static_cast<ExchangeStep>(random() % 6), draw_radio()};
  // That combination is the escape for orders, and a summary states their hash beside another.
  if (message.kind == EntryKind::time_error && message.step == ExchangeStep::query) {
    message.kind = EntryKind::order;
  } else if (message.kind == EntryKind::order && message.step == ExchangeStep::summary) {
    message.kind = EntryKind::notice;
    message.order_hash = random();
  }
  message.hash = random() % core::frame_hash_count;
  message.time = message.kind == EntryKind::track ? random() % (1U << 24U) : 0;
  if (message.step == ExchangeStep::summary) {
    message.is_in_mesh = random() % 2 == 0;
    return message;
  }
  message.peer = draw_radio();
  message.power_index = random() % max_power_level_count;
  message.is_open_query = message.step == ExchangeStep::query && random() % 2 == 0;
  if (message.step == ExchangeStep::offer || message.step == ExchangeStep::query ||
      (message.step == ExchangeStep::entries && random() % 2 == 0)) {
    message.end_index = draw_radio() + 1;
    message.begin_index = random() % message.end_index;
  }
  const core::Version max_version =
      core::has_ordered_versions(message.kind) ? core::live_version : core::max_hashed_version;
  for (std::size_t count = 1 + random() % 10; count > 0; --count) {
    if (message.step == ExchangeStep::buckets) {
      message.bucket_hashes.append(random() % 2 * (random() % 256));
    } else if (message.step == ExchangeStep::entries && message.kind == EntryKind::order) {
      const core::OrderEntry entry =
          core::draw_shared_entry(core::OrderLayout(roster_size), random);
      message.entries.append({entry.index, core::PackedOrderValue(entry.value)});
    } else if (message.step == ExchangeStep::entries) {
      message.entries.append({draw_radio(), draw_value(message.kind, random)});
    } else {
      const std::array versions{core::absent_version, max_version,
                                static_cast<core::Version>(random() % max_version)};
      message.versions.append({draw_radio(), versions.at(random() % versions.size())});
    }
  }
  return message;
}

TEST(ExchangeFrameTest, RandomMessagesRoundTrip) {
  for (const std::uint32_t roster_size : {2U, radio_count, std::uint32_t{max_radio_count}}) {
    ExchangeFrameCodec codec(make_provisioning(roster_size));
    for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
      std::mt19937_64 random(seed);
      const ExchangeMessage message = draw_message(random, roster_size);
      ASSERT_EQ(codec.open_message(codec.seal_message(message)), message)
          << "roster_size=" << roster_size << " seed=" << seed;
    }
  }
}

TEST(ExchangeFrameTest, OnlyAnUnchangedFrameOfTheSameIncidentOpens) {
  const Provisioning provisioning = make_provisioning(radio_count);
  ExchangeFrameCodec codec(provisioning);
  const Bytes frame = codec.seal_message({.nonce = 7, .sender = 3, .hash = 99});
  ASSERT_TRUE(codec.open_message(frame));
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Bytes changed = frame;
    changed[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(codec.open_message(changed)) << "bit=" << bit;
    changed = frame;
    changed.resize(bit / 8);
    EXPECT_FALSE(codec.open_message(changed)) << "size=" << changed.size();
  }
  std::array others = {provisioning, provisioning, provisioning};
  ++others[0].incident_start_unix_s;
  ++others[1].key[0];
  ++others[2].radio_count;
  for (const Provisioning& other : others) {
    EXPECT_FALSE(ExchangeFrameCodec(other).open_message(frame));
  }
}

TEST(ExchangeFrameTest, AuthenticFrameWithAValueOutOfRangeIsRefused) {
  ExchangeFrameCodec codec(make_provisioning(6));
  const auto is_accepted = [&](const core::Notice& notice) {
    ExchangeMessage message{.kind = EntryKind::notice, .step = ExchangeStep::entries};
    message.entries.append({5, notice});
    return codec.open_message(codec.seal_message(message)).has_value();
  };
  ASSERT_TRUE(is_accepted({core::max_notice_time_s, true}));
  EXPECT_FALSE(is_accepted({0, true}));
  EXPECT_FALSE(is_accepted({core::max_notice_time_s + 1, true}));
  EXPECT_FALSE(is_accepted({1, true, 0, 0x10101, 9, true, false, core::max_verified_time_s + 1}));
}

TEST(ExchangeFrameTest, NodeKeepsRunningAfterRandomAuthenticMessages) {
  TestMesh mesh(make_provisioning(radio_count));
  mesh.run_until(0);
  for (RadioId radio = 2; radio < radio_count; ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(60);
  ExchangeFrameCodec codec(make_provisioning(radio_count));
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    std::mt19937_64 random(seed);
    ExchangeMessage message = draw_message(random);
    message.peer = 0;
    message.time = mesh.get_time_us() / core::exchange_time_unit_us;
    mesh.deliver_frame(0, mesh.get_time_us(), codec.seal_message(message));
    mesh.run_until(mesh.get_time_s() + 0.1);
  }
  mesh.run_until(200);
  EXPECT_EQ(mesh.get_entry(0, 1).status, EntryStatus::live);
  EXPECT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
}

TEST(SlotSummaryTest, ConfirmationWithTwoDigitsTakesOneByte) {
  constexpr std::uint32_t max_summary =
      (core::slot_hash_count + 1) * (core::slot_hash_count + 1) - 1;
  const GossipFrameCodec codec(make_provisioning(radio_count));
  core::Body body;
  codec.get_message_codec().encode_bare_report(0, body, max_summary);
  EXPECT_EQ(body.size, 1U);
  std::uint32_t summary = 0;
  EXPECT_EQ(codec.get_message_codec().decode_bare_report(body.get_bytes(), &summary), 0U);
  EXPECT_EQ(summary, max_summary);
  codec.get_message_codec().encode_bare_report(0, body, max_summary, 0);
  EXPECT_EQ(body.size, 0U);
}

}  // namespace
}  // namespace ridgeline::harness
