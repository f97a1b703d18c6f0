// The codec of table frames, and the bounds on their traffic and energy.
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

#include "protocol/emergency_fixture.hpp"
#include "protocol/platform/energy_budget.hpp"
#include "protocol/sole_holder.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

using core::FlagFrameCodec;
using core::TableMessage;

Bytes seal_table_frame(FlagFrameCodec& codec, TableMessage message) {
  Bytes frame(max_frame_payload_bytes);
  frame.resize(codec.seal_table_message(message, frame));
  return frame;
}

TableMessage draw_table_message(std::mt19937_64& random, std::uint32_t radio_count) {
  const auto draw_number = [&](int bit_count) {
    return static_cast<std::int32_t>(1 + random() % ((2ULL << (random() % bit_count)) - 1));
  };
  TableMessage message{random(),
                       static_cast<std::uint8_t>(random() % max_power_level_count),
                       {static_cast<std::uint16_t>(random()), static_cast<std::uint8_t>(random())},
                       random() % 2 == 0};
  for (std::size_t count = random() % 256; count > 0; --count) {
    message.bucket_hashes.append(random() % core::bucket_hash_count);
  }
  for (std::size_t count = random() % 5; count > 0; --count) {
    core::Notice notice{draw_number(30), random() % 2 == 0, static_cast<std::uint16_t>(random())};
    notice.is_first_raise = notice.is_raised && random() % 2 == 0;
    if (random() % 2 == 0) {
      notice.lineage = static_cast<std::uint32_t>(random());
      notice.lineage_root = static_cast<std::uint16_t>(random());
      notice.is_provisional_raise = notice.is_raised;
      notice.latest_time_s = notice.is_raised ? draw_number(22) - 1 : 0;
    }
    message.notices.append({static_cast<RadioId>(random() % radio_count), notice});
  }
  message.has_slots = random() % 2 == 0;
  message.is_in_long_outage = !message.has_slots && random() % 2 == 0;
  return message;
}

TEST(TableFrameTest, RandomMessagesRoundTrip) {
  for (const std::uint32_t radio_count : {2U, 400U, std::uint32_t{max_radio_count}}) {
    FlagFrameCodec codec(make_provisioning(radio_count));
    std::mt19937_64 random(radio_count);
    for (int index = 0; index < 500; ++index) {
      const TableMessage message = draw_table_message(random, radio_count);
      const TableMessage opened =
          codec.open_table_message(seal_table_frame(codec, message)).value();
      ASSERT_EQ(opened, message) << "radio_count=" << radio_count << " index=" << index;
      ASSERT_TRUE(std::ranges::equal(
          opened.notices, message.notices, [](const auto& first, const auto& second) {
            return first.notice.latest_time_s == second.notice.latest_time_s &&
                   first.notice.is_first_raise == second.notice.is_first_raise;
          }));
    }
  }
}

TEST(TableFrameTest, OnlyAnUnchangedFrameOfTheSameIncidentAndKeyOpens) {
  const Provisioning provisioning = make_provisioning(400);
  FlagFrameCodec codec(provisioning);
  TableMessage message{.nonce = 0xf123'4567'89ab'cdef};
  message.notices.append({399, {5000, true}});
  const Bytes frame = seal_table_frame(codec, message);
  ASSERT_EQ(codec.open_table_message(frame), message);
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Bytes changed = frame;
    changed.at(bit / 8) ^= 1U << (bit % 8);
    EXPECT_FALSE(codec.open_table_message(changed)) << "bit=" << bit;
    EXPECT_FALSE(codec.open_table_message(std::span(frame).first(bit / 8))) << "size=" << bit / 8;
  }
  std::array others = {provisioning, provisioning, provisioning};
  ++others[0].incident_start_unix_s;
  ++others[1].key[0];
  ++others[2].radio_count;
  for (const Provisioning& other : others) {
    EXPECT_FALSE(FlagFrameCodec(other).open_table_message(frame));
  }
}

