#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>
#include <atomic>
#include <string>

#include "simulator/scoring_inputs.hpp"
#include "simulator/scripted_node.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// Radio 1 sends one frame in the middle of each of 10 seconds. Returns the seconds in which radio
/// 0 receives it.
std::vector<int> list_received_seconds(std::vector<Fault> faults) {
  std::vector<int> seconds;
  Script script;
  script.on_boot = [](ScriptedNode& node) {
    node.platform.set_listening(true);
    for (int second = 0; node.radio_id == 1 && second < 10; ++second) {
      node.transmit(second * microseconds_per_second + 500'000);
    }
  };
  script.on_frame = [&](ScriptedNode& /*node*/, const ReceivedFrame& frame) {
    seconds.push_back(static_cast<int>(frame.start_us / microseconds_per_second));
  };
  run_script(make_exact_scenario(2, 10, std::move(faults)), script);
  return seconds;
}

TEST(Faults, PausePartitionAndLossEachBlockReceptionForTheirInterval) {
  for (const FaultKind kind : {FaultKind::pause, FaultKind::partition, FaultKind::loss}) {
    Fault fault = make_fault(kind, {0}, 2.2, 5);
    fault.loss = 1;
    EXPECT_THAT(list_received_seconds({fault}), ElementsAre(0, 1, 7, 8, 9));
  }
}

TEST(Faults, FrameIsLostIfTheReceiverPausesDuringIt) {
  EXPECT_THAT(list_received_seconds({make_fault(FaultKind::pause, {0}, 0.502, 0.001),
                                     make_fault(FaultKind::crash, {0}, 2.505, until_end_s)}),
              ElementsAre(1));
}

TEST(Faults, CrashOrPauseCancelsTheFramesThatHaveNotStarted) {
  EXPECT_THAT(list_received_seconds({make_fault(FaultKind::crash, {1}, 2.505, until_end_s)}),
              ElementsAre(0, 1, 2));
  EXPECT_THAT(list_received_seconds({make_fault(FaultKind::pause, {1}, 2.5, 1)}),
              ElementsAre(0, 1));
}

TEST(Faults, EmptyBatteryStopsTheRadioForTheRestOfTheRun) {
  // The end of this crash does not restart the radio.
  Scenario scenario = make_exact_scenario(1, 10, {make_fault(FaultKind::crash, {0}, 6, 1)});
  scenario.gnss_error.first_fix_s = 0;
  // The base load uses this charge in 3.5 s.
  scenario.budget.initial_charge = 3.5 * 0.15 / (4.4 * 3600);
  std::vector<LocalTimeUs> timeouts_us;
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.timeout_us = 300'000; };
  script.on_timeout = [&](ScriptedNode& node) {
    timeouts_us.push_back(node.now_us);
    node.timeout_us = node.now_us + microseconds_per_second;
  };
  const Report report = run_script(scenario, script);
  EXPECT_THAT(timeouts_us, ElementsAre(300'000, 1'300'000, 2'300'000, 3'300'000));
  EXPECT_EQ(report.lowest_battery_share, 0);
}

TEST(Faults, PausedNodeKeepsItsClockAndGetsOverdueEventsOnResume) {
  std::vector<std::pair<std::string, LocalTimeUs>> calls;
  Script script;
  script.on_boot = [](ScriptedNode& node) {
    node.platform.start_sync();
    node.timeout_us = 1'000'000;
  };
  script.on_sync = [&](ScriptedNode& node) { calls.emplace_back("sync", node.now_us); };
  script.on_timeout = [&](ScriptedNode& node) { calls.emplace_back("timeout", node.now_us); };
  run_script(make_exact_scenario(1, 5), script);
  run_script(make_exact_scenario(1, 5, {make_fault(FaultKind::pause, {0}, 0.001, 3)}), script);
  EXPECT_THAT(calls, ElementsAre(Pair("sync", 5000), Pair("timeout", 1'000'000),
                                 Pair("sync", 3'001'000), Pair("timeout", 3'001'000)));
}

TEST(Faults, GnssSamplesStopDuringOutagesAndForFirstFixAfterABoot) {
  Scenario scenario = make_exact_scenario(
      1, 12,
      {make_fault(FaultKind::gnss_outage, {0}, 3, 2), make_fault(FaultKind::crash, {0}, 7, 2)});
  scenario.gnss_error.first_fix_s = 2;
  std::vector<std::pair<std::int64_t, LocalTimeUs>> samples;
  Script script;
  script.on_gnss_sample = [&](ScriptedNode& node, const GnssSample& sample) {
    samples.emplace_back(sample.unix_time_s - simulated_start_unix_s,
                         node.now_us / microseconds_per_second);
  };
  run_script(scenario, script);
  EXPECT_THAT(samples, ElementsAre(Pair(2, 2), Pair(5, 5), Pair(6, 6), Pair(11, 2), Pair(12, 3)));
}

/// The node syncs a tenth of the time at each GNSS sample. Returns what it reads after the crash.
int read_storage_after_crash(CrashStorage storage, double at_s) {
  Fault crash = make_fault(FaultKind::crash, {0}, at_s, 1);
  crash.storage = storage;
  std::array<std::uint8_t, 1> stored{};
  Script script;
  script.on_boot = [&](ScriptedNode& node) { node.platform.read_storage(100, stored); };
  script.on_gnss_sample = [](ScriptedNode& node, const GnssSample& sample) {
    const auto time_s = sample.unix_time_s - simulated_start_unix_s;
    node.platform.write_storage(100, std::array{static_cast<std::uint8_t>(time_s / 10)});
    node.platform.start_sync();
  };
  run_script(make_exact_scenario(1, 510, {crash}), script);
  return stored[0];
}

TEST(Faults, CrashLeavesKeptEmptyOrOldStorage) {
  EXPECT_EQ(read_storage_after_crash(CrashStorage::kept, 500.005), 50);
  EXPECT_EQ(read_storage_after_crash(CrashStorage::empty, 500.5), 0);
  EXPECT_EQ(read_storage_after_crash(CrashStorage::old, 500.5), 20);
  EXPECT_EQ(read_storage_after_crash(CrashStorage::old, 499.5), 19);
  EXPECT_EQ(read_storage_after_crash(CrashStorage::old, 299), 0);
}

TEST(Faults, CrashDuringASyncMayLoseTheWrite) {
  std::vector<int> values;
  for (int offset_us = 4900; offset_us < 5000; offset_us += 5) {
    values.push_back(read_storage_after_crash(CrashStorage::kept, 500 + offset_us * 1e-6));
  }
  EXPECT_THAT(values, testing::IsSupersetOf({49, 50}));
}

TEST(Faults, EmergencySwitchReachesTheNodeOnceItRuns) {
  std::vector<std::pair<LocalTimeUs, bool>> calls;
  Script script;
  script.on_emergency = [&](ScriptedNode& node, bool is_raised) {
    calls.emplace_back(node.now_us, is_raised);
  };
  run_script(make_exact_scenario(1, 10,
                                 {make_fault(FaultKind::emergency, {0}, 2, 5),
                                  make_fault(FaultKind::pause, {0}, 1, 2)}),
             script);
  EXPECT_THAT(calls, ElementsAre(Pair(3'000'000, true), Pair(7'000'000, false)));
}

TEST(Faults, EmergencySwitchIsRepeatedOnlyIfACrashPreventsItsSync) {
  const auto count_calls = [](double crash_s) {
    int call_count = 0;
    Script script;
    script.on_emergency = [&](ScriptedNode& /*node*/, bool is_raised) {
      call_count += is_raised ? 1 : 0;
    };
    run_script(make_exact_scenario(1, 10,
                                   {make_fault(FaultKind::emergency, {0}, 2, 7),
                                    make_fault(FaultKind::crash, {0}, crash_s, 2)}),
               script);
    return call_count;
  };
  EXPECT_EQ(count_calls(1), 1);
  EXPECT_EQ(count_calls(2.001), 2);
  EXPECT_EQ(count_calls(3), 1);
}

TEST(Faults, OverlappingCrashesAndAPauseGiveOneEventPerTransition) {
  Scenario scenario = make_exact_scenario(
      1, 10,
      {make_fault(FaultKind::crash, {0}, 1, 3), make_fault(FaultKind::crash, {0}, 2, 3),
       make_fault(FaultKind::pause, {0}, 3, 4)});
  scenario.faults[1].storage = CrashStorage::empty;
  std::vector<std::pair<double, RadioEvent>> events;
  for (FaultTracker tracker(scenario); tracker.get_next_time_us() != end_of_time_us;) {
    const FaultStep step = tracker.apply_next_step();
    for (const RadioEvent event : list_radio_events(scenario, step, step.changes.at(0))) {
      events.emplace_back(to_seconds(step.time_us), event);
    }
  }
  EXPECT_THAT(events, ElementsAre(Pair(1, RadioEvent::crash), Pair(2, RadioEvent::storage_lost),
                                  Pair(5, RadioEvent::boot), Pair(5, RadioEvent::pause),
                                  Pair(7, RadioEvent::resume)));

  std::vector<LocalTimeUs> timeouts_us;
  Script script;
  script.on_boot = [](ScriptedNode& node) { node.timeout_us = 1'500'000; };
  script.on_timeout = [&](ScriptedNode& node) { timeouts_us.push_back(node.now_us); };
  run_script(scenario, script);
  EXPECT_THAT(timeouts_us, ElementsAre(2'000'000));
}

/// Describes each fault step and each second in one line.
class LoggingObserver : public SimulationObserver {
 public:
  void handle_fault(const FaultStep& step) override {
    lines.push_back(fmt::format("fault on {}", step.changes.at(0).radio));
  }
  void handle_frame(const SentFrame& frame) override {
    lines.push_back(fmt::format("frame from {}", frame.radio));
  }
  void begin_second(const SecondSnapshot& snapshot) override {
    lines.push_back(
        fmt::format("second {} relays {}", snapshot.time_s, fmt::join(snapshot.is_relay, "")));
  }
  void handle_view(const ObserverView& /*view*/) override { ++view_count_; }
  void end_second(IncidentTimeS /*time_s*/) override {
    lines.push_back(fmt::format("{} views", view_count_.exchange(0)));
  }

  std::vector<std::string> lines;

 private:
  std::atomic<int> view_count_ = 0;
};

TEST(Faults, ObserverSeesTheBusiestRadioCrash) {
  Fault crash = make_fault(FaultKind::crash, {}, 1, 1);
  crash.selection = RadioSelection::busiest;
  crash.selection_count = 1;
  Script script;
  script.on_boot = [](ScriptedNode& node) {
    if (node.radio_id == 1) {
      node.transmit(5000);
    }
  };
  LoggingObserver observer;
  SimulationOptions options = make_options(3);
  options.observers = {&observer};
  run_script(make_exact_scenario(3, 2, {crash}), script, options);
  EXPECT_THAT(observer.lines, ElementsAre("second 0 relays 010", "3 views", "frame from 1",
                                          "fault on 1", "second 1 relays 000", "2 views",
                                          "fault on 1", "second 2 relays 010", "3 views"));
}

}  // namespace
}  // namespace ridgeline
