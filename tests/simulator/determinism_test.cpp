#include <gmock/gmock.h>

#include <bit>
#include <future>

#include "medium/transceiver.hpp"
#include "scenario/random.hpp"
#include "simulator/scripted_node.hpp"

namespace ridgeline {
namespace {

constexpr RadioId radio_count = 45;
constexpr IncidentTimeS duration_s = 100;

/// Returns radios that walk across three hops of a lossy channel, under each kind of fault
/// that leaves their hardware intact.
Scenario make_busy_scenario(std::uint64_t seed) {
  Tracks tracks(radio_count);
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    const Vector2 start_m{radio * 130.0, radio % 5 * 200.0};
    tracks[radio].append_row({0, start_m, false});
    tracks[radio].append_row({duration_s, start_m + Vector2{radio % 4 * 100.0, 0}, false});
  }
  Scenario scenario;
  scenario.seed = seed;
  scenario.duration_s = duration_s;
  scenario.tracks = std::make_shared<const Tracks>(std::move(tracks));
  scenario.gnss_error.first_fix_s = 3;
  scenario.channel.corruption = 0.2;
  for (std::size_t index = 0; index < static_cast<std::size_t>(FaultKind::deaf); ++index) {
    Fault fault = make_fault(static_cast<FaultKind>(index), {}, 20.3 + 5.0 * index, 12.5);
    fault.selection = index % 2 == 0 ? RadioSelection::busiest : RadioSelection::random;
    fault.selection_count = 6;
    fault.loss = 0.5;
    fault.offset_m = {300, 0};
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// Whether nodes leave the channel alone for a random time after each access, and say so.
enum class Backoff : std::uint8_t { none, unstated, stated };

/// Returns a hash of everything that each node observed. The nodes react to frames at the shortest
/// notice and use carrier sense, so any change in the order of events changes the hashes.
std::vector<std::uint64_t> hash_traces(const Scenario& scenario, std::uint32_t thread_count,
                                       Backoff backoff = Backoff::none) {
  std::vector<std::uint64_t> hashes(radio_count);
  std::vector<LocalTimeUs> queue_ends_us(radio_count);
  std::vector<LocalTimeUs> backoff_ends_us(radio_count);
  const auto add_to_hash = [&](const ScriptedNode& node, std::uint64_t value) {
    return hashes[node.radio_id] = mix_bits(hashes[node.radio_id] + value) ^ node.now_us;
  };
  const auto try_transmit = [&](ScriptedNode& node) {
    LocalTimeUs& backoff_end_us = backoff_ends_us[node.radio_id];
    if (node.now_us < backoff_end_us) {
      add_to_hash(node, 2);
      return;
    }
    const std::uint64_t hash = add_to_hash(node, node.platform.is_channel_busy() ? 1 : 0);
    if (backoff != Backoff::none) {
      backoff_end_us = node.now_us + static_cast<LocalTimeUs>((hash >> 24U) % 300'000);
      node.access_us = backoff == Backoff::stated ? backoff_end_us : 0;
    }
    if (node.now_us >= queue_ends_us[node.radio_id] &&
        hash % (backoff == Backoff::none ? 32 : 4) == 0) {
      const std::size_t size = 1 + (hash >> 8U) % 60;
      const LocalTimeUs start_us = node.now_us + get_turnaround_us(scenario.radio);
      node.transmit(start_us, size, (hash >> 16U) % 2);
      queue_ends_us[node.radio_id] = start_us + get_airtime_us(scenario.radio, size);
    }
  };
  Script script;
  script.on_boot = [&](ScriptedNode& node) {
    node.platform.set_listening(true);
    node.timeout_us = 1;
    queue_ends_us[node.radio_id] = backoff_ends_us[node.radio_id] = 0;
  };
  script.on_timeout = [&](ScriptedNode& node) {
    try_transmit(node);
    node.timeout_us = node.now_us + 1 + static_cast<int>(node.platform.get_random() % 200'000);
  };
  script.on_frame = [&](ScriptedNode& node, const ReceivedFrame& frame) {
    for (const std::uint8_t byte : frame.payload) {
      add_to_hash(node, byte);
    }
    add_to_hash(node, frame.start_us + std::bit_cast<std::uint32_t>(frame.rssi_dbm));
    try_transmit(node);
  };
  script.on_gnss_sample = [&](ScriptedNode& node, const GnssSample& sample) {
    add_to_hash(node, sample.local_time_us + sample.position.east_cm);
    add_to_hash(node, std::bit_cast<std::uint64_t>(node.platform.get_battery_share()));
    backoff_ends_us[node.radio_id] = 0;
    try_transmit(node);
  };
  const Report report = run_script(scenario, script, make_options(thread_count));
  EXPECT_GT(report.dropped_frames.at("collision"), 1000);
  EXPECT_GT(report.dropped_frames.at("corrupted"), 1000);
  return hashes;
}

TEST(Determinism, MastOverLevelGroundGivesEqualTracesForAnyThreadCount) {
  Scenario scenario = make_busy_scenario(1);
  scenario.tracks = std::make_shared<Tracks>(scenario.tracks->begin(), scenario.tracks->end() - 1);
  const Repeater repeater{"", scenario.origin, 10, 33, 100};
  append_repeaters(scenario, {&repeater, 1});
  EXPECT_EQ(hash_traces(scenario, 1), hash_traces(scenario, 4));
}

TEST(Determinism, EffectsAndFaultsOfRealRadiosGiveEqualTracesForAnyThreadCount) {
  Scenario scenario = make_busy_scenario(1);
  scenario.channel.bit_error_rate = 0.001;
  scenario.channel.mid_frame_fades = true;
  scenario.channel.carrier_miss = 0.2;
  scenario.channel.noise_rise_db = 6;
  for (const FaultKind kind :
       {FaultKind::deaf, FaultKind::stuck_transmitter, FaultKind::foreign_carrier,
        FaultKind::second_incident, FaultKind::airborne}) {
    const auto radio = static_cast<RadioId>(kind);
    Fault& fault = scenario.faults.emplace_back(make_fault(kind, {0, radio}, 2.5 * radio, 10));
    fault.duty = 0.3;
    fault.delay_s = 1;
    fault.altitude_m = 100;
  }
  const std::vector<std::uint64_t> expected = hash_traces(scenario, 1, Backoff::unstated);
  EXPECT_EQ(hash_traces(scenario, 7, Backoff::stated), expected);
}

TEST(Determinism, EveryNodeObservesTheSameTraceAtAnyThreadCount) {
  // No turnaround, the default, and one that spans several frames.
  for (const double turnaround_ms : {0.0, 1.0, 20.0}) {
    Scenario scenario = make_busy_scenario(1);
    scenario.radio.turnaround_ms = turnaround_ms;
    const std::vector<std::uint64_t> expected = hash_traces(scenario, 1);
    for (const std::uint32_t thread_count : {2, 7}) {
      EXPECT_EQ(hash_traces(scenario, thread_count), expected)
          << "turnaround_ms=" << turnaround_ms << " thread_count=" << thread_count;
    }
  }
}

TEST(Determinism, DeferringEventsDoesNotChangeAnyTrace) {
  for (const double turnaround_ms : {0.0, 1.0, 20.0}) {
    Scenario scenario = make_busy_scenario(1);
    scenario.radio.turnaround_ms = turnaround_ms;
    const std::vector<std::uint64_t> expected = hash_traces(scenario, 1, Backoff::unstated);
    for (const std::uint32_t thread_count : {1, 2, 7}) {
      EXPECT_EQ(hash_traces(scenario, thread_count, Backoff::stated), expected)
          << "turnaround_ms=" << turnaround_ms << " thread_count=" << thread_count;
    }
  }
}

TEST(Determinism, ConcurrentSimulationsDependOnlyOnTheirSeeds) {
  const auto start = [](std::uint64_t seed) {
    return std::async(std::launch::async, hash_traces, make_busy_scenario(seed), 2, Backoff::none);
  };
  std::array runs = {start(1), start(1), start(2)};
  const std::vector<std::uint64_t> expected = runs[0].get();
  EXPECT_EQ(runs[1].get(), expected);
  EXPECT_NE(runs[2].get(), expected);
}

TEST(Determinism, ReportOfEachProtocolIsTheSameAtAnyThreadCount) {
  const Scenario scenario = make_busy_scenario(1);
  for (const std::string& name : get_protocol_names()) {
    const Report expected = run_simulation(scenario, Protocol(name), make_options(1));
    const Report actual = run_simulation(scenario, Protocol(name), make_options(4));
    EXPECT_GT(expected.frame_count, 0) << name;
    EXPECT_EQ(convert_report_to_json(actual).dump(), convert_report_to_json(expected).dump())
        << name;
  }
}

TEST(Determinism, ChannelDoesNotDependOnOtherTraffic) {
  // Radio 1 sends in the first half of each second, and radio 2 optionally in the second half.
  const auto list_receptions = [](bool has_other_traffic) {
    Scenario scenario = make_busy_scenario(1);
    scenario.faults.clear();
    std::vector<std::pair<LocalTimeUs, float>> receptions;
    Script script;
    script.on_boot = [](ScriptedNode& node) { node.platform.set_listening(true); };
    script.on_gnss_sample = [&](ScriptedNode& node, const GnssSample& /*sample*/) {
      if (node.radio_id == 1 || (node.radio_id == 2 && has_other_traffic)) {
        node.transmit(node.now_us + node.radio_id * 300'000);
      }
    };
    script.on_frame = [&](ScriptedNode& node, const ReceivedFrame& frame) {
      if (node.radio_id == 0 && frame.start_us % microseconds_per_second < 500'000) {
        receptions.emplace_back(frame.start_us, frame.rssi_dbm);
      }
    };
    run_script(scenario, script);
    return receptions;
  };
  const auto expected = list_receptions(false);
  EXPECT_THAT(expected.size(), testing::AllOf(testing::Gt(60), testing::Lt(97)));
  EXPECT_EQ(list_receptions(true), expected);
}

}  // namespace
}  // namespace ridgeline
