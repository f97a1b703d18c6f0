#include "daemon/state_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <tuple>

#include "protocol/platform/hash.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view marker_name = "unsynced";
constexpr mode_t file_mode = 0600;

std::size_t get_page_count(std::size_t byte_count) {
  return (byte_count + StateFile::page_bytes - 1) / StateFile::page_bytes;
}

std::error_code get_last_error() { return {errno, std::generic_category()}; }

/// `result` is that of a system call that returns 0 on success.
std::error_code check_result(int result) {
  return result == 0 ? std::error_code() : get_last_error();
}

/// True if the disk is the cause, and not the path that the user gave.
bool is_disk_error(std::error_code error) {
  constexpr std::array numbers = {EIO,     ENOSPC, EDQUOT, EROFS, EUCLEAN,
                                  EBADMSG, ENXIO,  ENODEV, ESTALE};
  return std::ranges::count(numbers, error.value()) > 0;
}

/// False if the open file has been deleted, moved or replaced.
bool is_file_at_path(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat file_status {};
  struct stat path_status {};
  return fstat(file.get(), &file_status) == 0 && stat(path.c_str(), &path_status) == 0 &&
         file_status.st_dev == path_status.st_dev && file_status.st_ino == path_status.st_ino;
}

bool is_same_time(timespec first, timespec second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

/// Returns zeros after an error.
struct stat get_file_status(const FileDescriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status;
}

/// Unlike `std::filesystem::weakly_canonical`, this also follows a link to a missing file.
std::filesystem::path resolve_links(std::filesystem::path path) {
  constexpr int max_link_count = 40;
  std::error_code error;
  for (int link_count = 0; link_count < max_link_count; ++link_count) {
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    if (error) {
      break;
    }
    path = path.parent_path() / target;
  }
  return path;
}

/// Returns the marker's modification time for the current status of the file at `path`. Copying,
/// changing or moving that file or its directory changes a status change time, and so this value.
timespec compute_marker_time(const std::filesystem::path& path) {
  struct stat status {};
  struct stat directory_status {};
  stat(path.c_str(), &status);
  stat(path.parent_path().c_str(), &directory_status);
  std::uint64_t hash = status.st_ino;
  for (const timespec time : {status.st_ctim, directory_status.st_ctim}) {
    hash = core::mix_bits(core::mix_bits(hash + time.tv_sec) + time.tv_nsec);
  }
  // No new file has a time in the past.
  return {status.st_ctim.tv_sec - 1, static_cast<long>(hash % 1'000'000'000)};
}

bool has_matching_marker(const std::filesystem::path& path) {
  struct stat status {};
  return stat((path.parent_path() / marker_name).c_str(), &status) == 0 &&
         is_same_time(status.st_mtim, compute_marker_time(path));
}

/// Copies `content` from `offset` to `end_offset` into the file, and advances `offset`.
std::error_code write_bytes(const FileDescriptor& file, std::span<const std::uint8_t> content,
                            std::size_t& offset, std::size_t end_offset) {
  while (offset < end_offset) {
    // Linux caches a longer write in larger units, of which a later write marks a whole one dirty.
    const std::size_t page_rest = StateFile::page_bytes - offset % StateFile::page_bytes;
    const ssize_t byte_count =
        pwrite(file.get(), &content[offset], std::min(end_offset - offset, page_rest),
               static_cast<off_t>(offset));
    if (byte_count < 0) {
      return get_last_error();
    }
    offset += static_cast<std::size_t>(byte_count);
  }
  return {};
}

}  // namespace

StateFile::StateFile(std::filesystem::path path, std::size_t max_bytes) : path_(std::move(path)) {
  const std::filesystem::path directory = path_.parent_path();
  std::error_code error = lock_directory();
  if (error == std::errc::operation_would_block) {
    throw InputError(fmt::format(
        "{}: cannot lock the state directory: another radio process uses it", directory.string()));
  }
  if (error && !is_disk_error(error)) {
    throw InputError(fmt::format("{}: cannot open the state directory: {}", directory.string(),
                                 error.message()));
  }
  read_error_ = read_file(max_bytes);
  if (read_error_) {
    const std::string message =
        fmt::format("{}: cannot read: {}", path_.string(), read_error_.message());
    if (!is_disk_error(read_error_)) {
      throw InputError(message);
    }
    spdlog::error("{}; the file is kept, and the radio has no storage until it restarts", message);
    content_.clear();
  }
  synced_bytes_ = content_.size();
  is_original_ = !content_.empty() && has_matching_marker(path_);
  has_unsynced_writes_ = std::filesystem::file_size(directory / marker_name, error) != 0 &&
                         error != std::errc::no_such_file_or_directory;
  for (std::size_t page = 0; has_unsynced_writes_ && page < get_page_count(synced_bytes_); ++page) {
    dirty_pages_.insert(page);
  }
}

StateFile::StateFile() : read_error_(std::make_error_code(std::errc::operation_in_progress)) {}

std::error_code StateFile::lock_directory() {
  const std::filesystem::path directory = path_.parent_path();
  std::error_code error;
  unsynced_directories_.push_back(std::filesystem::absolute(directory, error));
  while (!error && !std::filesystem::exists(unsynced_directories_.back(), error) &&
         unsynced_directories_.back().has_relative_path()) {
    unsynced_directories_.push_back(unsynced_directories_.back().parent_path());
  }
  std::ranges::sort(unsynced_directories_);
  unsynced_directories_.erase(
      std::unique(unsynced_directories_.begin(), unsynced_directories_.end()),
      unsynced_directories_.end());
  std::filesystem::create_directories(directory, error);
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return error ? error : get_last_error();
  }
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return get_last_error();
  }
  directory_ = std::move(descriptor);
  return {};
}

