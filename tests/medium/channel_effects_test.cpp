#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "medium/channel.hpp"
#include "medium/radio_deviation.hpp"
#include "medium/test_links.hpp"

namespace ridgeline {
namespace {

constexpr int sample_count = 20'000;

/// Returns the share of radio 1's frames that radio 0 loses. Any other radio overlaps each.
double measure_loss(const Scenario& scenario, std::size_t payload_bytes) {
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  const auto radio_count = static_cast<RadioId>(scenario.get_radio_count());
  double lost_count = 0;
  for (int index = 0; index < sample_count; ++index) {
    const TrueTimeUs start_us = index * microseconds_per_second;
    channel.discard_frames(start_us);
    for (RadioId sender = 1; sender < radio_count; ++sender) {
      channel.add_frame({sender, start_us, start_us + get_airtime_us(scenario.radio, payload_bytes),
                         30, std::vector<std::uint8_t>(payload_bytes)},
                        links);
    }
    while (channel.get_next_end_us() != end_of_time_us) {
      for (const Arrival& arrival : channel.complete_next_frame().arrivals) {
        lost_count += arrival.outcome == Outcome::link_loss ? 1 : 0;
      }
    }
  }
  return lost_count / sample_count;
}

TEST(ChannelEffects, BitErrorsGrowWithLengthAndFallWithMargin) {
  for (const double margin_db : {0.01, 1.0, 2.0, 6.0}) {
    Scenario scenario = make_scenario({margin_db});
    scenario.channel.bit_error_rate = 0.001;
    const double bit_error_rate = std::pow(0.002, std::pow(10, margin_db / 10)) / 2;
    for (const int payload_bytes : {5, 255}) {
      EXPECT_NEAR(measure_loss(scenario, payload_bytes),
                  1 - std::pow(1 - bit_error_rate, 8 * (7 + payload_bytes)), 0.01)
          << "margin_db=" << margin_db << " payload_bytes=" << payload_bytes;
    }
  }
}

TEST(ChannelEffects, InterferenceCountsAsNoiseForBitErrors) {
  // An interferer 10 dB below the sensitivity equals the noise, and so costs 3.01 dB.
  Scenario scenario = make_scenario({4.01, -10});
  scenario.channel.bit_error_rate = 0.001;
  EXPECT_NEAR(measure_loss(scenario, 255), 0.343, 0.01);
}

TEST(ChannelEffects, FrameSurvivesFadesOnlyIfTheLinkStaysGood) {
  for (const double burst_s : {0.02, 0.2}) {
    Scenario scenario = make_scenario({20});
    scenario.channel.loss = 0.15;
    scenario.channel.loss_burst_s = burst_s;
    EXPECT_NEAR(measure_loss(scenario, 255), 0.15, 0.01);
    scenario.channel.mid_frame_fades = true;
    for (const int payload_bytes : {5, 255}) {
      const double fade_count = (7 + payload_bytes) * 0.0004 * 0.15 / (0.85 * burst_s);
      EXPECT_NEAR(measure_loss(scenario, payload_bytes), 1 - 0.85 * std::exp(-fade_count), 0.01)
          << "burst_s=" << burst_s << " payload_bytes=" << payload_bytes;
    }
  }
}

/// Returns the share of the instants at which radio 0 senses the frames of all other radios.
double measure_detection(const Scenario& scenario) {
  const LinkModel links(scenario);
  Channel channel(scenario, {0});
  const auto radio_count = static_cast<RadioId>(scenario.get_radio_count());
  double busy_count = 0;
  for (int index = 0; index < sample_count; ++index) {
    const TrueTimeUs start_us = index * microseconds_per_second;
    for (RadioId sender = 1; sender < radio_count; ++sender) {
      channel.add_frame(make_frame(sender, start_us, start_us + 5000), links);
    }
    const bool is_busy = channel.is_busy(0, start_us + 1000);
    EXPECT_EQ(channel.is_busy_during(0, start_us, start_us + 5000), is_busy);
    busy_count += is_busy ? 1 : 0;
    while (channel.get_next_end_us() != end_of_time_us) {
      channel.complete_next_frame();
    }
    channel.discard_frames(start_us + 5000);
  }
  return busy_count / sample_count;
}

TEST(ChannelEffects, CarrierSenseMissesEachWholeFrameIndependently) {
  for (const int sender_count : {1, 2}) {
    Scenario scenario = make_scenario(std::vector<double>(sender_count, 20));
    scenario.channel.carrier_miss = 0.3;
    EXPECT_NEAR(measure_detection(scenario), 1 - std::pow(0.3, sender_count), 0.01);
  }
}

TEST(ChannelEffects, CarrierSenseNeedsItsMargin) {
  for (const double margin_db : {5.9, 6.1}) {
    Scenario scenario = make_scenario({margin_db});
    scenario.channel.carrier_margin_db = 6;
    EXPECT_EQ(measure_detection(scenario), margin_db > 6 ? 1 : 0);
  }
}

Scenario make_unequal_scenario() {
  Scenario scenario = make_static_scenario(make_star_positions(7999, get_distance_m(2)));
  scenario.channel.tx_power_spread_db = 2;
  scenario.channel.sensitivity_spread_db = 3;
  scenario.channel.noise_rise_db = 6;
  return scenario;
}

TEST(UnequalRadios, AsymmetryHasTheVarianceOfSixUniformTerms) {
  const LinkModel links(make_unequal_scenario());
  const auto get_margin_db = [&](RadioId sender, RadioId receiver) {
    float margin_db = 0;
    links.fill_frame_margins(make_frame(sender, 0, 1), {&receiver, 1}, {&margin_db, 1});
    return margin_db;
  };
  std::vector<double> differences_db;
  for (RadioId first = 0; first < 8000; first += 2) {
    const RadioId second = first + 1;
    differences_db.push_back(get_margin_db(first, second) - get_margin_db(second, first));
    float two_way_db = 0;
    links.fill_two_way_margins(first, {&second, 1}, {&two_way_db, 1});
    ASSERT_NEAR(two_way_db, std::min(get_margin_db(first, second), get_margin_db(second, first)),
                1e-4);
  }
  EXPECT_NEAR(get_mean_product(differences_db, differences_db), 2 * (16 + 36 + 36) / 12.0, 1);
}

TEST(UnequalRadios, NoiseHidesAFrameThatCarrierSenseAndSignalStrengthStillShow) {
  const Scenario scenario = make_unequal_scenario();
  std::vector<RadioId> receivers(7999);
  std::iota(receivers.begin(), receivers.end(), RadioId{1});
  Channel channel(scenario, receivers);
  channel.add_frame(make_frame(0, 0, 5000), LinkModel(scenario));
  const double margin_db = 2 + draw_radio_deviation(scenario, 0).tx_power_db;
  std::vector<bool> arrival_flags(receivers.size());
  for (const Arrival& arrival : channel.complete_next_frame().arrivals) {
    arrival_flags[arrival.receiver_index] = true;
    ASSERT_NEAR(arrival.power_dbm, margin_db - 105, 1e-3);
  }
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const RadioDeviation deviation = draw_radio_deviation(scenario, receivers[index]);
    ASSERT_EQ(arrival_flags[index],
              margin_db >= deviation.sensitivity_db + deviation.noise_rise_db);
    ASSERT_EQ(channel.is_busy(index, 1000), margin_db >= deviation.sensitivity_db);
  }
}

TEST(Altitude, AircraftInLineOfSightHasTheFreeSpaceLossOfItsSlantRange) {
  for (const double distance_m : {100.0, 5000.0, 20'000.0}) {
    Scenario scenario = make_static_scenario({{0, 0}, {distance_m, 0}});
    scenario.faults = {make_fault(FaultKind::airborne, {1}, 0, 1)};
    scenario.faults[0].altitude_m = 3000;
    const std::vector<Vector2> positions_m = {{0, 0}, {distance_m, 0}};
    FaultTracker faults(scenario);
    LinkModel links(scenario);
    const auto apply_next_step = [&](IncidentTimeS time_s) {
      faults.apply_next_step();
      links.set_conditions(faults.get_conditions());
      links.move_radios(time_s, positions_m);
      return links.get_margin_db(0, 1);
    };
    const double free_space_db = 32.45 + 20 * std::log10(915 * std::hypot(distance_m, 3000) / 1000);
    EXPECT_NEAR(apply_next_step(0), 135 - free_space_db, 0.1) << "distance_m=" << distance_m;
    EXPECT_NEAR(apply_next_step(1), 35 * std::log10(2500 / distance_m), 0.01);
  }
}

}  // namespace
}  // namespace ridgeline
