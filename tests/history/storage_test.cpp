#include <SQLiteCpp/SQLiteCpp.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "history/history_fixture.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline::history {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

class StorageTest : public HistoryTest {
 protected:
  [[nodiscard]] fs::path get_kept_path(const std::string& suffix = "") const {
    return storage.directory / ("history-kept-1.sqlite" + suffix);
  }

  void execute_sql(const char* sql) const {
    SQLite::Database(get_path().string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE).exec(sql);
  }

  /// Expects that the next boot keeps the file unchanged under another name, and records anew.
  void expect_kept_file(const std::string& cause) {
    const std::string content = read_binary_file(get_path(), 1);
    restart_post(100);
    record_until(120);
    EXPECT_THAT(notice, HasSubstr(cause));
    EXPECT_THAT(notice, HasSubstr(get_kept_path().string()));
    EXPECT_TRUE(read_binary_file(get_kept_path(), 1) == content);
    EXPECT_THAT(read_events(), ElementsAre("101 recording_started"));
  }

  /// Leaves `byte_count` for the file beside the allowance for its log.
  void set_file_limit(std::int64_t byte_count) { storage.limit_bytes = 12'000'000 + byte_count; }
};

TEST_F(StorageTest, OnlyTheOwnerCanReadTheFiles) {
  record_until(20);
  for (const char* suffix : {"", "-wal", "-shm"}) {
    EXPECT_EQ(fs::status(get_path().string() + suffix).permissions(), fs::perms{0600}) << suffix;
  }
  EXPECT_EQ(fs::status(storage.directory).permissions(), fs::perms::owner_all);
}

TEST_F(StorageTest, ClosedFileNeedsNoLog) {
  record_until(20);
  writer.reset();
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 20)));
  EXPECT_FALSE(fs::exists(get_path().string() + "-wal"));
}

TEST_F(StorageTest, EveryTruncationOfTheLogLeavesAPrefixThatTheNextBootContinues) {
  std::map<std::uintmax_t, int> last_times_by_log_size;
  const std::string log_path = get_path().string() + "-wal";
  for (const int end_s : {100, 200, 590, 620, 700}) {
    record_until(end_s);
    last_times_by_log_size[fs::file_size(log_path)] = end_s;
  }
  const std::string file = read_binary_file(get_path(), 1);
  const std::string log = read_binary_file(log_path, 1);
  for (std::size_t size = last_times_by_log_size.begin()->first; size < log.size() + 3001;
       size += 3001) {
    SCOPED_TRACE(size);
    restart_post(1000);
    fs::remove_all(storage.directory);
    fs::create_directory(storage.directory);
    directory.write_file("history/history.sqlite", file);
    directory.write_file("history/history.sqlite-wal", log.substr(0, size));
    const int last_s = std::prev(last_times_by_log_size.upper_bound(size))->second;
    EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, last_s)));
    confirmed_times_s.assign(3, 0);
    entries.assign(3, {});
    record_until(1020);
    EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, last_s), Pair(1010, 1020)));
    EXPECT_EQ(notice, "");
  }
}

TEST_F(StorageTest, KillsDuringWritesLoseNoConfirmedCommit) {
  set_roster(Roster(100));
  for (int boot_index = 0; boot_index < 12; ++boot_index) {
    const int start_s = boot_index * 100'000;
    restart_post(start_s);
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      // Every third commit closes a period.
      do {
        record_until(time_s + 200);
      } while (time_s < start_s + 50'000 && write(descriptors[1], &time_s, sizeof(time_s)) > 0);
      _exit(0);
    }
    close(descriptors[1]);
    std::int32_t committed_s = 0;
    for (int count = 0; count <= boot_index % 3; ++count) {
      EXPECT_GT(read(descriptors[0], &committed_s, sizeof(committed_s)), 0);
    }
    usleep(boot_index * 400);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    close(descriptors[0]);
    const auto segments = read_segments(99);
    ASSERT_EQ(std::ssize(segments), boot_index + 1);
    EXPECT_THAT(segments.back(), Pair(start_s + 10, testing::Ge(committed_s)));
    EXPECT_EQ(replay_time(committed_s).at(99).entry.estimate.east_cm, committed_s * 100);
  }
  EXPECT_EQ(SQLite::Database(get_path().string()).execAndGet("PRAGMA integrity_check").getString(),
            "ok");
}

TEST_F(StorageTest, RepeatedCommitStoresNothingTwice) {
  record_until(5);
  entries[1].has_emergency = true;
  const std::vector<Batch> batches = build_batches(30);
  writer.emplace(storage, identity).write_batches(batches);
  EXPECT_FALSE(writer.emplace(storage, identity).write_batches(batches).needs_restart);
  record_until(40);
  EXPECT_EQ(replay_time(40).at(1).entry.estimate.east_cm, 4000);
  EXPECT_THAT(read_events(), ElementsAre("1 recording_started", "6 emergency_raised"));
}

