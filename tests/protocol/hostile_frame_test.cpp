// Corrupted, truncated, replayed and wrong-key frames are refused and counted.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/harness/node_driver.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

class HostileFrameTest : public MeshTest {
 protected:
  void SetUp() override { subject_radio.track = make_patrol_track(subject_start_m, 2000); }

  /// Delivers `payload` to `receiver`, and requires one counted refusal and an unchanged map.
  void expect_refusal(RadioId receiver, std::int64_t start_us,
                      std::span<const std::uint8_t> payload) {
    const MemoryPlatform& platform = mesh.get_radio(receiver).platform;
    const std::uint64_t refused_count = platform.get_refused_frame_count();
    const std::vector<MapEntry> before = mesh.get_view(receiver);
    mesh.deliver_frame(receiver, start_us, payload);
    ASSERT_EQ(platform.get_refused_frame_count(), refused_count + 1)
        << "start_us=" << start_us << " payload=" << testing::PrintToString(payload);
    const std::vector<MapEntry> after = mesh.get_view(receiver);
    ASSERT_TRUE(std::equal(before.begin(), before.end(), after.begin(),
                           [](const MapEntry& first, const MapEntry& second) {
                             return first.fix_time_s == second.fix_time_s &&
                                    first.age_ms == second.age_ms && first.status == second.status;
                           }));
    ++hostile_frame_count;
  }

  /// Calls `attack` before each delivery to `neighbor`, from the boot until all maps are live.
  void attack_each_frame(const std::function<void(const AirFrame&)>& attack) {
    mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
      if (receiver == neighbor) {
        attack(frame);
      }
      return true;
    };
    warm_up_mesh();
    mesh.filter_frame = nullptr;
    EXPECT_GT(hostile_frame_count, 30);
  }

  int hostile_frame_count = 0;
};

TEST_F(HostileFrameTest, IntactFramesAreNotCountedAsRefused) {
  warm_up_mesh();
  const MemoryPlatform& platform = mesh.get_radio(neighbor).platform;
  const std::uint64_t refused_count = platform.get_refused_frame_count();
  mesh.run_until(600);
  EXPECT_EQ(platform.get_refused_frame_count(), refused_count);
}

TEST_F(HostileFrameTest, EverySingleBitFlipIsRefused) {
  attack_each_frame([&](const AirFrame& frame) {
    for (std::size_t bit_index = 0; bit_index < frame.payload.size() * 8; ++bit_index) {
      Bytes payload = frame.payload;
      payload[bit_index / 8] ^= 1U << (bit_index % 8);
      expect_refusal(neighbor, frame.start_us, payload);
    }
  });
}

TEST_F(HostileFrameTest, EveryTruncationIsRefused) {
  attack_each_frame([&](const AirFrame& frame) {
    for (std::size_t size = 0; size < frame.payload.size(); ++size) {
      expect_refusal(neighbor, frame.start_us, Bytes(frame.payload.data(), &frame.payload[size]));
    }
  });
}

