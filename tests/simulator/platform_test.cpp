#include <gmock/gmock.h>

#include <array>
#include <set>

#include "simulator/scripted_node.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_contract_error(const std::function<void(ScriptedNode&)>& action, const char* message,
                           SimulationOptions options = make_options(2)) {
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.timeout_us = 5000; };
  script.on_timeout = action;
  EXPECT_THAT([&] { run_script(make_exact_scenario(6, 1), script, options); },
              ThrowsMessage<PlatformContractError>(HasSubstr(message)));
}

TEST(Platform, TransmitThatBreaksTheContractIsAnError) {
  expect_contract_error([](ScriptedNode& node) { node.transmit(5999); }, "late transmit");
  expect_contract_error([](ScriptedNode& node) { node.transmit(6000, 256); }, "max_payload_bytes");
  expect_contract_error([](ScriptedNode& node) { node.transmit(6000, 1, 4); }, "power_index=4");
  expect_contract_error([](ScriptedNode& node) { node.transmit(6000, 1, 0, 5000); },
                        "idle_from_us");
  expect_contract_error(
      [](ScriptedNode& node) {
        node.transmit(6000);
        node.transmit(6000 + frame_airtime_us - 1);
      },
      "overlapping transmit");
  SimulationOptions options = make_options(1);
  options.transmit_lead_us = 5000;
  expect_contract_error([](ScriptedNode& node) { node.transmit(10'999); }, "late transmit",
                        options);
}

TEST(Platform, ChannelAccessBeforeTheStatedTimeIsAnError) {
  for (const bool is_transmission : {false, true}) {
    LocalTimeUs access_us = 50'000;
    Script script;
    script.on_boot = [&](ScriptedNode& node) {
      node.platform.set_listening(true);
      node.timeout_us = 50'000;
      node.access_us = access_us;
    };
    script.on_timeout = [&](ScriptedNode& node) {
      if (is_transmission) {
        node.transmit(60'000);
      } else {
        node.platform.is_channel_busy();
      }
    };
    const auto run = [&] { run_script(make_exact_scenario(6, 1), script, make_options(3)); };
    EXPECT_NO_THROW(run());
    ++access_us;
    EXPECT_THAT(run, testing::ThrowsMessage<PlatformContractError>(
                         testing::HasSubstr("before get_earliest_channel_access=50001")));
  }
}

TEST(Platform, OtherBreachesAreErrorsOnAnyThread) {
  const SimulationOptions options = make_options(6);
  expect_contract_error([](ScriptedNode& node) { node.platform.is_channel_busy(); }, "asleep",
                        options);
  expect_contract_error([](ScriptedNode& node) { node.timeout_us = 0; }, "does not advance");
  const std::array<std::uint8_t, 2> bytes{};
  expect_contract_error(
      [&](ScriptedNode& node) { node.platform.write_storage(storage_capacity_bytes - 1, bytes); },
      "offset=1572863");
  expect_contract_error(
      [&](ScriptedNode& node) {
        node.platform.start_sync();
        node.platform.write_storage(0, bytes);
      },
      "during a sync");
}

TEST(Platform, ViewKeyThatDiffersFromTheViewIsAnError) {
  MapEntry entry;
  Script script;
  script.on_boot = [&](ScriptedNode& node) { node.keyed_entry = entry; };
  const auto run = [&] { run_script(make_exact_scenario(6, 1), script, make_options(1)); };
  EXPECT_NO_THROW(run());
  entry.flag_version = 2;
  EXPECT_THAT(run, ThrowsMessage<PlatformContractError>(HasSubstr("the view key of subject=0")));
}

TEST(Platform, SyncTakesSyncMs) {
  std::vector<LocalTimeUs> times_us;
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.platform.start_sync(); };
  script.on_sync = [&](ScriptedNode& node) { times_us.push_back(node.now_us); };
  Scenario scenario = make_exact_scenario(2, 3);
  scenario.storage.sync_ms = 2500;
  run_script(scenario, script);
  EXPECT_THAT(times_us, ElementsAre(2'500'000, 2'500'000));
}

TEST(Platform, FrameArrivesAtItsEndWithItsStartAndStrength) {
  std::vector<LocalTimeUs> times_us;
  Script script;
  script.on_boot = [](ScriptedNode& node) {
    node.platform.set_listening(true);
    if (node.radio_id == 1) {
      // The first frame spans a whole second.
      node.transmit(995'000, 18, 1);
    }
  };
  script.on_frame = [&](ScriptedNode& node, const ReceivedFrame& frame) {
    times_us.insert(times_us.end(), {frame.start_us, node.now_us});
    if (node.radio_id == 0) {
      EXPECT_NEAR(frame.rssi_dbm, -105 + 35 * std::log10(25) - 10, 1e-3);
      EXPECT_THAT(frame.payload.front(), 1);
      node.transmit(node.now_us + 1000, 43);
    }
  };
  const Report report = run_script(make_exact_scenario(2, 2), script);
  EXPECT_THAT(times_us, ElementsAre(995'000, 1'005'000, 1'006'000, 1'026'000));
  EXPECT_DOUBLE_EQ(report.bytes_per_radio_minute, (25 + 50) / 2.0 * 30);
}

TEST(Platform, NodeReceivesTheRssiWithItsBiasAndNoise) {
  const auto measure_errors_db = [](double bias_db, double noise_db) {
    std::vector<double> errors_db;
    Script script;
    script.on_boot = [](ScriptedNode& node) {
      node.platform.set_listening(true);
      if (node.radio_id == 1) {
        node.transmit(100'000);
        node.transmit(200'000);
      }
    };
    script.on_frame = [&](ScriptedNode& /*node*/, const ReceivedFrame& frame) {
      errors_db.push_back(frame.rssi_dbm + 105 - 35 * std::log10(25));
    };
    Scenario scenario = make_exact_scenario(2, 1);
    scenario.radio.rssi_bias_db = bias_db;
    scenario.radio.rssi_noise_db = noise_db;
    run_script(scenario, script);
    return errors_db;
  };
  const std::vector<double> biased_db = measure_errors_db(3, 0);
  EXPECT_EQ(biased_db.at(0), biased_db.at(1));
  EXPECT_THAT(std::abs(biased_db.at(0)), testing::AllOf(testing::Gt(0.01), testing::Le(3)));
  const std::vector<double> noisy_db = measure_errors_db(0, 1.5);
  EXPECT_GT(std::abs(noisy_db.at(0) - noisy_db.at(1)), 0.01);
}

TEST(Platform, ConditionalFrameNeedsAnIdleChannelUntilItsTurnaround) {
  struct Case {
    LocalTimeUs idle_from_us;
    LocalTimeUs start_us;
    bool is_sent;
  };
  // Radio 1 is on air from 20 to 30 ms, and detectable from 20.4 ms.
  for (const Case& expected : {Case{0, 21'399, true}, Case{0, 21'400, false},
                               Case{29'999, 60'000, false}, Case{30'000, 60'000, true}}) {
    std::vector<std::pair<LocalTimeUs, bool>> results;
    Script script;
    script.on_boot = [&](ScriptedNode& node) {
      node.platform.set_listening(true);
      if (node.radio_id == 0) {
        node.transmit(expected.start_us, 18, 0, expected.idle_from_us);
        node.transmit(expected.start_us + frame_airtime_us);
      } else {
        node.transmit(20'000);
      }
      node.access_us = no_timeout;
    };
    script.on_transmit_result = [&](ScriptedNode& node, bool is_sent) {
      results.emplace_back(node.now_us, is_sent);
    };
    SimulationOptions options = make_options(2);
    options.transmit_lead_us = 5000;
    const Report report = run_script(make_exact_scenario(2, 1), script, options);
    EXPECT_THAT(results, ElementsAre(std::pair(expected.start_us - 1000, expected.is_sent)));
    EXPECT_DOUBLE_EQ(report.bytes_per_radio_minute, (expected.is_sent ? 3 : 2) * 25 / 2.0 * 60);
  }
}

TEST(Platform, DropsAreCountedByReason) {
  Script script;
  script.on_boot = [](ScriptedNode& node) {
    node.platform.set_listening(node.radio_id != 3);
    node.platform.count_refusal(Refusal::malformed, 2);
    if (node.radio_id == 1 || node.radio_id == 2) {
      node.transmit(5000);
    }
  };
  const Report report = run_script(make_exact_scenario(4, 1), script);
  EXPECT_EQ(report.dropped_frames.at("collision"), 2);
  EXPECT_EQ(report.dropped_frames.at("half_duplex"), 2);
  EXPECT_EQ(report.dropped_frames.at("not_listening"), 2);
  EXPECT_EQ(report.dropped_frames.at("link_loss"), 0);
  EXPECT_EQ(report.refusals.at("malformed"), 8);
}

TEST(Platform, BatteryDrainMatchesTheClosedForm) {
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.platform.set_listening(true); };
  script.on_gnss_sample = [](ScriptedNode& node, const GnssSample& /*sample*/) {
    node.transmit(node.now_us + 1000);
    node.platform.start_sync();
  };
  // The frame of the sample at 1030 s would start after the end.
  const double energy_j = 1030 * 0.21 + 1000 * 0.01 * (0.1 + 1 / 0.33 - 0.06) + 1001 * 0.0005;
  EXPECT_NEAR(run_script(make_exact_scenario(1, 1030), script).lowest_battery_share,
              1 - energy_j / (4.4 * 3600), 1e-9);
}

TEST(Platform, GnssTimeStaysWithinItsBoundOnADriftingClock) {
  Scenario scenario = make_exact_scenario(20, 200);
  scenario.gnss.drift_ppm = 20;
  std::int64_t max_drift_us = 0;
  std::size_t sample_count = 0;
  Script script;
  script.on_gnss_sample = [&](ScriptedNode& node, const GnssSample& sample) {
    const TrueTimeUs time_us =
        (sample.unix_time_s - simulated_start_unix_s) * microseconds_per_second;
    EXPECT_LE(std::abs(sample.local_time_us - node.now_us), 50);
    max_drift_us = std::max(max_drift_us, std::abs(node.now_us - time_us));
    ++sample_count;
  };
  run_script(scenario, script);
  EXPECT_EQ(sample_count, 20 * 171);
  EXPECT_NEAR(max_drift_us, 3500, 500);
}

TEST(Platform, RandomSourceNeverRepeatsAcrossBootsOrRadios) {
  std::set<std::uint64_t> values;
  Script script;
  script.on_boot = [&](ScriptedNode& node) { values.insert(node.platform.get_random()); };
  const Fault crash = make_fault(FaultKind::crash, {0, 1}, 1, 0);
  run_script(make_exact_scenario(2, 2, {crash}), script);
  EXPECT_EQ(values.size(), 4);
}

}  // namespace
}  // namespace ridgeline
