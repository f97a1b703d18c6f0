#include "cluster/radio_supervisor.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

TEST(RadioSupervisorTest, CrashWithOldStorageRestoresTheSnapshotsContent) {
  TemporaryDirectory directory;
  std::filesystem::create_directories(directory.get_path() / "state/3");
  const auto state_path = directory.write_file("state/3/state.bin", "old");
  RadioSupervisor supervisor({}, directory.get_path(), {});
  supervisor.save_storage({.fault_index = 1, .radio_ids = {3}});
  directory.write_file("state/3/state.bin", "new");
  supervisor.apply_changes({{3, RadioEvent::storage_lost, 1}});
  EXPECT_EQ(read_last_line(state_path), "old");
}

}  // namespace
}  // namespace ridgeline
