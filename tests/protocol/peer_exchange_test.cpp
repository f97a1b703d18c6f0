// Catch-up from one near neighbor in a large roster, of which only a few radios run.
#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <span>

#include "protocol/harness/frame_codec.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId roster_size = 620;
constexpr RadioId running_count = 40;
constexpr RadioId observer = 0;
constexpr double restart_s = 200;
constexpr double full_power_dbm = 30;

class PeerExchangeTest : public testing::TestWithParam<Provisioning> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(codec.get_schedule().is_large());
    mesh.run_until(0);
    for (RadioId radio = running_count; radio < roster_size; ++radio) {
      mesh.crash_radio(radio);
    }
    mesh.run_until(restart_s);
    ASSERT_EQ(mesh.count_entries_not_live(), 0);
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  TestMesh mesh{GetParam(), 20};
  FrameCodec codec{GetParam()};
};

TEST_P(PeerExchangeTest, NamedPeerRefillsAnEmptyMap) {
  std::optional<RadioId> peer;
  std::set<RadioId> supplied_subjects;
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (frame.power_dbm < full_power_dbm && (frame.sender == observer || receiver == observer)) {
      const RelayFrame opened = codec.open_digest(frame);
      peer = frame.sender == observer ? opened.header.peer : peer;
      for (const core::AnchorEntry& entry : opened.anchors) {
        if (frame.sender == peer) {
          supplied_subjects.insert(entry.subject);
        }
      }
    }
    return receiver != observer || !frame.is_relayed;
  };
  mesh.crash_radio(observer);
  mesh.boot_radio(observer, Bytes{});
  mesh.run_until(restart_s + 30);
  EXPECT_GE(supplied_subjects.size(), running_count * 3U / 4);
  mesh.filter_frame = nullptr;
  mesh.run_until(restart_s + 90);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

// Counting the absent radios would put every neighbor above the highest level of a peer.
TEST_P(PeerExchangeTest, GapLevelIgnoresAbsentRadios) {
  const std::size_t first_frame = mesh.get_frames().size();
  mesh.run_until(restart_s + codec.get_schedule().get_round_s());
  int uplink_count = 0;
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_frame)) {
    if (const std::optional<core::Uplink> uplink = codec.open_uplink(frame)) {
      ++uplink_count;
      EXPECT_LE(uplink->status.gap_level, 2) << "sender=" << frame.sender;
    }
  }
  EXPECT_EQ(uplink_count, running_count);
}

INSTANTIATE_TEST_SUITE_P(Hosts, PeerExchangeTest,
                         testing::Values(make_provisioning(roster_size),
                                         make_listen_before_talk_provisioning(roster_size)),
                         [](const testing::TestParamInfo<Provisioning>& parameter) {
                           return parameter.param.has_listen_before_talk ? "ListenBeforeTalk"
                                                                         : "CarrierSense";
                         });

}  // namespace
}  // namespace ridgeline::harness
