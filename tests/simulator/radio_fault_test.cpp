#include <gmock/gmock.h>

#include <map>

#include "medium/test_links.hpp"
#include "simulator/scripted_node.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// What one radio observed.
struct Observations {
  /// By the first byte of the payload, which is the sender's number.
  std::map<int, int> frame_counts;
  std::vector<std::pair<LocalTimeUs, std::vector<std::uint8_t>>> frames;
  int busy_count = 0;
};

/// Each second, radio `i` sends at `(i + 1) * 100` ms, and all radios sense the carrier at 0 ms.
std::vector<Observations> run_beacons(Scenario scenario, Report* report = nullptr) {
  scenario.gnss.drift_ppm = 0;
  scenario.gnss_error.first_fix_s = 0;
  std::vector<Observations> observations(scenario.get_radio_count());
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.platform.set_listening(true); };
  script.on_gnss_sample = [&](ScriptedNode& node, const GnssSample& /*sample*/) {
    node.transmit(node.now_us + (node.radio_id + 1) * 100'000);
    node.timeout_us = node.now_us + 1;
  };
  script.on_timeout = [&](ScriptedNode& node) {
    observations[node.radio_id].busy_count += node.platform.is_channel_busy() ? 1 : 0;
  };
  script.on_frame = [&](ScriptedNode& node, const ReceivedFrame& frame) {
    Observations& own = observations[node.radio_id];
    ++own.frame_counts[frame.payload[0]];
    own.frames.emplace_back(frame.start_us,
                            std::vector(frame.payload.begin(), frame.payload.end()));
  };
  const Report result = run_script(scenario, script);
  if (report != nullptr) {
    *report = result;
  }
  return observations;
}

TEST(RadioFaults, DeafRadioStillSendsAndHearsOnlyWhatExceedsItsAttenuation) {
  Scenario scenario = make_scenario({19.9, 20.1});
  scenario.faults = {make_fault(FaultKind::deaf, {0}, 2, 3),
                     make_fault(FaultKind::deaf, {0}, 4, 2)};
  scenario.faults[0].attenuation_db = 20;
  const std::vector<Observations> observations = run_beacons(scenario);
  EXPECT_THAT(observations[0].frame_counts, ElementsAre(Pair(1, 6), Pair(2, 8)));
  EXPECT_THAT(observations[1].frame_counts, ElementsAre(Pair(0, 10), Pair(2, 10)));
}

TEST(RadioFaults, StuckTransmitterIsAContinuousCarrierThatOnlyStrongFramesOvercome) {
  Scenario scenario = make_scenario({20, 29.9, 30.2});
  scenario.faults = {make_fault(FaultKind::stuck_transmitter, {1}, 1.9, 5)};
  const std::vector<Observations> observations = run_beacons(scenario);
  EXPECT_THAT(observations[0].frame_counts, ElementsAre(Pair(1, 5), Pair(2, 5), Pair(3, 10)));
  EXPECT_THAT(observations[1].frame_counts, ElementsAre(Pair(0, 5), Pair(2, 5), Pair(3, 5)));
  EXPECT_EQ(observations[0].busy_count, 5);
}

Fault make_foreign_carrier(Vector2 position_m, double duty) {
  Fault fault = make_fault(FaultKind::foreign_carrier, {}, 0, until_end_s);
  fault.selection = RadioSelection::all;
  fault.offset_m = position_m;
  fault.duty = duty;
  return fault;
}

TEST(RadioFaults, ForeignCarrierIsATwoStateMarkovProcess) {
  Scenario scenario = make_scenario({20});
  scenario.duration_s = 10'000;
  scenario.faults = {make_foreign_carrier({0, 100}, 0.3)};
  scenario.faults[0].burst_s = 0.02;
  const Observations observations = run_beacons(scenario)[0];
  // A burst that is younger than `carrier_sense_us` is not yet detected.
  EXPECT_NEAR(observations.busy_count / 1e4, 0.3 * std::exp(-0.0004 / 0.02), 0.015);
  EXPECT_NEAR(observations.frame_counts.at(1) / 1e4, 0.7 * std::exp(-0.01 * 0.3 / (0.7 * 0.02)),
              0.015);
}

TEST(RadioFaults, SecondIncidentRepeatsTheSelectedRadiosWithOtherTags) {
  Scenario scenario = make_scenario({-20, -20});
  scenario.faults = {make_fault(FaultKind::second_incident, {1}, 2, 3)};
  scenario.faults[0].offset_m = {100 - get_distance_m(-20), 0};
  scenario.faults[0].delay_s = 1.5;
  Report report;
  const Observations observations = run_beacons(scenario, &report)[0];
  ASSERT_THAT(observations.frames,
              ElementsAre(Pair(3'700'000, testing::SizeIs(18)), Pair(4'700'000, testing::_)));
  const std::span<const std::uint8_t> payload = observations.frames[0].second;
  EXPECT_EQ(std::ranges::count(payload.first(14), 1), 14);
  EXPECT_EQ(std::ranges::count(payload.last(4), 1), 0);
  EXPECT_EQ(report.frame_count, 30);
}

/// Returns the number of scored entries per second for radios 0 to 2 in a line.
std::uint64_t count_scored_pairs(const Fault& fault) {
  const double step_m = get_distance_m(6);
  Scenario scenario = make_static_scenario({{0, 0}, {step_m, 0}, {2 * step_m, 0}}, 120);
  scenario.channel.loss = 0.15;
  scenario.faults = {fault};
  Report report;
  run_beacons(scenario, &report);
  return report.scored_entry_count;
}

TEST(RadioFaults, RadioThatCannotHearIsStillScoredAsASubject) {
  EXPECT_EQ(count_scored_pairs(make_fault(FaultKind::deaf, {2}, 0, until_end_s)), 4);
  EXPECT_EQ(count_scored_pairs(make_fault(FaultKind::deaf, {1}, 0, until_end_s)), 2);
  Fault weak = make_fault(FaultKind::deaf, {1}, 0, until_end_s);
  weak.attenuation_db = 2.9;
  EXPECT_EQ(count_scored_pairs(weak), 6);
}

TEST(RadioFaults, OnlyTheLinksThatACarrierBreaksAreNotScored) {
  // The carrier is 4.5 dB below the sensitivity at radio 0, which so loses 6.5 dB.
  EXPECT_EQ(count_scored_pairs(make_fault(FaultKind::stuck_transmitter, {2}, 0, until_end_s)), 0);
  Fault carrier = make_foreign_carrier({0, 10}, 0.18);
  carrier.power_dbm = -20;
  // With 15% loss, a duty of 17.6% raises the loss to the limit of 30%.
  EXPECT_EQ(count_scored_pairs(carrier), 4);
  carrier.duty = 0.17;
  EXPECT_EQ(count_scored_pairs(carrier), 6);
  EXPECT_EQ(count_scored_pairs(make_fault(FaultKind::second_incident, {0, 1, 2}, 0, until_end_s)),
            6);
}

TEST(HourlyAirtime, ScorerCountsEachFrameBeyondTheLimitOfAnyHour) {
  // One frame a second is a share of 1%.
  for (const auto& [limit, expected_count] : {std::pair(0.01, 0), std::pair(0.0099, 136)}) {
    Scenario scenario = make_static_scenario({{0, 0}}, 3700);
    scenario.budget.hourly_airtime = limit;
    Report report;
    run_beacons(scenario, &report);
    EXPECT_EQ(report.violations.get_count(Check::airtime), expected_count);
  }
}

}  // namespace
}  // namespace ridgeline
