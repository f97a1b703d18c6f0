// Conditional frames: what a node does with their results.
#include <gtest/gtest.h>

#include "protocol/harness/verified_clock.hpp"
#include "protocol/mesh_test.hpp"
#include "protocol/platform/budget_guard.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::harness {
namespace {

/// A link that has submitted one conditional frame, with nearly all of its airtime.
class ConditionalFrameTest : public testing::Test {
 protected:
  void SetUp() override {
    clock.update({.unix_time_s = incident_start_unix_s + 4,
                  .local_time_us = 4'000'000,
                  .position = {},
                  .velocity = {},
                  .accuracy_cm = 500});
    verify_and_reserve(clock, 4'000'000);
    budget.update_energy(4'000'000, 4);
    platform.on_transmit = [this](const Transmission& frame) { transmission = frame; };
    now_us = link.get_submit_time_us(slot);
    // A charge shows only while the budget allows less than the largest frame.
    while (budget.get_allowed_bytes(now_us, false) == max_frame_payload_bytes) {
      budget.charge(1, 0);
    }
    allowed_bytes = budget.get_allowed_bytes(now_us, false);
    body.size = link.get_capacity(now_us, slot).value_or(0);
    ASSERT_GT(body.size, 0U);
    ASSERT_FALSE(link.send_if_idle(now_us, slot, body, 0));
  }

  const Provisioning provisioning = make_listen_before_talk_provisioning(400);
  MemoryPlatform platform{1};
  core::Context context{provisioning, core::resolve_settings(provisioning, {}), platform};
  core::GnssClock clock{provisioning};
  core::BudgetGuard budget{context};
  core::FrameLink link{context, clock, budget};
  const core::Slot slot = context.layout.get_extra_slot(context.layout.find_period(4'500'000));
  core::Body body{};
  Transmission transmission;
  LocalTimeUs now_us = 0;
  std::size_t allowed_bytes = 0;
};

TEST_F(ConditionalFrameTest, DroppedFrameReleasesItsAirtimeOnce) {
  EXPECT_EQ(transmission.idle_from_us,
            transmission.start_us - context.schedule.get_turnaround_us());
  EXPECT_TRUE(link.take_result(transmission.start_us, false));
  EXPECT_FALSE(link.take_result(transmission.start_us, false));
  EXPECT_EQ(budget.get_allowed_bytes(now_us, false), allowed_bytes);
}

TEST_F(ConditionalFrameTest, SentFrameStaysCharged) {
  EXPECT_TRUE(link.take_result(transmission.start_us, true));
  EXPECT_LT(budget.get_allowed_bytes(now_us, false), allowed_bytes - body.size);
}

TEST_F(ConditionalFrameTest, ResultOfAnotherFrameIsIgnored) {
  EXPECT_FALSE(link.take_result(transmission.start_us - 1, false));
  EXPECT_TRUE(link.is_awaiting_result(now_us));
  EXPECT_FALSE(link.is_awaiting_result(transmission.start_us));
  EXPECT_LT(budget.get_allowed_bytes(now_us, false), allowed_bytes - body.size);
}

/// The parameter tells whether the nodes get the results of their conditional frames.
class TransmitResultTest : public testing::TestWithParam<bool> {};

TEST_P(TransmitResultTest, RestartedRadiosCatchUpUnderLoss) {
  TestMesh mesh(make_listen_before_talk_provisioning(24), 150);
  mesh.loss = 0.15;
  int sent_count = 0;
  int dropped_count = 0;
  mesh.filter_result = [&](const AirFrame& /*frame*/, bool is_sent) {
    ++(is_sent ? sent_count : dropped_count);
    return GetParam();
  };
  mesh.run_until(warm_up_s);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); radio += 3) {
    mesh.crash_radio(radio);
    mesh.boot_radio(radio, Bytes{});
  }
  mesh.run_until(2 * warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(mesh.format_violations(), "");
  EXPECT_GT(sent_count, 0);
  EXPECT_GT(dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(DeliveredOrLost, TransmitResultTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
