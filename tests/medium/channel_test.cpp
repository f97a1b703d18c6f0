#include "medium/channel.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "medium/test_links.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// Returns the outcome at radio 0 by sender.
std::map<RadioId, Outcome> receive_frames(const std::vector<double>& margins_db,
                                          const std::vector<Frame>& frames) {
  const Scenario scenario = make_scenario(margins_db);
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  for (const Frame& frame : frames) {
    channel.add_frame(frame, links);
  }
  std::map<RadioId, Outcome> outcomes;
  while (channel.get_next_end_us() != end_of_time_us) {
    const CompletedFrame completed = channel.complete_next_frame();
    for (const Arrival& arrival : completed.arrivals) {
      outcomes[completed.frame->sender] = arrival.outcome;
    }
    channel.discard_frames(completed.frame->end_us);
  }
  return outcomes;
}

TEST(Channel, FrameNeedsTheSensitivityAtItsOwnPower) {
  EXPECT_THAT(receive_frames({0.1}, {make_frame(1, 0, 10)}),
              ElementsAre(Pair(1, Outcome::received)));
  EXPECT_THAT(receive_frames({-0.1}, {make_frame(1, 0, 10)}), IsEmpty());
  EXPECT_THAT(receive_frames({10.1}, {make_frame(1, 0, 10, 20)}),
              ElementsAre(Pair(1, Outcome::received)));
  EXPECT_THAT(receive_frames({9.9}, {make_frame(1, 0, 10, 20)}), IsEmpty());
}

TEST(Channel, StrongerFrameIsCapturedOnlyWithCaptureDb) {
  const std::vector frames = {make_frame(1, 0, 100), make_frame(2, 99, 200)};
  EXPECT_THAT(receive_frames({50.1, 40}, frames),
              ElementsAre(Pair(1, Outcome::received), Pair(2, Outcome::collision)));
  EXPECT_THAT(receive_frames({40, 50.1}, frames),
              ElementsAre(Pair(1, Outcome::collision), Pair(2, Outcome::received)));
  EXPECT_THAT(receive_frames({49.9, 40}, frames),
              ElementsAre(Pair(1, Outcome::collision), Pair(2, Outcome::collision)));
}

TEST(Channel, IdenticalSimultaneousFramesCollideAndAdjacentFramesDoNot) {
  EXPECT_THAT(receive_frames({20, 20}, {make_frame(1, 0, 100), make_frame(2, 0, 100)}),
              ElementsAre(Pair(1, Outcome::collision), Pair(2, Outcome::collision)));
  EXPECT_THAT(receive_frames({20, 20}, {make_frame(1, 0, 100), make_frame(2, 100, 200)}),
              ElementsAre(Pair(1, Outcome::received), Pair(2, Outcome::received)));
}

TEST(Channel, InterferenceFromBeyondTheRangeAddsToTheNoise) {
  // An interferer 10 dB below the sensitivity equals the noise, and so costs 3.01 dB.
  const std::vector frames = {make_frame(1, 0, 100), make_frame(2, 50, 60)};
  EXPECT_THAT(receive_frames({3.1, -10}, frames), ElementsAre(Pair(1, Outcome::received)));
  EXPECT_THAT(receive_frames({2.9, -10}, frames), ElementsAre(Pair(1, Outcome::collision)));
}

TEST(Channel, InterferersAddWhileTheyAreOnAirTogether) {
  const Frame signal = make_frame(1, 0, 1000);
  EXPECT_EQ(receive_frames({52, 40, 40}, {signal, make_frame(2, 10, 20), make_frame(3, 19, 30)})[1],
            Outcome::collision);
  EXPECT_EQ(receive_frames({52, 40, 40}, {signal, make_frame(2, 10, 20), make_frame(3, 20, 30)})[1],
            Outcome::received);
}

/// Returns the times at which carrier sense changes, for two weak frames and a strong one.
std::vector<TrueTimeUs> find_carrier_edges(double carrier_sense_us) {
  Scenario scenario = make_scenario({-2.9, -2.9, 0.1});
  scenario.radio.carrier_sense_us = carrier_sense_us;
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  for (const Frame& frame : {make_frame(1, 0, 20), make_frame(2, 10, 30), make_frame(3, 50, 60)}) {
    channel.add_frame(frame, links);
  }
  std::vector<TrueTimeUs> edges_us;
  for (TrueTimeUs time_us = 1; time_us < 100; ++time_us) {
    if (channel.is_busy(0, time_us) != channel.is_busy(0, time_us - 1)) {
      edges_us.push_back(time_us);
    }
  }
  EXPECT_FALSE(channel.is_busy_during(0, 0, edges_us.at(0) - 1));
  EXPECT_TRUE(channel.is_busy_during(0, 0, edges_us.at(0)));
  return edges_us;
}

TEST(Channel, CarrierSenseSumsAllFramesOnAirForCarrierSenseUs) {
  EXPECT_THAT(find_carrier_edges(0), ElementsAre(10, 20, 50, 60));
  EXPECT_THAT(find_carrier_edges(4), ElementsAre(14, 20, 54, 60));
}