std::error_code StateFile::read_file(std::size_t max_bytes) {
  std::error_code error;
  const std::uintmax_t file_bytes = std::filesystem::file_size(path_, error);
  if (error) {
    return error == std::errc::no_such_file_or_directory ? std::error_code() : error;
  }
  const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return get_last_error();
  }
  file_status_ = get_file_status(file);
  // Readahead would also cache the file in units larger than a page.
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  content_.resize(get_page_count(std::min<std::uintmax_t>(file_bytes, max_bytes)) * page_bytes);
  for (std::span<std::uint8_t> unread(content_); !unread.empty();) {
    const ssize_t byte_count = ::read(file.get(), unread.data(), unread.size());
    if (byte_count <= 0) {
      return check_result(static_cast<int>(byte_count));
    }
    unread = unread.subspan(static_cast<std::size_t>(byte_count));
  }
  return {};
}

std::error_code StateFile::rename_corrupt_file() {
  std::error_code error;
  const std::string target_path = resolve_links(path_);
  std::string backup_path = target_path + ".corrupt";
  for (int index = 2; std::filesystem::exists(backup_path, error); ++index) {
    backup_path = fmt::format("{}.corrupt.{}", target_path, index);
  }
  if (!error) {
    std::filesystem::rename(target_path, backup_path, error);
  }
  if (!error) {
    spdlog::warn("{}: renamed to {}", path_.string(), backup_path);
  }
  is_file_corrupt_ = error && error != std::errc::no_such_file_or_directory;
  return error;
}

void StateFile::discard_content() {
  content_.clear();
  dirty_pages_.clear();
  synced_bytes_ = 0;
  is_original_ = false;
  // `replace_file` repeats a failed attempt, and reports its error.
  std::ignore = rename_corrupt_file();
}

void StateFile::write(std::size_t offset, std::span<const std::uint8_t> bytes) {
  content_.resize(std::max(content_.size(), get_page_count(offset + bytes.size()) * page_bytes));
  while (!bytes.empty()) {
    const std::size_t page = offset / page_bytes;
    const auto source = bytes.first(std::min(bytes.size(), page_bytes - offset % page_bytes));
    if (!std::equal(source.begin(), source.end(), &content_[offset])) {
      const auto previous_bytes = get_content().subspan(page * page_bytes, page_bytes);
      synced_pages_.try_emplace(page, previous_bytes.begin(), previous_bytes.end());
      std::ranges::copy(source, &content_[offset]);
    }
    offset += source.size();
    bytes = bytes.subspan(source.size());
  }
}

