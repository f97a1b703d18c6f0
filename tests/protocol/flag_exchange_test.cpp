#include <gtest/gtest.h>

#include <set>

#include "protocol/emergency_fixture.hpp"
#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

using core::FlagMessage;
using core::FlagMessageKind;

std::vector<AirFrame> find_flag_frames(const TestMesh& mesh, FlagMessageKind kind) {
  core::FlagFrameCodec codec(make_provisioning(mesh.get_radio_count()));
  std::vector<AirFrame> frames;
  std::ranges::copy_if(mesh.get_frames(), std::back_inserter(frames), [&](const AirFrame& frame) {
    const std::optional<FlagMessage> message = codec.open_message(frame.payload);
    return message && message->kind == kind;
  });
  return frames;
}

/// Flags of radios that cannot use slots.
class FlagExchangeTest : public EmergencyTest {
 protected:
  void expect_raise_and_clear() {
    for (const bool is_raised : {true, false}) {
      set_flag_and_expect_delivery(is_raised, 30);
      EXPECT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::echoed);
    }
  }

  void restart_subject_without_gnss(std::optional<Bytes> storage = {}) {
    disable_gnss(subject);
    restart_radio(subject, 1, std::move(storage));
  }

  void replay_frames(RadioId receiver, const std::vector<AirFrame>& frames) {
    ASSERT_FALSE(frames.empty());
    for (const AirFrame& frame : frames) {
      mesh.deliver_frame(receiver, mesh.get_time_us(), frame.payload);
    }
  }
};

TEST_F(FlagExchangeTest, RadioThatRestartsWithoutGnssDeliversItsFlag) {
  warm_up_mesh();
  restart_subject_without_gnss();
  expect_raise_and_clear();
}

TEST_F(FlagExchangeTest, StoredFlagIsDeliveredAfterARestartWithoutGnss) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, true);
  run_for(5);
  restart_subject_without_gnss();
  subject_radio.is_isolated = false;
  run_for(30);
  expect_flag_on_all_maps_for(100);
}

TEST_F(FlagExchangeTest, RadioWithoutGnssDeliversItsFlagOverAOneWayLink) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  restart_subject_without_gnss();
  mesh.filter_frame = [](const AirFrame&, RadioId receiver) { return receiver != subject; };
  set_flag_and_expect_delivery(true, 30);
  EXPECT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::sent);
}

TEST_F(FlagExchangeTest, RadioWithAWrongTimeDeliversItsFlag) {
  warm_up_mesh();
  subject_radio.is_view_checked = false;
  mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  for (const int offset_s : {3, 3600, -1024 * 7 * 86400}) {
    subject_radio.filter_sample = [offset_s](GnssSample sample) {
      sample.unix_time_s += offset_s;
      return sample;
    };
    restart_radio(subject, 1);
    expect_raise_and_clear();
  }
}

TEST_F(FlagExchangeTest, ListenerHandsAFlagOverToRelaysThatMissItsFlagFrames) {
  warm_up_mesh();
  restart_subject_without_gnss();
  for (RadioId receiver = 2; receiver < subject; ++receiver) {
    mesh.filter_frame = [receiver](const AirFrame& frame, RadioId radio) {
      return frame.payload.size() != core::flag_frame_bytes || frame.is_relayed ||
             radio == receiver || radio == subject;
    };
    set_flag_and_expect_delivery(true, 60);
    set_flag_and_expect_delivery(false, 60);
  }
}

TEST_F(FlagExchangeTest, FlagCrossesTwoHopsIfNoRadioHasGnss) {
  for (RadioId radio = 0; radio <= subject; ++radio) {
    disable_gnss(radio);
  }
  mesh.run_until(10);
  expect_raise_and_clear();
}

