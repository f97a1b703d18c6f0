#include "daemon/cot_drain_policy.hpp"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

using std::chrono::seconds;

/// Returns the number of successful probes after which `policy` allows drains.
int count_required_probes(CotDrainPolicy& policy) {
  int probe_count = 0;
  for (; !policy.is_drain_safe(); ++probe_count) {
    policy.record_prompt_close();
  }
  return probe_count;
}

void record_drains_and_refusal(CotDrainPolicy& policy, int drain_count) {
  for (int index = 0; index < drain_count; ++index) {
    policy.record_prompt_close();
  }
  policy.record_stream_failure(true);
}

TEST(CotDrainPolicyTest, ProbesMustExceedTheConnectionsBeforeARefusal) {
  CotDrainPolicy policy;
  EXPECT_EQ(count_required_probes(policy), 1);
  policy.record_stream_failure(false);
  EXPECT_EQ(count_required_probes(policy), 1);
  record_drains_and_refusal(policy, 2);
  EXPECT_EQ(count_required_probes(policy), 4);
}

TEST(CotDrainPolicyTest, TheProbesAfterARefusalSpanAtMostAnHour) {
  for (const auto& [drain_count, expected_count] : {std::pair{15, 16}, {10'000, 768}}) {
    CotDrainPolicy policy;
    record_drains_and_refusal(policy, drain_count);
    EXPECT_EQ(count_required_probes(policy), expected_count);
  }
}

TEST(CotDrainPolicyTest, AFailedProbeIsRetriedWithBackoff) {
  CotDrainPolicy policy;
  const CotDrainPolicy::TimePoint time;
  for (const int delay_s : {60, 240, 960, 3600, 3600}) {
    policy.record_prompt_close();
    policy.record_probe_failure(time);
    EXPECT_FALSE(policy.is_probe_due(time + seconds(delay_s - 1)));
    EXPECT_TRUE(policy.is_probe_due(time + seconds(delay_s)));
  }
}

}  // namespace
}  // namespace ridgeline
