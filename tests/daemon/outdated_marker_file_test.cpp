#include "daemon/outdated_marker_file.hpp"

#include <fstream>
#include <thread>

#include "daemon/fixtures.hpp"

namespace ridgeline {
namespace {

class OutdatedMarkerFileTest : public testing::Test {
 protected:
  /// Repeats the request as a node does. Returns false after `attempt_count` attempts.
  static bool store_marker(OutdatedMarkerFile& file, OutdatedMarker marker, int attempt_count) {
    for (; attempt_count > 0 && file.get_marker() != marker; --attempt_count) {
      file.store_marker(marker);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return file.get_marker() == marker;
  }

  [[nodiscard]] OutdatedMarker read_marker() const {
    return OutdatedMarkerFile(directory.get_path()).get_marker();
  }

  TemporaryDirectory directory;
};

TEST_F(OutdatedMarkerFileTest, NextProcessReadsOnlyTheLastMarker) {
  EXPECT_EQ(read_marker(), OutdatedMarker{});
  for (const OutdatedMarker marker : {OutdatedMarker{7, 100}, OutdatedMarker{9, 300}}) {
    OutdatedMarkerFile file(directory.get_path());
    ASSERT_TRUE(store_marker(file, marker, 6000));
    EXPECT_EQ(read_marker(), marker);
  }
}

TEST_F(OutdatedMarkerFileTest, SeveralFilesSelectTheRecordsOfAll) {
  for (const char* name : {"outdated-7-100", "outdated-9-300", "outdated-99999999999-1"}) {
    std::ofstream(directory.get_path() / name).flush();
  }
  EXPECT_EQ(read_marker(), (OutdatedMarker{9, 100}));
}

TEST_F(OutdatedMarkerFileTest, NextProcessReadsTheExcludedSubjects) {
  OutdatedMarker marker{7, 100};
  marker.excluded_subjects.set();
  for (const RadioId subject : {0, 6, 447, 2000}) {
    marker.add_tracks(subject, subject == 447 ? 50 : 100);
    OutdatedMarkerFile file(directory.get_path());
    ASSERT_TRUE(store_marker(file, marker, 6000));
    EXPECT_EQ(read_marker(), marker);
    EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 2);
  }
  // Earlier releases rename only this file, and know of no exclusions.
  std::filesystem::rename(directory.get_path() / "outdated-7-50",
                          directory.get_path() / "outdated-9-50");
  EXPECT_EQ(read_marker(), (OutdatedMarker{9, 50}));
}

TEST_F(OutdatedMarkerFileTest, FileThatCannotBeCreatedIsNotReported) {
  OutdatedMarkerFile file(directory.get_path() / "missing");
  EXPECT_FALSE(store_marker(file, {7, 100}, 10));
}

}  // namespace
}  // namespace ridgeline