TEST(TableFrameTest, AuthenticFrameWithAValueOutOfRangeIsRefused) {
  FlagFrameCodec codec(make_provisioning(6));
  for (const core::Notice& notice : std::initializer_list<core::Notice>{
           {0, true},
           {core::max_notice_time_s + 1, true},
           {1, true, 0, 0x10101, 9, true, false, core::max_verified_time_s + 1}}) {
    TableMessage message;
    message.notices.append({5, notice});
    EXPECT_FALSE(codec.open_table_message(seal_table_frame(codec, message)));
  }
}

std::vector<AirFrame> find_table_frames(const TestMesh& mesh, double start_s) {
  FlagFrameCodec codec(make_provisioning(mesh.get_radio_count()));
  std::vector<AirFrame> frames;
  std::ranges::copy_if(mesh.get_frames(), std::back_inserter(frames), [&](const AirFrame& frame) {
    return static_cast<double>(frame.start_us) >= start_s * 1e6 &&
           codec.open_table_message(frame.payload);
  });
  return frames;
}

class TableTrafficTest : public EmergencyTest {};

TEST_F(TableTrafficTest, MeshWithoutNoticesSendsNoTableFrame) {
  mesh.run_until(600);
  EXPECT_TRUE(find_table_frames(mesh, 0).empty());
}

TEST_F(TableTrafficTest, RadiosThatAgreeSendOnlyASummaryIn20Seconds) {
  raise_flag_after_warm_up();
  FlagFrameCodec codec(subject_radio.provisioning);
  for (const bool has_gnss : {true, false}) {
    for (RadioId radio = 0; !has_gnss && radio <= subject; ++radio) {
      disable_gnss(radio);
      restart_radio(radio, 0);
    }
    const double start_s = mesh.get_time_s() + 30;
    mesh.run_until(start_s + 600);
    const std::vector<AirFrame> frames = find_table_frames(mesh, start_s);
    for (RadioId radio = 0; radio <= subject; ++radio) {
      EXPECT_GE(std::ranges::count(frames, radio, &AirFrame::sender), 1);
      EXPECT_LE(std::ranges::count(frames, radio, &AirFrame::sender), 30);
    }
    for (const AirFrame& frame : frames) {
      const TableMessage message = codec.open_table_message(frame.payload).value();
      ASSERT_EQ(message.notices.size() + message.bucket_hashes.size(), 0U);
    }
  }
}

TEST_F(TableTrafficTest, RadiosWithSlotsForwardNoNoticeThatTheRelaysDeliver) {
  warm_up_mesh();
  set_flag_and_expect_delivery(true, 300);
  FlagFrameCodec codec(subject_radio.provisioning);
  for (const AirFrame& frame : find_table_frames(mesh, 0)) {
    EXPECT_EQ(codec.open_table_message(frame.payload).value().notices.size(), 0U);
  }
}

TEST_F(TableTrafficTest, NoNonceRepeatsAcrossRestarts) {
  start_mesh_without_gnss();
  request_flag_until_echoed(true);
  for (int boot_index = 0; boot_index < 10; ++boot_index) {
    restart_radio(observer, 1, Bytes{});
    run_for(60);
  }
  FlagFrameCodec codec(subject_radio.provisioning);
  const std::vector<AirFrame> frames = find_table_frames(mesh, 0);
  std::set<std::uint64_t> nonces;
  for (const AirFrame& frame : frames) {
    nonces.insert(codec.open_table_message(frame.payload).value().nonce);
  }
  EXPECT_GE(frames.size(), 100U);
  EXPECT_EQ(nonces.size(), frames.size());
}

TEST(TableCrowdTest, SummariesOf100RadiosTakeAtMostTwoPercentOfTheChannel) {
  TestMesh mesh(make_provisioning(100), 1);
  start_without_gnss(mesh);
  mesh.set_emergency(0, true);
  mesh.run_until(240);
  std::int64_t airtime_us = 0;
  for (const AirFrame& frame : find_table_frames(mesh, 60)) {
    airtime_us += frame.end_us - frame.start_us;
  }
  EXPECT_GT(airtime_us, 0);
  EXPECT_LE(airtime_us, 180'000'000 / 50);
}

