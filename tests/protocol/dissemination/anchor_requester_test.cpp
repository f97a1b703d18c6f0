// The requests of a radio that lacks the base of many subjects, and the answers of its neighbors.
#include <gtest/gtest.h>

#include <utility>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr RadioId requester_id = 0;
constexpr RadioId responder_id = 1;
constexpr RadioId bystander_id = 2;
constexpr RadioId first_missing_id = 100;
constexpr RadioId subject_count = GossipRadio::radio_count;

class AnchorRequesterTest : public testing::Test {
 protected:
  /// Gives the requester the tracks before `end_id`, and its neighbors all tracks.
  void store_tracks(RadioId end_id) {
    for (RadioId subject = 0; subject < subject_count; ++subject) {
      responder_.store_track(subject, 0);
      bystander_.store_track(subject, 0);
      if (subject < end_id) {
        requester_.store_track(subject, 0);
      }
    }
    requester_.state.sites.record_frame(responder_id, 20);
    requester_.state.requester.record_holder(responder_id);
  }
  /// The requester receives the newest reports of the last `count` subjects.
  void receive_steps(int count) {
    for (auto subject = static_cast<RadioId>(subject_count - count); subject < subject_count;
         ++subject) {
      requester_.receiver
          .receive_frame(requester_.slicer, requester_.period, subject,
                         std::pair(GossipRadio::get_index(subject), Codeword{0}), nullptr)
          .finish();
    }
  }
  [[nodiscard]] int count_missing_subjects() const {
    int count = 0;
    for (RadioId subject = 0; subject < subject_count; ++subject) {
      count += requester_.state.window.needs_anchor(subject) ? 1 : 0;
    }
    return count;
  }

  GossipRadio requester_{requester_id};
  GossipRadio responder_{responder_id};
  GossipRadio bystander_{bystander_id};
};

TEST_F(AnchorRequesterTest, OneRequestFetchesAllAnchorsFromOneNeighbor) {
  store_tracks(1);
  receive_steps(3);
  EXPECT_GE(requester_.scan_demand(), 1);
  const Body request = requester_.send_digest();
  ASSERT_TRUE(responder_.receive_digest(requester_id, request));
  ASSERT_TRUE(bystander_.receive_digest(requester_id, request));
  EXPECT_FALSE(bystander_.state.anchors.has_demand());
  for (int frame_count = 0; frame_count < 20 && responder_.scan_demand() >= 1; ++frame_count) {
    ASSERT_TRUE(requester_.receive_digest(responder_id, responder_.send_digest()));
  }
  EXPECT_EQ(count_missing_subjects(), 0);
}

TEST_F(AnchorRequesterTest, FewStepsDoNotJustifyALongMissingSet) {
  store_tracks(first_missing_id);
  receive_steps(3);
  requester_.send_digest();
  EXPECT_TRUE(requester_.digest.has_baseless);
  EXPECT_EQ(requester_.digest.missing_span, 0);
  receive_steps(40);
  requester_.send_digest();
  EXPECT_EQ(requester_.digest.missing_span, subject_count);
}

TEST_F(AnchorRequesterTest, SingleRequestsWaitWhileAnchorsArrive) {
  store_tracks(first_missing_id);
  const AnchorRequester& requester = requester_.state.requester;
  const TimeCs now_cs = requester_.state.context.now_cs;
  EXPECT_EQ(requester.get_idle_wait_s(10, now_cs), 10);
  requester_.state.requester.record_arrival(responder_id);
  EXPECT_EQ(requester.get_idle_wait_s(10, now_cs), 0);
  EXPECT_EQ(requester.get_idle_wait_s(10, now_cs + to_centiseconds(20)), 10);
}

}  // namespace
}  // namespace ridgeline::core::gossip