TEST_F(FlagExchangeTest, FlagCrossesTwoHopsAfterTheEndOfTheIncident) {
  for (RadioId radio = 0; radio <= subject; ++radio) {
    mesh.get_radio(radio).provisioning.incident_duration_s = 60;
  }
  mesh.run_until(130);
  expect_raise_and_clear();
  set_flag_and_expect_delivery(true, 30);
  restart_radio(subject, 1);
  EXPECT_TRUE(mesh.get_entry(subject, subject).has_emergency);
}

TEST_F(FlagExchangeTest, RadioWithANearlyEmptyBatteryDeliversItsFlag) {
  warm_up_mesh();
  subject_radio.platform.battery_share = 1e-4;
  restart_subject_without_gnss();
  expect_raise_and_clear();
}

TEST_F(FlagExchangeTest, FlagIsSentWhileTheChannelSeemsPermanentlyBusy) {
  warm_up_mesh();
  subject_radio.platform.sense_carrier = [] { return true; };
  restart_subject_without_gnss();
  expect_raise_and_clear();
}

TEST_F(FlagExchangeTest, ReplayedFramesUndoNoLaterRequest) {
  warm_up_mesh();
  restart_subject_without_gnss();
  expect_raise_and_clear();
  for (const bool is_raised : {true, false}) {
    const std::vector<AirFrame> frames = find_flag_frames(mesh, FlagMessageKind::announcement);
    set_flag_and_expect_delivery(is_raised, 30);
    for (RadioId radio = 0; radio <= subject; ++radio) {
      replay_frames(radio, frames);
      EXPECT_EQ(mesh.get_entry(radio, subject).has_emergency, is_raised) << "radio=" << radio;
    }
    run_for(60);
    EXPECT_EQ(count_maps_with_flag(), is_raised ? 5 : 0);
  }
}

TEST_F(FlagExchangeTest, ReplayedEchoIsNoEcho) {
  warm_up_mesh();
  restart_subject_without_gnss();
  set_flag_and_expect_delivery(true, 60);
  subject_radio.is_isolated = true;
  restart_radio(subject, 1);
  run_for(10);
  replay_frames(subject, find_flag_frames(mesh, FlagMessageKind::echo));
  replay_frames(subject, find_flag_frames(mesh, FlagMessageKind::announcement));
  EXPECT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::sent);
}

TEST_F(FlagExchangeTest, NoNonceRepeatsAcrossRestartsWithEmptyStorage) {
  disable_gnss(subject);
  mesh.run_until(1);
  for (int boot = 0; boot < 20; ++boot) {
    restart_radio(subject, 1, Bytes{});
    mesh.set_emergency(subject, true);
    run_for(20);
  }
  const std::vector<AirFrame> frames = find_flag_frames(mesh, FlagMessageKind::announcement);
  std::set<std::uint64_t> nonces;
  for (const AirFrame& frame : frames) {
    nonces.insert(core::load_little_endian(std::span(frame.payload).first(8)));
  }
  EXPECT_GE(frames.size(), 20U);
  EXPECT_EQ(nonces.size(), frames.size());
}

TEST_F(FlagExchangeTest, NoFlagFrameFollowsTheEchoOfARadioWithSlots) {
  raise_flag_after_warm_up();
  const std::size_t frame_count = find_flag_frames(mesh, FlagMessageKind::announcement).size();
  run_for(300);
  EXPECT_EQ(find_flag_frames(mesh, FlagMessageKind::announcement).size(), frame_count);
}

TEST_F(FlagExchangeTest, EchoedFlagOfARadioWithoutSlotsIsRepeatedWithoutFurtherEchoes) {
  warm_up_mesh();
  restart_subject_without_gnss();
  set_flag_and_expect_delivery(true, 60);
  const std::size_t echo_count = find_flag_frames(mesh, FlagMessageKind::echo).size();
  disable_gnss(neighbor);
  restart_radio(neighbor, 1, Bytes{});
  run_for(100);
  EXPECT_TRUE(mesh.get_entry(neighbor, subject).has_emergency);
  EXPECT_EQ(find_flag_frames(mesh, FlagMessageKind::echo).size(), echo_count);
}