TEST(TableCrowdTest, NearRadiosRepairAtTheLowPowerThatTheirFramesState) {
  TestMesh mesh(make_provisioning(50));
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {100, true});
  mesh.run_until(60);
  const double start_s = mesh.get_time_s();
  mesh.crash_radio(1);
  mesh.boot_radio(1, Bytes{});
  mesh.run_until(start_s + 60);
  EXPECT_EQ(std::ranges::count(mesh.get_view(1), true, &MapEntry::has_emergency), 48);
  const Provisioning& provisioning = mesh.get_radio(0).provisioning;
  FlagFrameCodec codec(provisioning);
  int low_power_count = 0;
  for (const AirFrame& frame : find_table_frames(mesh, start_s)) {
    const std::uint8_t power_index = codec.open_table_message(frame.payload).value().power_index;
    EXPECT_EQ(frame.power_dbm, provisioning.radio.tx_power_dbm.at(power_index));
    low_power_count += power_index > 0 ? 1 : 0;
  }
  EXPECT_GT(low_power_count, 0);
}

TEST(TableCrowdTest, RepairsForANeighborThatKeepsLosingItsStorageUseAQuarterOfTheSparePower) {
  constexpr double duration_s = 1800;
  constexpr double burst_s = 300;
  for (const double spacing_m : {50.0, 2000.0}) {
    const Provisioning provisioning = make_provisioning(200);
    TestMesh mesh(provisioning, spacing_m);
    start_without_gnss(mesh);
    make_sole_holder(mesh, 2, {30'000, true, 0, 0x10101, 9});
    for (int time_s = 20; time_s <= duration_s; time_s += 20) {
      mesh.run_until(time_s);
      mesh.crash_radio(1);
      mesh.boot_radio(1, Bytes{});
    }
    double energy_mj = 0;
    for (const AirFrame& frame : find_table_frames(mesh, 0)) {
      const auto& powers_dbm = provisioning.radio.tx_power_dbm;
      const auto power_index = static_cast<std::uint8_t>(
          std::ranges::find(powers_dbm, frame.power_dbm) - powers_dbm.begin());
      energy_mj += frame.sender == 0 ? static_cast<double>(frame.end_us - frame.start_us) / 1e6 *
                                           core::get_transmit_power_mw(provisioning, power_index)
                                     : 0;
    }
    const double allowed_mj =
        (duration_s + burst_s) / 4 *
        core::get_spare_power_mw(provisioning, core::resolve_settings(provisioning, {}));
    // The last frame can exceed the allowance.
    const double frame_mj = static_cast<double>(get_airtime_us(provisioning.radio, 160)) / 1e6 *
                            core::get_transmit_power_mw(provisioning, 0);
    EXPECT_LE(energy_mj, allowed_mj + frame_mj) << "spacing_m=" << spacing_m;
    EXPECT_GE(energy_mj, allowed_mj / 4) << "spacing_m=" << spacing_m;
  }
}

TEST(TableCrowdTest, SoleHolderPassesOnAllFirstRaisesWithin60Seconds) {
  const core::Notice notice{30'000, true, 0, 0x10101, 9, false, true};
  EXPECT_EQ(count_passed_flags(602, 255, notice, 60), 600);
  EXPECT_EQ(count_passed_flags(120, 32, notice, 60), 118);
  EXPECT_EQ(count_passed_flags(2000, 255, {30'000, true, 0, 0, 0, false, true}, 60), 1998);
}

/// The random bits of these lineages alone take 8,000 bytes, over half of a minute's airtime.
TEST(TableCrowdTest, SoleHolderPassesOn2000RaisesWithLineagesWithin120Seconds) {
  EXPECT_EQ(count_passed_flags(2000, 255, {30'000, true, 0, 0x10101, 9, false, true}, 120), 1998);
}

TEST(TableCrowdTest, SoleHolderPassesOn600RepeatedRaisesWithin120Seconds) {
  EXPECT_EQ(count_passed_flags(602, 255, {30'000, true, 0, 0x1'2302, 9}, 120), 600);
}

TEST(TableCrowdTest, OnlyAnOutageThatOutlastsABootAsksForShortGaps) {
  TestMesh mesh(make_provisioning(3));
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {100, true});
  mesh.run_until(150);
  FlagFrameCodec codec(make_provisioning(3));
  const std::vector<AirFrame> frames = find_table_frames(mesh, 0);
  ASSERT_GE(frames.size(), 10U);
  for (const AirFrame& frame : frames) {
    EXPECT_EQ(codec.open_table_message(frame.payload).value().is_in_long_outage,
              frame.start_us > 65'000'000);
  }
}

TEST(TableCrowdTest, RadioWithSlotsStopsAnsweringANearRequestAfter20Seconds) {
  TestMesh mesh(make_provisioning(400));
  mesh.run_until(0);
  make_sole_holder(mesh, 2, {1, true, 0, 0x10101, 9});
  mesh.run_until(600);
  mesh.crash_radio(1);
  FlagFrameCodec codec(make_provisioning(400));
  TableMessage request{.nonce = 2, .power_index = 2, .is_flags_only = true};
  request.bucket_hashes.resize(200);
  mesh.deliver_frame(0, mesh.get_time_us(), seal_table_frame(codec, request));
  mesh.run_until(660);
  const auto count_notices = [&](double start_s) {
    std::size_t notice_count = 0;
    for (const AirFrame& frame : find_table_frames(mesh, start_s)) {
      notice_count += codec.open_table_message(frame.payload).value().notices.size();
    }
    return notice_count;
  };
  EXPECT_GT(count_notices(600), 0U);
  EXPECT_EQ(count_notices(622), 0U);
}

TEST(TableCrowdTest, NewerOfEachOf120PairsOfNoticesPrevails) {
  TestMesh mesh(make_provisioning(122));
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {500, true, 0, 0, 0, false, true});
  FlagFrameCodec codec(make_provisioning(122));
  for (RadioId subject = 2; subject < 122; ++subject) {
    const core::Notice clear{subject % 2 == 0 ? 400 : 600, false};
    mesh.deliver_frame(1, 0, codec.seal_message({core::FlagMessageKind::echo, subject, clear}, 1));
  }
  mesh.run_until(120, [&] { ASSERT_FALSE(mesh.get_entry(1, 3).has_emergency); });
  for (RadioId subject = 2; subject < 122; ++subject) {
    EXPECT_EQ(mesh.get_entry(0, subject).has_emergency, subject % 2 == 0) << subject;
    EXPECT_EQ(mesh.get_entry(1, subject).has_emergency, subject % 2 == 0) << subject;
  }
}

/// A radio gets `flag_count` first raises from a holder that crashes, and then an older clear.
/// Returns whether it keeps that flag.
bool check_raise_after_older_clear(RadioId flag_count) {
  TestMesh mesh(make_provisioning(flag_count + 2));
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {1, true, 0, 0x7'0101, 7, true, true});
  const RadioId subject = flag_count + 1;
  while (mesh.get_time_s() < 120 && !mesh.get_entry(1, subject).has_emergency) {
    mesh.run_until(mesh.get_time_s() + 1);
  }
  EXPECT_TRUE(mesh.get_entry(1, subject).has_emergency);
  mesh.crash_radio(0);
  FlagFrameCodec codec(mesh.get_radio(1).provisioning);
  const core::Notice clear{1, false, 1, 0x8'0101, 8};
  mesh.deliver_frame(1, mesh.get_time_us(),
                     codec.seal_message({core::FlagMessageKind::echo, subject, clear}, 1));
  mesh.run_until(mesh.get_time_s() + 5);
  return mesh.get_entry(1, subject).has_emergency;
}

TEST(TableCrowdTest, EachOf300RaisesArrivesWithItsLineage) {
  for (const RadioId flag_count : {8, 100, 300}) {
    EXPECT_TRUE(check_raise_after_older_clear(flag_count)) << "flag_count=" << flag_count;
  }
}

TEST(TableCrowdTest, LongestNoticeIsPassedOnWithTheLeastPayload) {
  Provisioning provisioning = make_provisioning(10);
  provisioning.radio.max_payload_bytes = core::flag_frame_bytes;
  TestMesh mesh(provisioning);
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {3'000'000, true, UINT16_MAX, 0x10101, 9, true, false, 3'000'000});
  mesh.run_until(120);
  EXPECT_EQ(std::ranges::count(mesh.get_view(1), true, &MapEntry::has_emergency), 8);
}

}  // namespace
}  // namespace ridgeline::harness