TEST_F(StorageTest, FileThatIsNoDatabaseIsKept) {
  fs::create_directory(storage.directory);
  directory.write_file("history/history.sqlite", std::string(5000, 'x'));
  EXPECT_THROW(FileReader{get_path()}, InputError);
  expect_kept_file("damaged");
}

TEST_F(StorageTest, DatabaseOfAnotherProgramIsKept) {
  fs::create_directory(storage.directory);
  execute_sql("CREATE TABLE note(text)");
  expect_kept_file("not a Ridgeline history");
}

TEST_F(StorageTest, FileOfALaterSchemaIsKept) {
  record_until(20);
  writer.reset();
  execute_sql("PRAGMA user_version = 2");
  EXPECT_THAT([this] { FileReader{get_path()}; },
              ThrowsMessage<InputError>(HasSubstr("schema version 2")));
  expect_kept_file("schema version 2");
}

TEST_F(StorageTest, FileOfAnotherIncidentIsKept) {
  record_until(20);
  writer.reset();
  identity.origin.latitude_deg += 1;
  expect_kept_file("another start or origin");
  EXPECT_EQ(FileReader(get_kept_path()).get_periods().size(), 1U);
}

TEST_F(StorageTest, TruncatedFileIsKept) {
  record_until(20);
  writer.reset();
  fs::resize_file(get_path(), 10'000);
  expect_kept_file("damaged");
}

TEST_F(StorageTest, LogWithoutItsFileIsKept) {
  fs::create_directory(storage.directory);
  directory.write_file("history/history.sqlite-wal", "log");
  record_until(20);
  EXPECT_EQ(read_binary_file(get_kept_path("-wal"), 1), "log");
}

TEST_F(StorageTest, DamagedBlockIsAGapAndIsCounted) {
  record_until(1900);
  execute_sql(
      "UPDATE block SET samples = CAST(replace(CAST(samples AS TEXT), x'02', x'04') AS BLOB) "
      "WHERE id = 2 * 8192 + 1");
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(10, 600), Pair(1200, 1900)));
  FileReader reader(get_path());
  EXPECT_THAT(reader.read_samples(reader.get_periods()[1], 1), testing::IsEmpty());
  EXPECT_EQ(reader.get_damaged_block_count(), 1U);
}

TEST_F(StorageTest, RemovedFileRestartsTheRecordingWithoutWrongPositions) {
  entries[1].has_emergency = true;
  record_until(25);
  fs::remove_all(storage.directory);
  EXPECT_TRUE(record_until(35).needs_restart);
  builder.restart_recording();
  EXPECT_FALSE(record_until(50).needs_restart);
  EXPECT_THAT(replay_time(20), testing::IsEmpty());
  EXPECT_EQ(replay_time(30).at(1).entry.status, EntryStatus::unknown);
  EXPECT_EQ(replay_time(50).at(1).entry.estimate.east_cm, 5000);
  EXPECT_TRUE(replay_time(50).at(1).entry.has_emergency);
}

TEST_F(StorageTest, SecondWriterIsRefused) {
  record_until(5);
  EXPECT_THAT([this] { FileWriter(storage, identity).write_batches({}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another radio records")));
}

TEST_F(StorageTest, LimitDeletesTheOldestPositionsAndNoEvent) {
  set_roster(Roster(50));
  record_until(20);
  entries[1].has_emergency = true;
  record_until(6000);
  restart_post(6000);
  ASSERT_GT(fs::file_size(get_path()), 500'000U);
  set_file_limit(400'000);
  for (int end_s = 6300; end_s <= 9000; end_s += 300) {
    EXPECT_EQ(record_until(end_s).position_problem, "");
  }
  writer.reset();
  EXPECT_LE(fs::file_size(get_path()), 400'000U);
  EXPECT_THAT(read_segments(1), ElementsAre(Pair(testing::Gt(3000), 6000), Pair(6010, 9000)));
  EXPECT_TRUE(FileReader(get_path()).get_periods()[0].is_pruned);
  EXPECT_THAT(read_events(), Contains("21 emergency_raised"));
  EXPECT_TRUE(replay_time(3000).at(1).entry.has_emergency);
  EXPECT_EQ(replay_time(3000).at(1).entry.status, EntryStatus::unknown);
}

TEST_F(StorageTest, EventsAtTheLimitStopPositionsFirstAndThenTheRecording) {
  set_file_limit(200'000);
  const auto record_event = [this](bool has_positions) {
    events = {{event_kinds::zone_alert, 1, std::string(4000, 'x')}};
    const Batch batch = builder.build_batch(make_observation(), has_positions);
    return writer->write_batches({&batch, 1}).position_problem;
  };
  record_until(20);
  while (record_event(true).empty()) {
    ASSERT_LT(time_s, 100);
  }
  EXPECT_THAT(record_event(false), HasSubstr("near the limit"));
  EXPECT_THAT(
      [&] {
        while (time_s < 100) {
          record_event(false);
        }
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("have reached the limit")));
  EXPECT_EQ(std::ssize(read_events()), time_s - 20);
}

}  // namespace
}  // namespace ridgeline::history
