// Records that were written under the defaults of earlier releases, for rosters of every size.
#include <gmock/gmock.h>

#include <fstream>

#include "baselines/registry.hpp"
#include "daemon/state_store.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

constexpr RadioId subject_count = 5;
constexpr IncidentTimeS confirmed_time_s = 900;
constexpr IncidentTimeS view_time_s = 1000;

/// One line of `stored-records.txt`; see the README of the fixtures.
struct ReleasedStorage {
  std::string name;
  Provisioning provisioning;
  /// The circle in which the release placed each subject at `confirmed_time_s`.
  std::array<Position, subject_count> centers{};
  std::array<std::uint32_t, subject_count> slacks_cm{};
  harness::Bytes image;
};

void PrintTo(const ReleasedStorage& storage, std::ostream* stream) { *stream << storage.name; }

std::vector<ReleasedStorage> read_fixture() {
  std::ifstream file(FIXTURE_DIRECTORY "/stored-records.txt");
  std::vector<ReleasedStorage> storages;
  std::uint32_t radio_count = 0;
  int bitrate_bps = 0;
  for (std::string commit; file >> commit >> radio_count >> bitrate_bps;) {
    ReleasedStorage& storage = storages.emplace_back();
    storage.name = commit + "_" + std::to_string(radio_count) + "_" + std::to_string(bitrate_bps);
    storage.provisioning = harness::make_provisioning(radio_count);
    storage.provisioning.radio.bitrate_bps = bitrate_bps;
    for (RadioId subject = 1; subject < subject_count; ++subject) {
      file >> storage.centers[subject].east_cm >> storage.centers[subject].north_cm >>
          storage.slacks_cm[subject];
    }
    for (RadioId subject = 0; subject < subject_count; ++subject) {
      std::string digits;
      file >> digits;
      for (std::size_t offset = 0; offset < digits.size(); offset += 2) {
        storage.image.push_back(std::stoi(digits.substr(offset, 2), nullptr, 16));
      }
      storage.image.resize(storage.image.size() + core::stored_record_bytes);
    }
  }
  return storages;
}

class StoredRecordsTest : public testing::TestWithParam<ReleasedStorage> {
 protected:
  static void check_view(const core::RadioState& radio) {
    constexpr std::array<core::Cell, subject_count> cells = {
        {{}, {50, -20}, {-300, 41}, {12, 700}, {1000, 5}}};
    std::vector<MapEntry> view(radio.table.get_size());
    radio.view.get_view(0, view);
    for (RadioId subject = 1; subject < subject_count; ++subject) {
      SCOPED_TRACE("subject=" + std::to_string(subject));
      const MapEntry& entry = view[subject];
      EXPECT_EQ(entry.status, EntryStatus::recovered);
      EXPECT_EQ(entry.fix_time_s, subject == 1 ? 900 : 840);
      EXPECT_EQ(entry.fix_position, core::get_cell_center(cells[subject]));
      EXPECT_EQ(entry.age_ms / 1000, view_time_s - confirmed_time_s);
      EXPECT_EQ(entry.has_emergency, subject == 3);
      EXPECT_EQ(entry.motion.is_aboard, subject == 4);
      const std::uint32_t reach_cm =
          ReachModel(GetParam().provisioning.motion).get_reach_cm(entry.motion, entry.age_ms);
      const std::uint32_t released_cm =
          GetParam().slacks_cm[subject] +
          get_distance_cm(entry.estimate, GetParam().centers[subject]);
      EXPECT_GE(entry.radius_cm, reach_cm + released_cm);
      // One slack level is a factor of at most 1.5, and a confirmation has at least the current
      // slack.
      const std::uint32_t current_cm = radio.context.model.get_slack_cm(
          {.fix_time_s = 0,
           .confirmed_time_s = 1,
           .attributes = {.slack_level = static_cast<std::uint8_t>(subject == 4 ? 5 : 0)}});
      EXPECT_LE(entry.radius_cm, reach_cm + released_cm + std::max(released_cm / 2, current_cm));
    }
    EXPECT_TRUE(view[0].has_emergency);
  }

