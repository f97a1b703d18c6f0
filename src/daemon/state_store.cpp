#include "daemon/state_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <stdexcept>

#include "link/datagram.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr int format_version = 1;
constexpr std::string_view checksum_key = "checksum=";
/// A block of its own, so that a torn write that adds it cannot damage the header.
constexpr std::size_t parameters_offset = 1024;

/// Returns the first 64 bits of the HMAC-SHA-256 of `text`, in hexadecimal.
std::string compute_digest(const IncidentKey& key, std::string_view text) {
  const DerivedKey digest = derive_key(key, text);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

/// The checksum uses the zero key, so that a wrong incident key differs from corruption.
std::string append_checksum(std::string_view fields) {
  return fmt::format("{}{}{}\n", fields, checksum_key, compute_digest({}, fields));
}

std::string format_header(const Provisioning& provisioning, std::string_view protocol_name) {
  const std::string key_fingerprint =
      compute_digest(provisioning.key, "ridgeline state fingerprint");
  return append_checksum(
      fmt::format("ridgeline_state_version={}\nkey_fingerprint={}\nincident_start_unix_s={}\n"
                  "radio_id={}\nradio_count={}\nprotocol={}\n",
                  format_version, key_fingerprint, provisioning.incident_start_unix_s,
                  provisioning.radio_id, provisioning.radio_count, protocol_name));
}

std::string format_parameters(std::span<const SettingValue> parameters) {
  std::string text;
  for (const SettingValue& parameter : parameters) {
    text += fmt::format("{}={}\n", parameter.name, parameter.value);
  }
  return append_checksum(text);
}

bool has_valid_checksum(std::string_view header) {
  return header == append_checksum(header.substr(0, header.find(checksum_key)));
}

/// Throws `InputError` with the first line in which the headers differ.
void check_header(const std::filesystem::path& path, const std::string& header,
                  const std::string& expected_header) {
  std::istringstream lines(header);
  std::istringstream expected_lines(expected_header);
  std::string line;
  for (std::string expected_line; std::getline(expected_lines, expected_line);) {
    if (!std::getline(lines, line) || line != expected_line) {
      throw InputError(
          fmt::format("{}: the state has {}, but this radio has {}; use another --state-directory",
                      path.string(), line, expected_line));
    }
  }
}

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

}  // namespace

StateStore::StateStore(const std::filesystem::path& directory, const Provisioning& provisioning,
                       std::string_view protocol_name, std::span<const SettingValue> parameters,
                       std::span<const SettingValue> legacy_parameters)
    : path_(directory / file_name) {
  lock_directory(directory);
  const std::string header = format_header(provisioning, protocol_name);
  load_file(header);
  write_text(0, header);
  const std::string parameter_block = format_parameters(parameters);
  if (const std::string stored_block = read_text(parameters_offset);
      has_valid_checksum(stored_block) && stored_block != format_parameters(legacy_parameters)) {
    check_header(path_, stored_block, parameter_block);
  }
  write_text(parameters_offset, parameter_block);
  // A killed predecessor may have left writes that are readable but not durable yet.
  for (std::size_t page = 0; page < get_page_count(image_.size()); ++page) {
    dirty_pages_.set(page);
  }
  if (const std::error_code error = sync()) {
    spdlog::warn("{}: sync failed: {}", path_.string(), error.message());
  }
}

void StateStore::lock_directory(const std::filesystem::path& directory) {
  std::error_code error;
  unsynced_directories_ = {std::filesystem::absolute(directory, error)};
  while (!error && !std::filesystem::exists(unsynced_directories_.back(), error) &&
         unsynced_directories_.back().has_relative_path()) {
    unsynced_directories_.push_back(unsynced_directories_.back().parent_path());
  }
  std::filesystem::create_directories(directory, error);
  directory_ = FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_.is_open()) {
    throw InputError(fmt::format("{}: cannot open the state directory: {}", directory.string(),
                                 error ? error.message() : get_errno_message()));
  }
  if (flock(directory_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(
        fmt::format("{}: cannot lock the state directory: {}", directory.string(),
                    errno == EWOULDBLOCK ? "another radio process uses it" : get_errno_message()));
  }
}

