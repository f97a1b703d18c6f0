#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "baselines/registry.hpp"
#include "daemon/key_file.hpp"
#include "daemon/state_store.hpp"
#include "protocol/harness/node_driver.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/state/track_store.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

constexpr std::int64_t restart_s = 210;
constexpr std::int64_t view_time_s = 400;

/// The last report of a subject.
struct LastReport {
  IncidentTimeS fix_time_s = 0;
  Position fix_position{};
  IncidentTimeS confirmed_time_s = 0;
};

struct Release {
  std::string name;
  std::int64_t incident_start_unix_s = 0;
  /// The values are from the run's `views.csv`, or for a report of its last second from the bytes
  /// of the record.
  LastReport radio_1{200, {119'715, 19'701}, 200};
  LastReport radio_2{10, {240'120, 0}, 190};
  LastReport radio_0{15, {0, 0}, 195};
};

void PrintTo(const Release& release, std::ostream* stream) { *stream << release.name; }

const Release first_release{"fe364f0", 1'799'471'108};
const Release second_release{"81be83c", 1'799'510'691};
const Release third_release{"version-2", 1'799'515'576, {170, {120'060, 16'716}, 200}};
const Release fourth_release{"version-3", 1'799'531'217, {170, {120'060, 16'716}, 200}};
const Release fifth_release{"6805f4c", 1'799'548'296, {170, {120'060, 16'716}, 200}};
const Release tuned_release{"f511c51-ridgeline", 1'799'588'580, fifth_release.radio_1};
const Release coded_release{"f511c51-coded", 1'799'588'580};
const Release full_fix_release{"f511c51-full-fix",
                               1'799'588'580,
                               coded_release.radio_1,
                               {190, {240'120, 0}, 190},
                               {195, {0, 0}, 195}};
const Release slotted_release{"f511c51-slotted",
                              1'799'588'580,
                              {184, {120'060, 17'910}, 184},
                              {8, {240'120, 0}, 188},
                              {20, {0, 0}, 200}};
const Release log_release{"version-4", 1'799'602'099};

/// Opens copies of the state directories that a released commit wrote.
class ReleasedStateTest : public testing::TestWithParam<Release> {
 protected:
  void SetUp() override {
    std::filesystem::copy(fixture_directory / ("state-" + GetParam().name), directory.get_path(),
                          std::filesystem::copy_options::recursive);
  }

  [[nodiscard]] Provisioning make_radio_provisioning(
      RadioId radio, std::vector<std::string> overrides = {}) const {
    overrides.insert(overrides.begin(), "duration_s=3600");
    Provisioning provisioning = make_provisioning(
        load_scenario(fixture_directory / "scenario.toml", overrides), radio,
        read_key_file(fixture_directory / "test.key"), GetParam().incident_start_unix_s);
    provisioning.key = key.value_or(provisioning.key);
    return provisioning;
  }

  [[nodiscard]] StateStore open_store(const Provisioning& provisioning) const {
    const Protocol protocol(default_protocol_name, settings);
    return {directory.get_path() / std::to_string(provisioning.radio_id),
            provisioning,
            protocol.get_name(),
            protocol.list_stored_parameters(provisioning),
            key_change,
            protocol.get_settings()};
  }

  static harness::Bytes read_storage(const StateStore& store) {
    harness::Bytes image(2 * StateStore::page_bytes);
    store.read(0, image);
    return image;
  }

  /// Restarts `radio` alone, saves what it stores, and returns its map at `view_time_s`.
  std::vector<MapEntry> restart_radio(RadioId radio,
                                      const std::vector<std::string>& overrides = {}) {
    const Provisioning provisioning = make_radio_provisioning(radio, overrides);
    StateStore store = open_store(provisioning);
    harness::MemoryPlatform platform(1);
    platform.replace_storage(read_storage(store));
    platform.store_outdated_marker(store.get_outdated_marker_file().get_marker());
    harness::NodeDriver driver(provisioning, platform, restart_s,
                               Protocol(default_protocol_name, settings).get_settings());
    driver.run_until(view_time_s * microseconds_per_second);
    store.write(0, platform.get_durable_storage());
    EXPECT_FALSE(store.sync());
    const std::span<const MapEntry> view = driver.get_view();
    return {view.begin(), view.end()};
  }

  const std::filesystem::path fixture_directory = FIXTURE_DIRECTORY;
  /// Replaces the key of the fixtures.
  std::optional<IncidentKey> key;
  std::optional<KeyChange> key_change;
  std::vector<ProtocolSetting> settings;
  TemporaryDirectory directory;
  const std::filesystem::path first_path = directory.get_path() / "0" / StateStore::file_name;
};

void expect_last_known(const MapEntry& entry, const LastReport& report) {
  EXPECT_EQ(entry.status, EntryStatus::recovered);
  EXPECT_EQ(entry.fix_time_s, report.fix_time_s);
  EXPECT_EQ(entry.fix_position, report.fix_position);
  EXPECT_EQ(entry.age_ms / 1000, view_time_s - report.confirmed_time_s);
}

TEST_P(ReleasedStateTest, PositionsAndFlagsSurviveTheUpgradeAndTheNextRestart) {
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const std::vector<MapEntry> view = restart_radio(0);
    expect_last_known(view[1], GetParam().radio_1);
    expect_last_known(view[2], GetParam().radio_2);
    EXPECT_FALSE(view[1].has_emergency);
    EXPECT_TRUE(view[2].has_emergency);
  }
}

TEST_P(ReleasedStateTest, PositionsAndFlagsSurviveAnExtensionToFortyDays) {
  const std::vector<MapEntry> view = restart_radio(0, {"duration_s=3456000"});
  expect_last_known(view[1], GetParam().radio_1);
  expect_last_known(view[2], GetParam().radio_2);
  EXPECT_TRUE(view[2].has_emergency);
}

TEST_P(ReleasedStateTest, PositionsAndFlagsSurviveAnotherRoundAndErrorBound) {
  settings = {{"cycle_s", 7, ""}, {"error_bound_m", 6, ""}};
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const std::vector<MapEntry> view = restart_radio(0);
    expect_last_known(view[1], GetParam().radio_1);
    expect_last_known(view[2], GetParam().radio_2);
    EXPECT_TRUE(view[2].has_emergency);
    settings.clear();
  }
}

TEST_P(ReleasedStateTest, OwnEmergencySurvivesTheUpgradeAndTheNextRestart) {
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const std::vector<MapEntry> view = restart_radio(2);
    expect_last_known(view[0], GetParam().radio_0);
    EXPECT_TRUE(view[2].has_emergency);
  }
}

/// The earlier protocols timed their reports by other slots.
TEST_P(ReleasedStateTest, PositionAndFlagReachARadioWithoutStorage) {
  const Provisioning provisioning = make_radio_provisioning(0);
  harness::TestMesh mesh(provisioning);
  mesh.run_until(0);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
    mesh.get_radio(radio).filter_sample = [&](GnssSample sample) {
      sample.unix_time_s += provisioning.incident_start_unix_s - harness::incident_start_unix_s;
      return sample;
    };
  }
  mesh.run_until(restart_s);
  mesh.boot_radio(0, read_storage(open_store(provisioning)));
  mesh.boot_radio(1, harness::Bytes());
  mesh.run_until(view_time_s);
  expect_last_known(mesh.get_entry(1, 2), GetParam().radio_2);
  EXPECT_TRUE(mesh.get_entry(1, 2).has_emergency);
}

TEST_P(ReleasedStateTest, KeyChangeNeedsThePreviousKeyAndKeepsPositionsAndFlags) {
  key = IncidentKey{1};
  EXPECT_THAT([&] { restart_radio(0); }, throws_input_error("--previous-key-file"));
  key_change = {IncidentKey{2}};
  EXPECT_THAT([&] { restart_radio(0); }, throws_input_error("the state has key_fingerprint="));
  key_change = {read_key_file(fixture_directory / "test.key")};
  // The option may stay after the change, or be removed.
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    const std::vector<MapEntry> view = restart_radio(0);
    expect_last_known(view[1], GetParam().radio_1);
    EXPECT_TRUE(view[2].has_emergency);
    EXPECT_TRUE(restart_radio(2)[2].has_emergency);
    key_change = restart_count == 0 ? key_change : std::nullopt;
  }
}

TEST_P(ReleasedStateTest, FirstUseBindsTheOrigin) {
  restart_radio(0);
  EXPECT_THAT([&] { restart_radio(0, {"origin.latitude_deg=39.51"}); },
              throws_input_error("the state has origin.latitude_deg=39.5,"));
}

TEST_P(ReleasedStateTest, UpgradeKeepsASymbolicLinkAndIgnoresDamagedPadding) {
  const std::filesystem::path target_path = directory.get_path() / "target.bin";
  std::filesystem::rename(first_path, target_path);
  std::filesystem::create_symlink(target_path, first_path);
  std::fstream(first_path, std::ios::in | std::ios::out).seekp(3000).put('#');
  expect_last_known(restart_radio(0)[2], GetParam().radio_2);
  EXPECT_TRUE(std::filesystem::is_symlink(first_path));
}

/// All releases refuse a header whose first line differs from theirs.
TEST_P(ReleasedStateTest, UpgradeChangesTheVersion) {
  restart_radio(0);
  std::string line;
  std::getline(std::ifstream(first_path), line);
  EXPECT_EQ(line, "ridgeline_state_version=4");
}

TEST_P(ReleasedStateTest, OnlyAStateWithoutItsOriginCausesAWarning) {
  std::ostringstream log;
  auto& sinks = spdlog::default_logger()->sinks();
  sinks.push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(log));
  EXPECT_NO_THROW(restart_radio(0));
  sinks.pop_back();
  EXPECT_EQ(log.str().find("does not list its origin") != std::string::npos,
            GetParam().name == first_release.name);
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedStateTest,
                         testing::Values(first_release, second_release, third_release,
                                         fourth_release, fifth_release, tuned_release,
                                         coded_release, full_fix_release, slotted_release,
                                         log_release));

using ConvertedStateTest = ReleasedStateTest;

/// The radio has used the times before 209 s in nonces.
TEST_P(ConvertedStateTest, KeepsTheReservedTimeAndTheLastSample) {
  const Provisioning provisioning = make_radio_provisioning(0);
  harness::MemoryPlatform platform(1);
  platform.replace_storage(read_storage(open_store(provisioning)));
  const core::Context context(provisioning, core::resolve_settings(provisioning, {}), platform);
  core::TrackStore store(context);
  store.scan_records();
  EXPECT_EQ(store.load_record(0).clock, (core::ClockRecord{199, 209}));
  EXPECT_TRUE(store.load_sample_record().has_value());
}

INSTANTIATE_TEST_SUITE_P(Releases, ConvertedStateTest, testing::Values(slotted_release));

using ReleasedMarkerTest = ReleasedStateTest;

/// The radio has shown a fix of radio 1 from 275 s, which its disk refused.
TEST_P(ReleasedMarkerTest, HidesOnlyTheOutdatedTrackAlsoAfterTheNextRestart) {
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const std::vector<MapEntry> view = restart_radio(0);
    EXPECT_EQ(view[1].status, EntryStatus::unknown);
    expect_last_known(view[2], GetParam().radio_2);
    EXPECT_TRUE(view[2].has_emergency);
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedMarkerTest,
                         testing::Values(Release{"6805f4c-outdated",
                                                 fifth_release.incident_start_unix_s}));

using ParameterBlockTest = ReleasedStateTest;

TEST_P(ParameterBlockTest, DamagedBlockAdoptsNoOtherOrigin) {
  std::fstream(first_path, std::ios::in | std::ios::out).seekp(1100).put('#');
  EXPECT_THAT([&] { restart_radio(0, {"origin.latitude_deg=39.51"}); },
              throws_input_error("the state has origin.latitude_deg=39.5,"));
  expect_last_known(restart_radio(0)[2], GetParam().radio_2);
}

TEST_P(ParameterBlockTest, TornFirstWriteOfTheBlockCountsAsAbsent) {
  const std::string zeros(1000, '\0');
  std::fstream(first_path, std::ios::in | std::ios::out).seekp(1030).put('#') << zeros;
  expect_last_known(restart_radio(0)[2], GetParam().radio_2);
}

INSTANTIATE_TEST_SUITE_P(Releases, ParameterBlockTest, testing::Values(second_release));

using ExpectedFailureUpgradeTest = ReleasedStateTest;

TEST_P(ExpectedFailureUpgradeTest, FirstStartWithAnotherOriginShowsNoStoredPosition) {
  const EntryStatus status = restart_radio(0, {"origin.latitude_deg=39.51"})[2].status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, EntryStatus::unknown), "status");
}

INSTANTIATE_TEST_SUITE_P(Releases, ExpectedFailureUpgradeTest, testing::Values(first_release));

}  // namespace
}  // namespace ridgeline