std::error_code StateFile::set_unsynced_marker(bool is_set) const {
  // The marker is a size, which needs no free block. It is not synced: after a power loss, all that
  // can be read is durable.
  const FileDescriptor marker(
      open((path_.parent_path() / marker_name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, file_mode));
  return marker.is_open() ? check_result(ftruncate(marker.get(), is_set ? 1 : 0))
                          : get_last_error();
}

bool StateFile::is_file_unchanged() const {
  struct stat status {};
  return stat(path_.c_str(), &status) == 0 && status.st_dev == file_status_.st_dev &&
         status.st_ino == file_status_.st_ino && status.st_size == file_status_.st_size &&
         is_same_time(status.st_mtim, file_status_.st_mtim);
}

void StateFile::update_marker_time() const {
  const timespec time =
      is_original_ && is_file_unchanged() ? compute_marker_time(path_) : timespec{};
  const std::array times = {time, time};
  // After an error the times differ, which only delays what the next process shows.
  utimensat(AT_FDCWD, (path_.parent_path() / marker_name).c_str(), times.data(), 0);
}

std::error_code StateFile::replace_file() {
  std::error_code error;
  bool is_file_expected = file_status_.st_nlink > 0;
  if (!is_file_at_path(directory_, path_.parent_path())) {
    error = lock_directory();
    is_file_expected = false;
  }
  // Such a file is another process's, or was unreachable at the boot.
  if (!error && !is_file_expected && std::filesystem::exists(path_, error)) {
    error = read_error_ = std::make_error_code(std::errc::file_exists);
  }
  if (!error && is_file_corrupt_) {
    error = rename_corrupt_file();
  }
  const std::filesystem::path target_path = resolve_links(path_);
  if (error) {
    return error;
  }
  const std::string new_path = target_path.string() + ".new";
  FileDescriptor file(open(new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, file_mode));
  std::size_t offset = 0;
  error = file.is_open() ? write_bytes(file, content_, offset, content_.size()) : get_last_error();
  error = error ? error : check_result(fdatasync(file.get()));
  error = error ? error : set_unsynced_marker(true);
  error = error ? error : check_result(std::rename(new_path.c_str(), target_path.c_str()));
  if (error) {
    unlink(new_path.c_str());
    return error;
  }
  file_ = std::move(file);
  file_status_ = get_file_status(file_);
  has_unsynced_writes_ = true;
  ++change_count_;
  synced_bytes_ = content_.size();
  synced_pages_.clear();
  dirty_pages_.clear();
  unsynced_directories_.push_back(target_path.parent_path());
  return {};
}

std::error_code StateFile::update_file(std::vector<std::size_t>& written_pages) {
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file_.is_open()) {
      return get_last_error();
    }
    // A copy from a backup may be readable by others. Not all file systems have modes.
    fchmod(file_.get(), file_mode);
  }
  for (const auto& [page, bytes] : synced_pages_) {
    dirty_pages_.insert(page);
  }
  std::error_code error = dirty_pages_.empty() ? std::error_code() : set_unsynced_marker(true);
  for (auto page = dirty_pages_.begin(); !error && page != dirty_pages_.end(); ++page) {
    std::size_t offset = *page * page_bytes;
    error = write_bytes(file_, content_, offset, offset + page_bytes);
    if (offset > *page * page_bytes) {
      written_pages.push_back(*page);
    }
  }
  change_count_ += written_pages.empty() ? 0 : 1;
  file_status_ = get_file_status(file_);
  update_marker_time();
  return error ? error : check_result(fdatasync(file_.get()));
}

std::error_code StateFile::sync_directories() {
  for (; !unsynced_directories_.empty(); unsynced_directories_.pop_back()) {
    const FileDescriptor directory(
        open(unsynced_directories_.back().c_str(), O_RDONLY | O_CLOEXEC));
    // A parent may be writable but not readable, and then no retry can succeed.
    if (directory.is_open() ? fsync(directory.get()) != 0 : errno != EACCES) {
      return get_last_error();
    }
  }
  return {};
}

std::error_code StateFile::undo_writes(std::span<const std::size_t> written_pages) {
  for (const auto& [page, bytes] : synced_pages_) {
    std::ranges::copy(bytes, &content_[page * page_bytes]);
  }
  content_.resize(synced_bytes_);
  dirty_pages_.erase(dirty_pages_.lower_bound(synced_bytes_ / page_bytes), dirty_pages_.end());
  std::error_code error;
  for (const std::size_t page : written_pages) {
    if (std::size_t offset = page * page_bytes; !error) {
      error = offset < synced_bytes_
                  ? write_bytes(file_, content_, offset, offset + page_bytes)
                  : check_result(ftruncate(file_.get(), static_cast<off_t>(synced_bytes_)));
      file_status_ = get_file_status(file_);
    }
  }
  return error;
}

std::error_code StateFile::finish_sync(std::error_code error,
                                       std::span<const std::size_t> written_pages) {
  error = error ? error : sync_directories();
  if (error) {
    has_unsynced_writes_ = undo_writes(written_pages) || has_unsynced_writes_;
  } else {
    has_unsynced_writes_ = false;
    synced_bytes_ = content_.size();
    dirty_pages_.clear();
  }
  synced_pages_.clear();
  if (!has_unsynced_writes_) {
    // A marker that stays set only delays what the next process shows.
    std::ignore = set_unsynced_marker(false);
  }
  update_marker_time();
  return error;
}

std::error_code StateFile::sync() {
  if (read_error_ || !directory_.is_open() || !is_file_unchanged()) {
    return sync_atomically();
  }
  std::vector<std::size_t> written_pages;
  const std::error_code error = update_file(written_pages);
  return finish_sync(error, written_pages);
}

std::error_code StateFile::sync_atomically() {
  if (read_error_) {
    std::ignore = undo_writes({});
    synced_pages_.clear();
    return read_error_;
  }
  return finish_sync(replace_file(), {});
}

}  // namespace ridgeline