void StateStore::load_file(const std::string& expected_header) {
  std::error_code error;
  const std::uintmax_t file_bytes = std::filesystem::file_size(path_, error);
  if (error || file_bytes == 0) {
    return;
  }
  std::ifstream file(path_, std::ios::binary);
  if (!file) {
    throw InputError(fmt::format("{}: cannot read: {}", path_.string(), get_errno_message()));
  }
  image_.resize(std::min(get_page_count(file_bytes), dirty_pages_.size()) * page_bytes);
  file.read(reinterpret_cast<char*>(image_.data()), std::ssize(image_));

  const std::string header = read_text(0);
  if (has_valid_checksum(header)) {
    check_header(path_, header, expected_header);
    return;
  }
  const std::string backup_path = path_.string() + ".corrupt";
  spdlog::warn("{}: corrupt header; renaming the file to {} and starting with empty storage",
               path_.string(), backup_path);
  std::filesystem::rename(path_, backup_path);
  image_.clear();
}

std::string StateStore::read_text(std::size_t file_offset) const {
  const auto bytes = std::span(image_).first(page_bytes).subspan(file_offset);
  return {bytes.begin(), std::ranges::find(bytes, 0)};
}

void StateStore::write_text(std::size_t file_offset, const std::string& text) {
  write_image(file_offset, {reinterpret_cast<const std::uint8_t*>(text.c_str()), text.size() + 1});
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
}

void StateStore::write_image(std::size_t file_offset, std::span<const std::uint8_t> bytes) {
  const std::size_t end_page = get_page_count(file_offset + bytes.size());
  image_.resize(std::max(image_.size(), end_page * page_bytes));
  std::copy(bytes.begin(), bytes.end(), image_.data() + file_offset);
  for (std::size_t page = file_offset / page_bytes; page < end_page; ++page) {
    dirty_pages_.set(page);
  }
}

std::error_code StateStore::write_pages(std::size_t first_page, std::size_t end_page) {
  const std::size_t end_offset = end_page * page_bytes;
  for (std::size_t offset = first_page * page_bytes; offset < end_offset;) {
    const ssize_t byte_count = pwrite(file_.get(), image_.data() + offset, end_offset - offset,
                                      static_cast<off_t>(offset));
    if (byte_count < 0) {
      return get_last_error();
    }
    offset += static_cast<std::size_t>(byte_count);
  }
  return {};
}

std::error_code StateStore::sync() {
  if (!file_.is_open()) {
    // Creation is part of the sync, because a full disk can refuse it.
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file_.is_open()) {
      return get_last_error();
    }
  }
  // One system call for each run of adjacent dirty pages.
  for (std::size_t page = 0; page < dirty_pages_.size(); ++page) {
    const std::size_t first_page = page;
    while (page < dirty_pages_.size() && dirty_pages_[page]) {
      ++page;
    }
    if (const std::error_code error = write_pages(first_page, page)) {
      return error;
    }
  }
  // Linux marks pages clean after a failed writeback, so `dirty_pages_` must outlast a failure.
  if (fdatasync(file_.get()) != 0) {
    return get_last_error();
  }
  for (; !unsynced_directories_.empty(); unsynced_directories_.pop_back()) {
    const FileDescriptor directory(
        open(unsynced_directories_.back().c_str(), O_RDONLY | O_CLOEXEC));
    // A parent may be writable but not readable, and then no retry can succeed.
    if (directory.is_open() ? fsync(directory.get()) != 0 : errno != EACCES) {
      return get_last_error();
    }
  }
  dirty_pages_.reset();
  return {};
}

}  // namespace ridgeline