/// Radio 1 transmits from 10 ms. Returns the outcome at radio 0 of radio 2's frame, which starts
/// `delay_us` later. Radio 0 wakes at `wake_us`.
Outcome receive_second_frame(const Scenario& scenario, TrueTimeUs delay_us,
                             TrueTimeUs wake_us = 0) {
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  Transceiver receiver(scenario.radio, scenario.budget);
  receiver.set_listening(wake_us, true);
  channel.add_frame(make_frame(1, 10'000, 50'000), links);
  channel.add_frame(make_frame(2, 10'000 + delay_us, 30'000), links);
  const auto [frame, arrivals] = channel.complete_next_frame();
  return channel.decide_reception(*frame, arrivals[0], receiver).outcome;
}

TEST(Channel, ReceiverPastTheOverheadMissesAStrongerFrameWithoutLateCapture) {
  Scenario scenario = make_scenario({0.1, 40});
  EXPECT_EQ(receive_second_frame(scenario, 2800), Outcome::received);
  EXPECT_EQ(receive_second_frame(scenario, 2801), Outcome::collision);
  scenario.radio.late_capture = true;
  EXPECT_EQ(receive_second_frame(scenario, 2801), Outcome::received);
}

TEST(Channel, ReceiverLocksOnlyOnAnAudibleFrameWhoseStartItListenedTo) {
  EXPECT_EQ(receive_second_frame(make_scenario({-0.1, 40}), 5000), Outcome::received);
  EXPECT_EQ(receive_second_frame(make_scenario({0.1, 40}), 5000, 9000), Outcome::collision);
  EXPECT_EQ(receive_second_frame(make_scenario({0.1, 40}), 5000, 9001), Outcome::received);
}

/// Returns the RSSI errors of one frame from radio 0, by receiver.
std::vector<double> measure_rssi_errors(double bias_db, double noise_db, TrueTimeUs start_us) {
  std::vector<RadioId> receivers(1500);
  std::iota(receivers.begin(), receivers.end(), RadioId{1});
  Scenario scenario =
      make_static_scenario(make_star_positions(receivers.size(), get_distance_m(20)));
  scenario.radio.rssi_bias_db = bias_db;
  scenario.radio.rssi_noise_db = noise_db;
  Channel channel(scenario, receivers);
  Transceiver receiver(scenario.radio, scenario.budget);
  receiver.set_listening(0, true);
  channel.add_frame(make_frame(0, start_us, start_us + 10), LinkModel(scenario));
  const auto [frame, arrivals] = channel.complete_next_frame();
  std::vector<double> errors_db;
  for (const Arrival& arrival : arrivals) {
    errors_db.push_back(channel.decide_reception(*frame, arrival, receiver).rssi_dbm + 85);
  }
  return errors_db;
}

TEST(Channel, RssiBiasIsUniformAndConstantPerReceiver) {
  const std::vector<double> errors_db = measure_rssi_errors(3, 0, 10'000);
  EXPECT_EQ(errors_db, measure_rssi_errors(3, 0, 20'000));
  EXPECT_NEAR(std::ranges::min(errors_db), -2.99, 0.011);
  EXPECT_NEAR(std::ranges::max(errors_db), 2.99, 0.011);
  EXPECT_NEAR(get_mean_product(errors_db, errors_db), 3, 0.25);
}

TEST(Channel, RssiNoiseHasTheStatedDeviationAndIsIndependentPerFrame) {
  const std::vector<double> errors_db = measure_rssi_errors(0, 1.5, 10'000);
  EXPECT_NEAR(get_mean_product(errors_db, errors_db), 2.25, 0.25);
  EXPECT_NEAR(get_mean_product(errors_db, measure_rssi_errors(0, 1.5, 20'000)), 0, 0.2);
}

TEST(Channel, LostFramesAreCorruptedAtTheStatedRateWithOneToSixteenBits) {
  Scenario scenario = make_scenario({20});
  scenario.channel.loss = 0.5;
  scenario.channel.corruption = 0.1;
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  const Transceiver sleeping_receiver(scenario.radio, scenario.budget);
  Transceiver receiver({.turnaround_ms = 0}, scenario.budget);
  receiver.set_listening(0, true);
  std::map<Outcome, double> counts;
  std::set<int> flipped_bit_counts;
  constexpr int frame_count = 40'000;
  for (TrueTimeUs start_us = 0; start_us < frame_count * microseconds_per_second;
       start_us += microseconds_per_second) {
    channel.discard_frames(start_us);
    channel.add_frame(make_frame(1, start_us, start_us + 10), links);
    const auto [frame, arrivals] = channel.complete_next_frame();
    ASSERT_NEAR(arrivals[0].power_dbm, -85, 1e-3);
    EXPECT_FALSE(channel.decide_reception(*frame, arrivals[0], sleeping_receiver).payload);
    const Reception reception = channel.decide_reception(*frame, arrivals[0], receiver);
    ++counts[reception.outcome];
    int bit_count = 0;
    for (const std::uint8_t byte : reception.payload.value_or(std::span<const std::uint8_t>())) {
      bit_count += std::popcount(byte);
    }
    ASSERT_EQ(bit_count > 0, reception.outcome == Outcome::corrupted);
    flipped_bit_counts.insert(bit_count);
  }
  EXPECT_NEAR(counts[Outcome::received] / frame_count, 0.5, 0.01);
  EXPECT_NEAR(counts[Outcome::link_loss] / frame_count, 0.45, 0.01);
  EXPECT_NEAR(counts[Outcome::corrupted] / frame_count, 0.05, 0.005);
  EXPECT_EQ(flipped_bit_counts.size(), 17);
  EXPECT_EQ(*flipped_bit_counts.rbegin(), 16);
}

}  // namespace
}  // namespace ridgeline
