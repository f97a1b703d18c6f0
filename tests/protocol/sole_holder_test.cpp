// One radio holds the notices of many others, and passes them on.
#include <gtest/gtest.h>

#include "protocol/harness/frame_inspector.hpp"
#include "protocol/reconciliation/reconciler_fixture.hpp"
#include "protocol/sole_holder.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

using core::FlagFrameCodec;

TEST_F(ReconcilerTest, MeshWithoutNoticesSendsNoExchangeFrame) {
  mesh.run_until(600);
  EXPECT_TRUE(find_exchange_frames(mesh, 0).empty());
}

TEST_F(ReconcilerTest, ExchangeFramesCarryNoNoticeThatDigestsDeliver) {
  warm_up_mesh();
  set_flag_and_expect_delivery(true, 300);
  for (const AirFrame& frame : find_exchange_frames(mesh, 0)) {
    EXPECT_EQ(codec.open_message(frame.payload).value().entries.size(), 0U);
  }
}

TEST_F(ReconcilerTest, NoticeFromAClockThatWasAheadIsNotRepeatedUntilItsTime) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  for (RadioId radio = 0; radio < subject; ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
  }
  FlagFrameCodec flag_codec(subject_radio.provisioning);
  mesh.deliver_frame(
      neighbor, mesh.get_time_us(),
      flag_codec.seal_message({core::FlagMessageKind::echo, subject, {3600, true}}, 1));
  run_for(60);
  ASSERT_TRUE(get_subject_entry().has_emergency);
  const std::size_t first_index = mesh.get_frames().size();
  run_for(300);
  FrameInspector inspector(subject_radio.provisioning);
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
    ASSERT_TRUE(inspector.inspect_frame(frame).notice_subjects.empty());
  }
}

TEST_F(ReconcilerTest, RadiosWithoutTimeThatAgreeSendOnlyASummaryIn20Seconds) {
  raise_flag_after_warm_up();
  for (RadioId radio = 0; radio <= subject; ++radio) {
    disable_gnss(radio);
    restart_radio(radio, 0);
  }
  const double start_s = mesh.get_time_s() + 30;
  mesh.run_until(start_s + 600);
  const std::vector<AirFrame> frames = find_exchange_frames(mesh, start_s);
  EXPECT_FALSE(frames.empty());
  for (RadioId radio = 0; radio <= subject; ++radio) {
    EXPECT_LE(std::ranges::count(frames, radio, &AirFrame::sender), 30);
  }
  for (const AirFrame& frame : frames) {
    ASSERT_EQ(codec.open_message(frame.payload).value().step, core::ExchangeStep::summary);
  }
}

/// The observer's summaries of the first 9 s are lost, as are those of its neighbors.
TEST_F(ReconcilerTest, RestartedObserverGetsAMissedClearSoonAfterLostSummaries) {
  raise_flag_after_warm_up();
  mesh.crash_radio(observer);
  request_flags_until_echoed({false});
  const double boot_time_s = mesh.get_time_s();
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    const std::optional<core::ExchangeMessage> message = codec.open_message(frame.payload);
    return frame.sender == observer
               ? mesh.get_time_s() > boot_time_s + 9
               : receiver != observer || !message || message->step != core::ExchangeStep::summary;
  };
  disable_gnss(observer);
  mesh.boot_radio(observer);
  run_for(19);
  EXPECT_FALSE(get_subject_entry().has_emergency);
}

TEST(TableCrowdTest, RadioWithEmptyStorageGets100ClearsWithin120Seconds) {
  constexpr RadioId radio_count = 101;
  TestMesh mesh(make_provisioning(radio_count), 5);
  mesh.run_until(60);
  for (const bool is_raised : {true, false}) {
    for (RadioId radio = 1; radio < radio_count; ++radio) {
      mesh.set_emergency(radio, is_raised);
    }
    mesh.run_until(mesh.get_time_s() + 90);
  }
  mesh.crash_radio(0);
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(mesh.get_time_s() + 120);
  const std::vector<MapEntry> view = mesh.get_view(0);
  const auto missing_count = std::count_if(
      view.begin() + 1, view.end(), [](const MapEntry& entry) { return entry.flag_version == 0; });
  EXPECT_EQ(missing_count, 0);
}

TEST(TableCrowdTest, NearRadioWithEmptyStorageGetsAllRaisesAtLowPowerWithin60Seconds) {
  TestMesh mesh(make_provisioning(50));
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {100, true});
  mesh.run_until(60);
  mesh.crash_radio(1);
  mesh.boot_radio(1, Bytes{});
  mesh.run_until(120);
  EXPECT_EQ(std::ranges::count(mesh.get_view(1), true, &MapEntry::has_emergency), 48);
  const Provisioning& provisioning = mesh.get_radio(0).provisioning;
  ExchangeFrameCodec codec(provisioning);
  int low_power_count = 0;
  for (const AirFrame& frame : find_exchange_frames(mesh, 60)) {
    const std::uint8_t power_index = codec.open_message(frame.payload).value().power_index;
    EXPECT_EQ(frame.power_dbm, provisioning.radio.tx_power_dbm.at(power_index));
    low_power_count += power_index > 0 ? 1 : 0;
  }
  EXPECT_GT(low_power_count, 0);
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

TEST(TableCrowdTest, HolderStopsAnsweringWithin22SecondsAfterItsNeighborHasCrashed) {
  TestMesh mesh(make_provisioning(400));
  mesh.run_until(0);
  make_sole_holder(mesh, 2, {1, true, 0, 0x10101, 9});
  mesh.run_until(600);
  mesh.crash_radio(1);
  mesh.boot_radio(1, Bytes{});
  ExchangeFrameCodec codec(make_provisioning(400));
  const auto count_entries = [&](double start_s) {
    std::size_t entry_count = 0;
    for (const AirFrame& frame : find_exchange_frames(mesh, start_s)) {
      entry_count += codec.open_message(frame.payload).value().entries.size();
    }
    return entry_count;
  };
  while (count_entries(600) == 0) {
    ASSERT_LT(mesh.get_time_s(), 660);
    mesh.run_until(mesh.get_time_s() + 0.1);
  }
  mesh.crash_radio(1);
  const double crash_s = mesh.get_time_s();
  mesh.run_until(crash_s + 120);
  EXPECT_EQ(count_entries(crash_s + 22), 0U);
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
