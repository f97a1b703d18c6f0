#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "fuzz/broken_node.hpp"
#include "fuzz/fault_search.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

Fault make_fault(FaultKind kind, RadioId radio, double at_s, double duration_s) {
  Fault fault;
  fault.kind = kind;
  fault.radios = {radio};
  fault.at_s = at_s;
  fault.duration_s = duration_s;
  return fault;
}

/// Six radios run back and forth within range of each other. Radio 5 dies, radio 0 restarts,
/// radio 1 is cut off for 90 s, and radio 2 raises its emergency flag.
Scenario make_scenario() {
  Scenario scenario;
  scenario.duration_s = 600;
  auto tracks = std::make_shared<Tracks>(6);
  for (std::size_t radio = 0; radio < tracks->size(); ++radio) {
    for (int leg = 0; leg < 25; ++leg) {
      (*tracks)[radio].append_row(
          {25.0 * leg, {125.0 * (leg % 2), 50.0 * static_cast<double>(radio)}, false});
    }
  }
  scenario.tracks = tracks;
  scenario.faults = {
      make_fault(FaultKind::crash, 5, 150, 1000), make_fault(FaultKind::crash, 0, 250, 10),
      make_fault(FaultKind::partition, 1, 150, 90), make_fault(FaultKind::emergency, 2, 200, 1000)};
  return scenario;
}

void keep_entry(MapEntry& /*entry*/, MapEntry& /*memory*/) {}

std::vector<std::string> find_failure_kinds(const EntryDefect& defect,
                                            const Scenario& scenario = make_scenario()) {
  std::vector<std::string> kinds;
  for (const SearchFailure& failure : find_failures(run_broken_protocol(scenario, defect))) {
    kinds.push_back(failure.kind);
  }
  return kinds;
}

/// Turns `entry` into a truthful last known position.
void demote_to_recovered(MapEntry& entry) {
  if (entry.status != EntryStatus::unknown) {
    entry.status = EntryStatus::recovered;
    entry.estimate = entry.fix_position;
  }
}

TEST(BrokenProtocolTest, UnchangedProtocolPasses) {
  EXPECT_THAT(find_failure_kinds(keep_entry), IsEmpty());
}

// The scorer trusts the view keys of a node. A `BrokenNode` has none, so each of its entries is
// read.
TEST(BrokenProtocolTest, ViewKeysChangeNoReportUnderRandomFaults) {
  SimulationOptions options;
  options.thread_count = 1;
  int run_count = 0;
  for (std::uint64_t seed = first_flag_seed; run_count < 25; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    if (scenario.get_radio_count() > 20) {
      continue;
    }
    ++run_count;
    const Report expected = run_broken_protocol(scenario, keep_entry);
    Report actual = run_simulation(scenario, Protocol(default_protocol_name), options);
    actual.protocol_name = expected.protocol_name;
    ASSERT_EQ(convert_report_to_json(actual).dump(1), convert_report_to_json(expected).dump(1))
        << "seed=" << seed;
  }
}

TEST(BrokenProtocolTest, RadiusThatDoesNotGrowFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) { entry.radius_cm = 1500; };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("radius"));
}

TEST(BrokenProtocolTest, DivergingPredictorFails) {
  EXPECT_THAT(find_failure_kinds(shift_estimate), Contains("authenticity"));
}

TEST(BrokenProtocolTest, DeltaAgainstTheWrongAnchorFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) { entry.fix_position.north_cm += 200; };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("authenticity"));
}

TEST(BrokenProtocolTest, StorageThatKeepsOnlyTheFirstFixFails) {
  const auto defect = [](MapEntry& entry, MapEntry& first_entry) {
    if (first_entry.status == EntryStatus::unknown) {
      first_entry = entry;
    }
    if (entry.status == EntryStatus::recovered) {
      entry.fix_time_s = first_entry.fix_time_s;
      entry.fix_position = entry.estimate = first_entry.fix_position;
      entry.age_ms += 600'000;
    }
  };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("ordering", "outdated"));
}