TEST_F(HostileFrameTest, PaddedFrameIsRefusedAtAnyLength) {
  attack_each_frame([&](const AirFrame& frame) {
    for (const std::size_t size :
         {frame.payload.size() + 1, std::size_t{256}, std::size_t{70'000}}) {
      Bytes payload = frame.payload;
      payload.resize(size);
      expect_refusal(neighbor, frame.start_us, payload);
    }
  });
}

TEST_F(HostileFrameTest, RandomBytesAtRandomTimesAreRefused) {
  warm_up_mesh();
  std::mt19937 random(1);
  for (int index = 0; index < 5000; ++index) {
    Bytes payload(random() % 256);
    std::generate(payload.begin(), payload.end(), [&] { return random() & 0xffU; });
    const std::int64_t start_us = mesh.get_time_us();
    mesh.run_until(mesh.get_time_s() + 0.11 + static_cast<double>(random() % 1000) * 1e-5);
    expect_refusal(neighbor, start_us, payload);
  }
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(HostileFrameTest, RecordedFramesAreRefusedInEveryLaterSlot) {
  warm_up_mesh();
  mesh.run_until(240);
  const std::vector<AirFrame> recording = mesh.get_frames();
  mesh.crash_radio(subject);
  // The start of a genuine frame is a time at which the receiver expects one.
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    for (const AirFrame& recorded : recording) {
      if (receiver == neighbor && frame.start_us > recording.back().start_us) {
        expect_refusal(neighbor, frame.start_us, recorded.payload);
      }
    }
    return true;
  };
  mesh.run_until(400);
  EXPECT_GT(hostile_frame_count, 1000);
  EXPECT_EQ(mesh.get_entry(neighbor, subject).status, EntryStatus::stale);
}

TEST_F(HostileFrameTest, ReplayToARestartedRadioNeverMakesADeadSubjectLive) {
  warm_up_mesh();
  const std::vector<AirFrame> recording = mesh.get_frames();
  mesh.crash_radio(subject);
  mesh.get_radio(neighbor).is_isolated = true;
  restart_radio(neighbor, 8, Bytes{});
  // A shift by whole seconds keeps each frame's offset within the second.
  for (const AirFrame& frame : recording) {
    constexpr std::int64_t delay_us = 128 * microseconds_per_second;
    mesh.run_until(static_cast<double>(frame.end_us + delay_us) / 1e6);
    expect_refusal(neighbor, frame.start_us + delay_us, frame.payload);
  }
  EXPECT_EQ(mesh.get_entry(neighbor, subject).status, EntryStatus::unknown);
}

/// The parameter changes the provisioning of the subject, which then belongs to another incident.
using ForeignRadioTest = ParameterizedMeshTest<void (*)(Provisioning&)>;

TEST_P(ForeignRadioTest, FramesAreRefusedInBothDirections) {
  GetParam()(subject_radio.provisioning);
  subject_radio.is_view_checked = false;
  mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  std::array<std::uint64_t, 2> foreign_frame_counts{};
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    foreign_frame_counts[0] += frame.sender == subject && receiver == neighbor ? 1 : 0;
    foreign_frame_counts[1] += receiver == subject ? 1 : 0;
    return true;
  };
  mesh.run_until(300);

  EXPECT_GT(foreign_frame_counts[0], 10U);
  const MemoryPlatform& platform = mesh.get_radio(neighbor).platform;
  EXPECT_EQ(platform.get_refused_frame_count(), foreign_frame_counts[0]);
  EXPECT_EQ(platform.get_refusal_count(Refusal::authentication), foreign_frame_counts[0]);
  EXPECT_EQ(subject_radio.platform.get_refused_frame_count(), foreign_frame_counts[1]);
  EXPECT_EQ(mesh.get_entry(neighbor, subject).status, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(subject, neighbor).status, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::live);
}

INSTANTIATE_TEST_SUITE_P(OtherKey, ForeignRadioTest,
                         testing::Values(
                             +[](Provisioning& provisioning) { provisioning.key.front() ^= 1U; },
                             +[](Provisioning& provisioning) {
                               provisioning.key.back() ^= 0x80U;
                             }));

TEST_F(HostileFrameTest, FramesOfAnEarlierIncidentWithTheSameKeyAreRefused) {
  warm_up_mesh();
  Provisioning provisioning = subject_radio.provisioning;
  provisioning.radio_id = neighbor;
  provisioning.incident_start_unix_s += 24 * 3600;
  MemoryPlatform platform(1);
  NodeDriver driver(provisioning, platform);
  for (const AirFrame& frame : mesh.get_frames()) {
    driver.deliver_frame(frame.start_us, frame.payload);
  }
  EXPECT_EQ(platform.get_refused_frame_count(), mesh.get_frames().size());
}

}  // namespace
}  // namespace ridgeline::harness
