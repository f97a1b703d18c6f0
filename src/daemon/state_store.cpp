#include "daemon/state_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <stdexcept>
#include <tuple>

#include "daemon/state_header.hpp"
#include "daemon/storage_conversion.hpp"
#include "protocol/platform/hash.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view marker_name = "unsynced";
constexpr std::string_view clear_marker_name = "unsynced-clear";
constexpr mode_t file_mode = 0600;
/// A power loss does not tear a write to one sector.
constexpr std::size_t sector_bytes = 512;

void check_range(std::size_t offset, std::size_t byte_count) {
  if (offset > storage_capacity_bytes || byte_count > storage_capacity_bytes - offset) {
    throw std::out_of_range(fmt::format("storage access at offset={} with byte_count={} exceeds {}",
                                        offset, byte_count, storage_capacity_bytes));
  }
}

std::size_t get_page_count(std::size_t byte_count) {
  return (byte_count + StateStore::page_bytes - 1) / StateStore::page_bytes;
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

/// Copies `image` from `offset` to `end_offset` into the file, and advances `offset`.
std::error_code write_bytes(const FileDescriptor& file, std::span<const std::uint8_t> image,
                            std::size_t& offset, std::size_t end_offset) {
  while (offset < end_offset) {
    const ssize_t byte_count =
        pwrite(file.get(), &image[offset], end_offset - offset, static_cast<off_t>(offset));
    if (byte_count < 0) {
      return get_last_error();
    }
    offset += static_cast<std::size_t>(byte_count);
  }
  return {};
}

}  // namespace

StateStore::StateStore(const std::filesystem::path& directory, const Provisioning& provisioning,
                       std::string_view protocol_name, std::span<const SettingValue> parameters,
                       const std::optional<KeyChange>& key_change,
                       std::span<const SettingValue> settings)
    : path_(directory / file_name),
      outdated_marker_file_(directory),
      shown_fix_file_(directory, provisioning) {
  std::error_code error = lock_directory();
  if (error == std::errc::operation_would_block) {
    throw InputError(fmt::format(
        "{}: cannot lock the state directory: another radio process uses it", directory.string()));
  }
  if (error && !is_disk_error(error)) {
    throw InputError(fmt::format("{}: cannot open the state directory: {}", directory.string(),
                                 error.message()));
  }
  read_error_ = read_file();
  if (read_error_) {
    const std::string message =
        fmt::format("{}: cannot read: {}", path_.string(), read_error_.message());
    if (!is_disk_error(read_error_)) {
      throw InputError(message);
    }
    spdlog::error("{}; the file is kept, and the radio has no storage until it restarts", message);
    image_.clear();
  }
  if (!image_.empty()) {
    check_and_convert_image(provisioning, protocol_name, parameters, key_change, settings);
  }
  if (is_file_corrupt_) {
    spdlog::warn("{}: corrupt header; starting with empty storage", path_.string());
    image_.clear();
    // `sync` repeats a failed attempt, and reports its error.
    std::ignore = rename_corrupt_file();
  }
  if (!has_current_file_) {
    std::vector<std::uint8_t> page(page_bytes);
    std::ranges::copy(StateHeader(provisioning, protocol_name, parameters).format_text(),
                      page.begin());
    write_image(0, page);
  }
  synced_image_ = image_;
  has_loaded_unsynced_writes_ = std::filesystem::file_size(directory / marker_name, error) != 0 &&
                                error != std::errc::no_such_file_or_directory;
  has_unsynced_writes_ = has_loaded_unsynced_writes_;
  // Linux marks pages clean after a failed writeback, so only writing them again syncs them.
  for (std::size_t page = 1; has_unsynced_writes_ && page < get_page_count(image_.size()); ++page) {
    dirty_pages_.set(page);
  }
}

StateStore::StateStore(const Provisioning& provisioning)
    : shown_fix_file_(provisioning),
      read_error_(std::make_error_code(std::errc::operation_in_progress)) {}