TEST(BrokenProtocolTest, AgeFromTheReceptionTimeFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) {
    entry.age_ms -= std::min(entry.age_ms, 1000U);
  };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("staleness"));
}

TEST(BrokenProtocolTest, DeadRadioShownAsLiveFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) {
    entry.status = entry.status == EntryStatus::stale ? EntryStatus::live : entry.status;
  };
  EXPECT_THAT(find_failure_kinds(defect), Contains("staleness"));
}

TEST(BrokenProtocolTest, EvictionOfStaleEntriesFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) {
    entry.status = entry.status == EntryStatus::stale ? EntryStatus::unknown : entry.status;
  };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("staleness", "outdated"));
}

TEST(BrokenProtocolTest, MapThatIsNeverLiveFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) { demote_to_recovered(entry); };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("rebuild", "recovery"));
}

TEST(BrokenProtocolTest, EntryThatNeverReturnsFromStaleFails) {
  const auto defect = [](MapEntry& entry, MapEntry& stale_entry) {
    stale_entry = entry.status == EntryStatus::stale ? entry : stale_entry;
    if (stale_entry.status == EntryStatus::stale) {
      demote_to_recovered(entry);
    }
  };
  Scenario scenario = make_scenario();
  std::erase_if(scenario.faults, [](const Fault& fault) { return fault.kind == FaultKind::crash; });
  EXPECT_THAT(find_failure_kinds(defect, scenario), ElementsAre("recovery"));
}

TEST(BrokenProtocolTest, DeadRadioThatIsForgottenAtARestartFails) {
  const auto defect = [](MapEntry& entry, MapEntry&) {
    entry.status = entry.status == EntryStatus::recovered ? EntryStatus::unknown : entry.status;
  };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("vanished"));
}

TEST(BrokenProtocolTest, StaleEntryThatTakesNoLaterPositionFails) {
  const auto defect = [](MapEntry& entry, MapEntry& stale_entry) {
    if (entry.status == EntryStatus::stale && stale_entry.status == EntryStatus::stale) {
      const auto delay_s =
          static_cast<std::uint32_t>(entry.estimate_time_s - stale_entry.estimate_time_s);
      stale_entry.age_ms = entry.age_ms + 1000 * delay_s;
      entry = stale_entry;
    }
    stale_entry = entry;
  };
  Scenario scenario = make_scenario();
  scenario.faults = {make_fault(FaultKind::partition, 1, 100, 200),
                     make_fault(FaultKind::crash, 5, 200, 1000)};
  EXPECT_THAT(find_failure_kinds(keep_entry, scenario), IsEmpty());
  EXPECT_THAT(find_failure_kinds(defect, scenario), ElementsAre("outdated"));
}

TEST(BrokenProtocolTest, EmergencyFlagThatIsShownOnlyOnceFails) {
  const auto defect = [](MapEntry& entry, MapEntry& memory) {
    entry.has_emergency = entry.has_emergency && !std::exchange(memory.has_emergency, true);
  };
  EXPECT_THAT(find_failure_kinds(defect), ElementsAre("emergency"));
}

TEST(BrokenProtocolTest, IgnoredAirtimeBudgetFails) {
  Scenario scenario = make_scenario();
  scenario.budget.airtime = 0.0001;
  EXPECT_THAT(find_failure_kinds(keep_entry, scenario), ElementsAre("airtime"));
}

TEST(BrokenProtocolTest, IgnoredEnergyBudgetFails) {
  Scenario scenario = make_scenario();
  scenario.duration_s = 1200;
  scenario.budget.shift_s = max_duration_s;
  EXPECT_THAT(find_failure_kinds(keep_entry, scenario), ElementsAre("energy"));
}

}  // namespace
}  // namespace ridgeline
