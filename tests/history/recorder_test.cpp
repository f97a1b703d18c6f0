#include "history/recorder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "history/history_fixture.hpp"

namespace ridgeline::history {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Pair;

class RecorderTest : public HistoryTest {
 protected:
  Recorder& start_recorder(std::size_t max_queue_bytes = 1 << 20,
                           std::chrono::milliseconds stall_timeout = std::chrono::minutes(5)) {
    return recorder_.emplace(
        RecorderOptions{storage, std::chrono::milliseconds(5), stall_timeout, max_queue_bytes},
        boot_id, identity, MotionLimits{});
  }

  void queue_until(Recorder& recorder, std::int32_t end_time_s) {
    while (time_s < end_time_s) {
      recorder.record_view(make_observation());
    }
  }

  static void wait_until(const std::function<bool()>& is_met) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
    while (!is_met()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }

  static void wait_for_problem(const Recorder& recorder, const std::string& text) {
    wait_until([&] { return recorder.get_status().problem.find(text) != std::string::npos; });
  }

  void wait_until_stored() {
    wait_until([this] {
      try {
        return !replay_time(time_s).empty();
      } catch (const std::runtime_error& /*error*/) {
        return false;
      }
    });
  }

 private:
  std::optional<Recorder> recorder_;
};

TEST_F(RecorderTest, ViewsDuringAFailureAreStoredAfterIt) {
  directory.write_file("history", "");
  Recorder& recorder = start_recorder();
  queue_until(recorder, 40);
  wait_for_problem(recorder, "recording has stopped: cannot open");
  fs::remove(storage.directory);
  wait_until_stored();
  wait_until([&] { return recorder.get_status().problem.empty(); });
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 40)));
}

TEST_F(RecorderTest, HangingDiskBlocksNoCallAndAFullQueueDropsPositionsFirst) {
  // Opening a FIFO blocks until it has a reader.
  const fs::path lock_path = storage.directory / "history.lock";
  fs::create_directory(storage.directory);
  ASSERT_EQ(mkfifo(lock_path.c_str(), 0600), 0);
  Recorder& recorder = start_recorder(20'000, std::chrono::milliseconds(10));
  queue_until(recorder, 150);
  entries[1].has_emergency = true;
  queue_until(recorder, 160);
  wait_for_problem(recorder, "does not respond");
  while (recorder.can_record()) {
    ASSERT_LT(time_s, 1000);
    queue_until(recorder, time_s + 1);
  }
  const int descriptor = open(lock_path.c_str(), O_RDONLY | O_NONBLOCK);
  wait_until_stored();
  close(descriptor);
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, testing::Lt(150))));
  EXPECT_THAT(read_events(), ElementsAre("1 recording_started", "151 emergency_raised"));
}

TEST_F(RecorderTest, AlmostFullDiskTakesOnlyEvents) {
  storage.disk_reserve_bytes = std::int64_t{1} << 60;
  Recorder& recorder = start_recorder();
  queue_until(recorder, 1);
  wait_for_problem(recorder, "recording of positions has stopped: the disk");
  entries[1].has_emergency = true;
  queue_until(recorder, 30);
  wait_until_stored();
  EXPECT_THAT(read_segments(1), testing::IsEmpty());
  EXPECT_TRUE(replay_time(30).at(1).entry.has_emergency);
}

}  // namespace
}  // namespace ridgeline::history