std::error_code StateStore::lock_directory() {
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

std::error_code StateStore::read_file() {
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
  image_.resize(std::min(get_page_count(file_bytes), dirty_pages_.size()) * page_bytes);
  for (std::span<std::uint8_t> unread(image_); !unread.empty();) {
    const ssize_t byte_count = ::read(file.get(), unread.data(), unread.size());
    if (byte_count <= 0) {
      return check_result(static_cast<int>(byte_count));
    }
    unread = unread.subspan(static_cast<std::size_t>(byte_count));
  }
  return {};
}

std::error_code StateStore::rename_corrupt_file() {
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

void StateStore::check_and_convert_image(const Provisioning& provisioning,
                                         std::string_view protocol_name,
                                         std::span<const SettingValue> parameters,
                                         const std::optional<KeyChange>& key_change,
                                         std::span<const SettingValue> settings) {
  const StateHeader header(provisioning, protocol_name, parameters);
  const auto page = std::span(image_).first(page_bytes);
  Provisioning file_provisioning = provisioning;
  const bool has_other_key = key_change && !header.has_same_key(page);
  file_provisioning.key = has_other_key ? key_change->previous_key : provisioning.key;
  const StateHeader file_header =
      StateHeader(file_provisioning, protocol_name, parameters).adopt_protocol_fields(page);
  // For a third key, the error states the fingerprint of the current one.
  const StateHeader::Version version =
      (file_header.has_same_key(page) ? file_header : header).check_page(path_, page);
  is_file_corrupt_ = version == StateHeader::Version::corrupt;
  const bool needs_conversion = has_other_key || !file_header.has_same_parameters(header);
  has_current_file_ =
      version == StateHeader::Version::current && file_header.format_text() == header.format_text();
  can_upgrade_header_ =
      !has_current_file_ &&
      (needs_conversion ? version == StateHeader::Version::current : !is_file_corrupt_) &&
      header.format_text().size() < sector_bytes;
  has_loaded_original_file_ =
      version == StateHeader::Version::current && has_matching_marker(path_);
  if (needs_conversion && !is_file_corrupt_) {
    spdlog::info("{}: converting the state of the previous {}", path_.string(),
                 has_other_key ? "key" : "protocol settings");
    convert_storage(provisioning, settings, file_provisioning, file_header.get_parameters());
  }
}

void StateStore::convert_storage(const Provisioning& provisioning,
                                 std::span<const SettingValue> settings,
                                 const Provisioning& file_provisioning,
                                 std::span<const SettingValue> file_parameters) {
  if (image_.size() > page_bytes) {
    const ShownFixFile shown_fixes(path_.parent_path(), file_provisioning);
    const std::vector<std::uint8_t> storage =
        reencode_storage(provisioning, settings, file_provisioning.key,
                         std::span(image_).subspan(page_bytes), outdated_marker_file_.get_marker(),
                         access((path_.parent_path() / clear_marker_name).c_str(), F_OK) == 0,
                         shown_fixes.get_times_s(), file_parameters);
    combined_storage_ =
        combine_storages(provisioning, settings, std::span(image_).subspan(page_bytes), storage);
    combined_storage_.resize(get_page_count(combined_storage_.size()) * page_bytes);
    write_image(page_bytes, std::vector<std::uint8_t>(combined_storage_.size()));
    write_image(page_bytes, storage);
  }
}

void StateStore::read(std::size_t offset, std::span<std::uint8_t> bytes) const {
  check_range(offset, bytes.size());
  const auto stored = std::span(image_).subspan(std::min(page_bytes + offset, image_.size()));
  const auto copy_end =
      std::copy_n(stored.begin(), std::min(stored.size(), bytes.size()), bytes.begin());
  std::fill(copy_end, bytes.end(), 0);
}

void StateStore::write(std::size_t offset, std::span<const std::uint8_t> bytes) {
  check_range(offset, bytes.size());
  write_image(page_bytes + offset, bytes);
  has_write_ = true;
  written_request_count_ = request_count_;
}

void StateStore::write_image(std::size_t file_offset, std::span<const std::uint8_t> bytes) {
  const std::size_t end_page = get_page_count(file_offset + bytes.size());
  image_.resize(std::max(image_.size(), end_page * page_bytes));
  std::copy(bytes.begin(), bytes.end(), image_.data() + file_offset);
  for (std::size_t page = file_offset / page_bytes; page < end_page; ++page) {
    dirty_pages_.set(page);
  }
}

std::error_code StateStore::set_unsynced_marker(bool is_set) const {
  // The marker is a size, which needs no free block. It is not synced: after a power loss, all that
  // can be read is durable.
  const FileDescriptor marker(
      open((path_.parent_path() / marker_name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, file_mode));
  return marker.is_open() ? check_result(ftruncate(marker.get(), is_set ? 1 : 0))
                          : get_last_error();
}

void StateStore::remove_clear_marker() const {
  unlink((path_.parent_path() / clear_marker_name).c_str());
}

void StateStore::update_clear_marker(bool has_sync_failed) const {
  const std::filesystem::path path = path_.parent_path() / clear_marker_name;
  const bool is_request_synced = synced_request_count_ == request_count_;
  if (const Request request = last_request_;
      request == Request::raise || (request == Request::clear && is_request_synced)) {
    unlink(path.c_str());
  } else if (request == Request::clear && has_sync_failed) {
    const FileDescriptor marker(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, file_mode));
  }
}

bool StateStore::is_file_unchanged() const {
  const struct stat status = get_file_status(file_);
  return is_file_at_path(file_, path_) && status.st_size == file_status_.st_size &&
         is_same_time(status.st_mtim, file_status_.st_mtim);
}

void StateStore::update_marker_time() const {
  const bool is_original = (has_loaded_original_file_ || has_synced_write_) && is_file_unchanged();
  const timespec time = is_original ? compute_marker_time(path_) : timespec{};
  const std::array times = {time, time};
  // After an error the times differ, which only delays what the next process shows.
  utimensat(AT_FDCWD, (path_.parent_path() / marker_name).c_str(), times.data(), 0);
}

std::error_code StateStore::replace_file() {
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
  error = file.is_open() ? write_bytes(file, image_, offset, image_.size()) : get_last_error();
  error = error ? error : check_result(fdatasync(file.get()));
  error = error ? error : set_unsynced_marker(true);
  error = error ? error : check_result(std::rename(new_path.c_str(), target_path.c_str()));
  if (error) {
    unlink(new_path.c_str());
    return error;
  }
  file_ = std::move(file);
  file_status_ = get_file_status(file_);
  has_current_file_ = has_unsynced_writes_ = has_last_sync_written_ = true;
  unsynced_directories_.push_back(target_path.parent_path());
  return {};
}

std::error_code StateStore::write_combined_storage() {
  std::vector<std::uint8_t> image(page_bytes);
  image.insert(image.end(), combined_storage_.begin(), combined_storage_.end());
  for (std::size_t page = 1; page < get_page_count(image.size()); ++page) {
    std::size_t offset = page * page_bytes;
    // A page of zeros is the same in both encodings, and may have no block.
    if (std::ranges::max(std::span(image).subspan(offset, page_bytes)) == 0) {
      dirty_pages_.reset(page);
    } else if (const std::error_code error =
                   write_bytes(file_, image, offset, offset + page_bytes)) {
      return error;
    }
  }
  return combined_storage_.empty() ? std::error_code() : check_result(fdatasync(file_.get()));
}

bool StateStore::upgrade_header() {
  file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (is_file_unchanged()) {
    std::size_t offset = 0;
    // No record of the current version may become durable under the earlier header.
    has_current_file_ = !write_combined_storage() &&
                        !write_bytes(file_, image_, offset, sector_bytes) &&
                        fdatasync(file_.get()) == 0;
    file_status_ = get_file_status(file_);
  }
  if (has_current_file_) {
    fchmod(file_.get(), file_mode);
  } else {
    file_ = FileDescriptor();
  }
  return has_current_file_;
}

std::error_code StateStore::update_file(std::vector<ByteRange>& written_ranges) {
  std::error_code error = dirty_pages_.any() ? set_unsynced_marker(true) : std::error_code();
  // One system call for each run of adjacent dirty pages.
  for (std::size_t page = 0; !error && page < dirty_pages_.size(); ++page) {
    const std::size_t first_offset = page * page_bytes;
    while (page < dirty_pages_.size() && dirty_pages_[page]) {
      ++page;
    }
    std::size_t offset = first_offset;
    error = write_bytes(file_, image_, offset, page * page_bytes);
    if (offset > first_offset) {
      written_ranges.push_back({first_offset, offset - first_offset});
    }
  }
  file_status_ = get_file_status(file_);
  update_marker_time();
  return error ? error : check_result(fdatasync(file_.get()));
}

std::error_code StateStore::sync_directories() {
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

std::error_code StateStore::undo_writes(std::span<const ByteRange> written_ranges) {
  synced_image_.resize(image_.size());
  std::error_code error;
  for (ByteRange range : written_ranges) {
    error = error
                ? error
                : write_bytes(file_, synced_image_, range.offset, range.offset + range.byte_count);
    file_status_ = get_file_status(file_);
  }
  return error;
}

std::error_code StateStore::sync() {
  has_last_sync_written_ = false;
  shown_fix_file_.write_times();
  if (read_error_) {
    if (!path_.empty()) {
      update_clear_marker(true);
    }
    return read_error_;
  }
  if (has_current_file_ && !file_.is_open() && directory_.is_open()) {
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    if (!file_.is_open() && errno != ENOENT) {
      return get_last_error();
    }
    // A copy from a backup may be readable by others. Not all file systems have modes.
    fchmod(file_.get(), file_mode);
  }
  update_clear_marker(false);
  std::vector<ByteRange> written_ranges;
  std::error_code error = is_file_unchanged() ? update_file(written_ranges) : replace_file();
  const bool is_disk_full = error.value() == ENOSPC || error.value() == EDQUOT;
  if (is_disk_full && !has_current_file_ && can_upgrade_header_ && upgrade_header()) {
    error = update_file(written_ranges);
  }
  has_last_sync_written_ = has_last_sync_written_ || !written_ranges.empty();
  error = error ? error : sync_directories();
  if (error) {
    update_clear_marker(true);
    has_unsynced_writes_ = undo_writes(written_ranges) || has_unsynced_writes_;
  } else {
    has_unsynced_writes_ = false;
    has_synced_write_ = has_write_;
    synced_request_count_ = written_request_count_;
    update_clear_marker(false);
    synced_image_ = image_;
    dirty_pages_.reset();
  }
  if (!has_unsynced_writes_) {
    // A marker that stays set only delays what the next process shows.
    std::ignore = set_unsynced_marker(false);
  }
  update_marker_time();
  return error;
}

}  // namespace ridgeline
