#include "history/file_writer.hpp"

#include <fmt/format.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>

#include "history/schema.hpp"
#include "history/table_updates.hpp"

namespace ridgeline::history {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t page_bytes = 4096;
/// The log up to a checkpoint, and the transaction that closes a period of 8,192 radios.
constexpr std::int64_t log_allowance_bytes = 12 * bytes_per_megabyte;
constexpr mode_t file_mode = 0600;

[[noreturn]] void throw_errno(const char* action, const fs::path& path) {
  throw std::runtime_error(fmt::format("cannot {} {}: {}", action, path.string(), strerror(errno)));
}

bool has_moved(const SQLite::Database& database) {
  int result = 0;
  sqlite3_file_control(database.getHandle(), "main", SQLITE_FCNTL_HAS_MOVED, &result);
  return result != 0;
}

void check_identity(const Identity& stored, const Identity& expected) {
  if (stored.start_unix_s != expected.start_unix_s ||
      stored.origin.latitude_deg != expected.origin.latitude_deg ||
      stored.origin.longitude_deg != expected.origin.longitude_deg) {
    throw ForeignFile("it is from an incident with another start or origin");
  }
  if (stored.observer != expected.observer) {
    throw ForeignFile(fmt::format("it is from radio {}", stored.observer));
  }
}

}  // namespace

FileWriter::FileWriter(StorageOptions options, const Identity& identity,
                       NoticeHandler handle_notice)
    : options_(std::move(options)),
      path_(options_.directory / file_name),
      identity_(identity),
      handle_notice_(std::move(handle_notice)) {}

FileWriter::~FileWriter() {
  // The file is then complete by itself, and readable on a read-only disk.
  if (database_ && !has_moved(*database_)) {
    database_->setBusyTimeout(0);
    database_->tryExec("PRAGMA journal_mode = DELETE");
  }
}

FileWriter::Status FileWriter::write_batches(std::span<const Batch> batches) {
  try {
    if (!database_ || has_moved(*database_)) {
      open_file();
    }
    return commit_batches(batches);
  } catch (const ForeignFile& error) {
    rename_file(error.what());
  } catch (const SQLite::Exception& error) {
    if (!is_corruption(error)) {
      abandon_file();
      throw std::runtime_error(fmt::format("cannot write {}: {}", path_.string(), error.what()));
    }
    rename_file(fmt::format("it is damaged ({})", error.what()));
  }
  open_file();
  return commit_batches(batches);
}

void FileWriter::lock_directory() {
  if (mkdir(options_.directory.c_str(), 0700) != 0 && errno != EEXIST) {
    throw_errno("create", options_.directory);
  }
  // SQLite's own locks would let two radios alternate.
  const fs::path lock_path = options_.directory / "history.lock";
  lock_file_.reset(std::fopen(lock_path.c_str(), "ae"));
  if (!lock_file_) {
    throw_errno("open", lock_path);
  }
  if (flock(fileno(lock_file_.get()), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("another radio records to {}", path_.string()));
  }
}

void FileWriter::open_file() {
  abandon_file();
  lock_directory();
  // SQLite would delete the log of a missing or empty file, though it can hold the only copy of
  // the last minutes.
  if (const fs::path log_path = path_.string() + "-wal";
      fs::exists(log_path) && (!fs::exists(path_) || fs::is_empty(path_))) {
    rename_file("only its write-ahead log was left");
  }
  // SQLite gives the log the mode of the file. Closing a descriptor would release its locks.
  if (mknod(path_.c_str(), S_IFREG | file_mode, 0) != 0 && errno != EEXIST) {
    throw_errno("create", path_);
  }
  database_ =
      std::make_unique<SQLite::Database>(path_.string(), SQLite::OPEN_READWRITE, busy_timeout_ms);
  const bool is_new = is_empty(*database_);
  if (!is_new) {
    check_identity(read_identity(*database_), identity_);
  }
  chmod(path_.c_str(), file_mode);
  database_->exec(
      fmt::format("PRAGMA page_size = {}; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = "
                  "WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = {}",
                  page_bytes, log_allowance_bytes / 2));
  if (is_new) {
    create_schema(*database_, identity_);
  }
}

void FileWriter::abandon_file() {
  if (database_) {
    sqlite3_db_config(database_->getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  }
  database_.reset();
}

void FileWriter::rename_file(const std::string& cause) {
  abandon_file();
  std::string new_path;
  for (int number = 1; new_path.empty() || fs::exists(new_path) || fs::exists(new_path + "-wal");
       ++number) {
    new_path = options_.directory / fmt::format("history-kept-{}.sqlite", number);
  }
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    if (std::rename((path_.string() + suffix).c_str(), (new_path + suffix).c_str()) != 0 &&
        errno != ENOENT) {
      throw_errno("rename", path_.string() + suffix);
    }
  }
  if (handle_notice_) {
    handle_notice_(fmt::format("a new file was started. The earlier one is kept as {}, because {}",
                               new_path, cause));
  }
}

FileWriter::Status FileWriter::commit_batches(std::span<const Batch> batches) {
  prune_positions();
  if (get_used_bytes() > get_file_limit_bytes() && is_full_of_events_ &&
      query_integer(*database_, "SELECT count(*) FROM fragment") == 0) {
    throw std::runtime_error(fmt::format("the events in {} have reached the limit of {} MB",
                                         path_.string(),
                                         options_.limit_bytes / bytes_per_megabyte));
  }
  SQLite::Transaction transaction(*database_);
  const bool is_complete = append_batches(*database_, batches);
  transaction.commit();
  prune_positions();
  return {update_position_problem(), !is_complete};
}

std::int64_t FileWriter::get_used_bytes() const {
  return page_bytes * (query_integer(*database_, "PRAGMA page_count") -
                       query_integer(*database_, "PRAGMA freelist_count"));
}

std::int64_t FileWriter::get_file_limit_bytes() const {
  return options_.limit_bytes - log_allowance_bytes;
}

void FileWriter::prune_positions() {
  while (get_used_bytes() > get_file_limit_bytes() && delete_oldest_positions(*database_)) {
  }
  // After the limit has been lowered. Each step is small, so that the log stays so.
  while (query_integer(*database_, "PRAGMA page_count") * page_bytes > get_file_limit_bytes() &&
         query_integer(*database_, "PRAGMA freelist_count") > 0 &&
         query_integer(*database_, "PRAGMA auto_vacuum") != 0) {
    database_->exec("PRAGMA incremental_vacuum(256)");
  }
}

std::string FileWriter::update_position_problem() {
  // Both conditions have hysteresis, since each change begins a period.
  const auto available_bytes = static_cast<std::int64_t>(fs::space(options_.directory).available);
  is_disk_low_ = available_bytes < options_.disk_reserve_bytes * (is_disk_low_ ? 2 : 1);
  is_full_of_events_ =
      get_used_bytes() > get_file_limit_bytes() * 9 / 10 &&
      (is_full_of_events_ || query_integer(*database_, "SELECT EXISTS(SELECT 1 FROM block)") == 0);
  if (is_disk_low_) {
    return fmt::format("the disk of {} is almost full", path_.string());
  }
  return is_full_of_events_ ? fmt::format("the events in {} are near the limit of {} MB",
                                          path_.string(), options_.limit_bytes / bytes_per_megabyte)
                            : "";
}

}  // namespace ridgeline::history
