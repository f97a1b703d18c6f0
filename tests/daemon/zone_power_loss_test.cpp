#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "daemon/file_descriptor.hpp"
#include "daemon/fixtures.hpp"
#include "daemon/zone_store.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

/// Keeps what a disk must have after a power loss: each file's content, and each directory's
/// entries, as of its last `fsync`.
class DiskModel {
 public:
  void record_sync(int descriptor) {
    const fs::path path = "/proc/self/fd/" + std::to_string(descriptor);
    // An open file keeps its inode number from being reused.
    open_files_.emplace_back(dup(descriptor));
    if (fs::is_directory(path)) {
      directories_[get_inode(path)] = list_entries(path);
    } else {
      contents_[get_inode(path)] = read_binary_file(path, 1);
    }
  }

  /// Writes `directory` as a power loss leaves it. A file system may store a directory's entries
  /// before their sync, which `keeps_unsynced_entries` selects.
  // NOLINTNEXTLINE(misc-no-recursion)
  void write_image(const fs::path& directory, const fs::path& image, bool keeps_unsynced_entries) {
    fs::create_directory(image);
    for (const auto& [name, inode] :
         keeps_unsynced_entries ? list_entries(directory) : directories_[get_inode(directory)]) {
      if (fs::is_directory(directory / name)) {
        write_image(directory / name, image / name, keeps_unsynced_entries);
      } else {
        std::ofstream(image / name) << contents_[inode];
      }
    }
  }

 private:
  using Entries = std::map<std::string, ino_t>;

  static ino_t get_inode(const fs::path& path) {
    struct stat status {};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_ino;
  }
  static Entries list_entries(const fs::path& directory) {
    Entries entries;
    for (const fs::path& path : fs::directory_iterator(directory)) {
      entries[path.filename()] = get_inode(path);
    }
    return entries;
  }

  std::map<ino_t, Entries> directories_;
  std::map<ino_t, std::string> contents_;
  std::vector<FileDescriptor> open_files_;
};

std::function<void(int)>& get_sync_handler() {
  static std::function<void(int)> handler;
  return handler;
}

}  // namespace

// The linker option --wrap routes these.
int run_real_fsync(int descriptor) asm("__real_fsync");
int run_observed_fsync(int descriptor) asm("__wrap_fsync");

int run_observed_fsync(int descriptor) {
  if (get_sync_handler()) {
    get_sync_handler()(descriptor);
  }
  return run_real_fsync(descriptor);
}

namespace {

constexpr GeodeticPosition origin{39.5, -121.0};
constexpr std::chrono::seconds sync_timeout(60);

class ZonePowerLossTest : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directory(state_directory);
    get_sync_handler() = [this](int descriptor) {
      cut_power();
      disk.record_sync(descriptor);
    };
  }
  void TearDown() override { get_sync_handler() = {}; }

  /// Adds the results of a power loss at this instant to `recovered_names`.
  void cut_power() {
    for (const bool keeps_unsynced_entries : {false, true}) {
      const fs::path image = directory.get_path() / std::to_string(image_count++);
      disk.write_image(state_directory, image, keeps_unsynced_entries);
      const auto restarted =
          std::make_shared<ZoneStore>(image / "zones", origin, std::vector<Zone>());
      EXPECT_TRUE(restarted->sync_zones(sync_timeout));
      const ZoneList list = restarted->list_zones();
      EXPECT_THAT(list.problems, testing::IsEmpty());
      recovered_names.insert(list.zones.empty() ? "" : list.zones.at("fire")->zone.name);
    }
  }

  /// An empty name stands for no zone.
  void expect_atomic_change(const std::string& old_name, const std::string& new_name) {
    if (new_name.empty()) {
      store->remove_zone("fire");
    } else {
      const GeodeticPolygon polygon = unproject_corners({{0, 0}, {90, 0}, {0, 90}}, origin);
      store->set_zone(std::make_shared<ProjectedZone>(
          Zone{"fire", new_name, ZoneKind::danger, {polygon}}, origin));
    }
    ASSERT_TRUE(store->sync_zones(sync_timeout));
    EXPECT_THAT(std::exchange(recovered_names, {}),
                testing::UnorderedElementsAre(old_name, new_name));
    cut_power();
    EXPECT_THAT(std::exchange(recovered_names, {}), testing::ElementsAre(new_name));
  }

  TemporaryDirectory directory;
  fs::path state_directory = directory.get_path() / "state";
  std::shared_ptr<ZoneStore> store =
      std::make_shared<ZoneStore>(state_directory / "zones", origin, std::vector<Zone>());
  DiskModel disk;
  int image_count = 0;
  std::set<std::string> recovered_names;
};

TEST_F(ZonePowerLossTest, LeavesTheOldOrTheNewZoneAndKeepsAConfirmedChange) {
  expect_atomic_change("", "First");
  expect_atomic_change("First", "Second");
  expect_atomic_change("Second", "");
}

}  // namespace
}  // namespace ridgeline