TEST(FlagExchangeCrowdTest, FewOfManyNeighborsEchoWithOrWithoutListenBeforeTalk) {
  for (const Provisioning& provisioning :
       {make_provisioning(100), make_listen_before_talk_provisioning(100)}) {
    TestMesh mesh(provisioning, 1);
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
    }
    mesh.run_until(5);
    mesh.set_emergency(0, true);
    mesh.run_until(30);
    EXPECT_EQ(mesh.get_status(0).emergency_delivery, EmergencyDelivery::echoed);
    EXPECT_TRUE(mesh.get_entry(99, 0).has_emergency);
    EXPECT_LE(mesh.get_frames().size(), 20U);
  }
}

TEST(FlagExchangeCrowdTest, FlagsOfAllRadiosLeaveMostOfTheChannelFree) {
  TestMesh mesh(make_provisioning(200), 1);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
  }
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.run_until(5 + 0.02 * radio);
    mesh.set_emergency(radio, true);
  }
  mesh.run_until(10);
  const std::size_t first_frame_count = mesh.get_frames().size();
  mesh.run_until(70);
  // 400 frames take 9% of these 60 s.
  EXPECT_LE(mesh.get_frames().size() - first_frame_count, 400U);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    EXPECT_GE(mesh.get_status(radio).emergency_delivery, EmergencyDelivery::sent);
  }
}

TEST(FlagFrameTest, OnlyAnUnchangedFrameOfTheSameIncidentOpens) {
  Provisioning provisioning = make_provisioning(max_radio_count);
  core::FlagFrameCodec codec(provisioning);
  const FlagMessage message{
      FlagMessageKind::echo,
      max_radio_count - 1,
      {core::max_notice_time_s, true, 0xba98, 0xfedc'7654, 0xf321, true, true},
      core::challenge_count - 2,
      core::max_verified_time_s};
  const core::FlagFrame frame = codec.seal_message(message, 0xf123'4567'89ab'cdef);
  EXPECT_EQ(codec.open_message(frame), message);
  EXPECT_EQ(codec.open_message(frame).value().notice.lineage, 0xfedc'7654);
  EXPECT_TRUE(codec.open_message(frame).value().notice.is_first_raise);
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    core::FlagFrame changed = frame;
    changed.at(bit / 8) ^= 1U << (bit % 8);
    EXPECT_EQ(codec.open_message(changed), std::nullopt) << "bit=" << bit;
  }
  ++provisioning.incident_start_unix_s;
  EXPECT_EQ(core::FlagFrameCodec(provisioning).open_message(frame), std::nullopt);
}

TEST(FlagFrameTest, FrameWithoutAVerifiedTimeCarriesTheBoundOfARaise) {
  core::FlagFrameCodec codec(make_provisioning(6));
  const FlagMessage message{
      FlagMessageKind::echo,
      5,
      {core::max_notice_time_s, true, 0, 0x10101, 9, true, false, core::max_verified_time_s}};
  const std::optional<FlagMessage> opened = codec.open_message(codec.seal_message(message, 1));
  EXPECT_EQ(opened, message);
  EXPECT_EQ(opened.value().notice.latest_time_s, core::max_verified_time_s);
}

TEST(FlagFrameTest, AuthenticFrameWithAValueOutOfRangeIsRefused) {
  core::FlagFrameCodec codec(make_provisioning(6));
  for (const FlagMessage& message : std::initializer_list<FlagMessage>{
           {FlagMessageKind::announcement, 6, {1, true}},
           {FlagMessageKind::announcement, 5, {0, true}},
           {FlagMessageKind::announcement, 5, {core::max_notice_time_s + 1, true}}}) {
    EXPECT_EQ(codec.open_message(codec.seal_message(message, 1)), std::nullopt);
  }
}

}  // namespace
}  // namespace ridgeline::harness