  const Provisioning& provisioning = GetParam().provisioning;
};

TEST_P(StoredRecordsTest, EntriesKeepTheirRadiusThroughTheUpgradeAndLaterRestarts) {
  harness::MemoryPlatform platform(1);
  platform.replace_storage(GetParam().image);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    core::RadioState radio(provisioning, core::resolve_settings(provisioning, {}), platform);
    radio.view.load_storage();
    EXPECT_EQ(radio.view.load_backward_step(),
              (core::BackwardStep{800, 7 * microseconds_per_second}));
    radio.clock.restore_backward_step(radio.view.load_backward_step());
    GnssSample sample;
    sample.unix_time_s = harness::incident_start_unix_s + view_time_s;
    radio.clock.update(sample);
    for (RadioId subject = 0; subject < subject_count; ++subject) {
      radio.view.show_recovered(subject);
      radio.table.mark_changed(subject);
    }
    check_view(radio);
    radio.view.start_commit();
    radio.view.finish_commit(platform.complete_sync());
  }
}

TEST_P(StoredRecordsTest, RecordsOfAnotherKeyAreRefused) {
  harness::MemoryPlatform platform(1);
  platform.replace_storage(GetParam().image);
  Provisioning other = provisioning;
  other.key.front() ^= 1U;
  const core::Context context(other, core::resolve_settings(other, {}), platform);
  EXPECT_EQ(core::TrackStore(context).load(1), core::StoredRecord{});
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredRecordsTest, testing::ValuesIn(read_fixture()));

// Commits fe364f0 and 098c126 both compute the expected hash from their defaults.
TEST(LegacyDefaultsTest, EqualThoseOfTheReleasesForEveryRosterSize) {
  std::uint64_t hash = 0;
  for (const double bitrate_bps : {1200, 5500, 10'000, 20'000, 250'000}) {
    for (std::uint32_t radio_count = 1; radio_count <= 8192; ++radio_count) {
      Provisioning provisioning = harness::make_provisioning(radio_count);
      provisioning.radio.bitrate_bps = bitrate_bps;
      const core::Settings settings = core::resolve_settings(provisioning, {});
      hash = core::hash_parameters(hash,
                                   core::list_track_parameters(settings.legacy_track_parameters));
    }
  }
  EXPECT_EQ(hash, 0x7178'9161'8e14'd821U);
}

TEST(LegacyDefaultsTest, StateDirectoryOpensWithThemButNotWithOtherValues) {
  const Provisioning provisioning = harness::make_provisioning(700);
  const StoredParameters parameters =
      Protocol(default_protocol_name).list_stored_parameters(provisioning);
  const auto upgrade_directory = [&](const core::TrackParameters& track_parameters) {
    const TemporaryDirectory directory;
    std::vector<SettingValue> stored;
    std::ranges::copy(core::list_position_parameters(provisioning), std::back_inserter(stored));
    std::ranges::copy(core::list_track_parameters(track_parameters), std::back_inserter(stored));
    {
      StateStore store(directory.get_path(), provisioning, "ridgeline", stored);
      store.write(0, harness::Bytes{9});
      EXPECT_FALSE(store.sync());
    }
    harness::Bytes bytes(1);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      StateStore(directory.get_path(), provisioning, "ridgeline", parameters.current,
                 parameters.legacy)
          .read(0, bytes);
    }
    return bytes;
  };
  EXPECT_EQ(upgrade_directory({4, 7, 28, 1}), harness::Bytes{9});
  EXPECT_THAT(
      [&] {
        upgrade_directory({9, 7, 28, 1});
      },
      throws_input_error("the state has protocol.cycle_s=9,"));
}

}  // namespace
}  // namespace ridgeline
