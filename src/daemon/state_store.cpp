#include "daemon/state_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>

#include "daemon/storage_conversion.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view clear_marker_name = "unsynced-clear";
/// A power loss does not tear a write to one sector.
constexpr std::size_t disk_sector_bytes = 512;
constexpr std::size_t max_file_bytes =
    StateStore::page_bytes + LogStore::max_sector_count * Flash::sector_bytes;

void check_range(std::size_t offset, std::size_t byte_count) {
  if (offset > storage_capacity_bytes || byte_count > storage_capacity_bytes - offset) {
    throw std::out_of_range(fmt::format("storage access at offset={} with byte_count={} exceeds {}",
                                        offset, byte_count, storage_capacity_bytes));
  }
}

}  // namespace

StateStore::StateStore(const std::filesystem::path& directory, const Provisioning& provisioning,
                       std::string_view protocol_name, std::span<const SettingValue> parameters,
                       const std::optional<KeyChange>& key_change,
                       std::span<const SettingValue> settings)
    : file_(directory / file_name, max_file_bytes),
      outdated_marker_file_(directory),
      shown_fix_file_(directory, provisioning),
      radio_count_(provisioning.radio_count),
      has_loaded_unsynced_writes_(file_.has_unsynced_writes()) {
  const StateHeader header(provisioning, protocol_name, parameters);
  header_text_ = header.format_text();
  in_place_header_text_ = header.format_text(StateHeader::last_in_place_version);
  if (!file_.get_content().empty()) {
    load_storage(provisioning, protocol_name, parameters, key_change, settings);
  }
}

StateStore::StateStore(const Provisioning& provisioning)
    : shown_fix_file_(provisioning), radio_count_(provisioning.radio_count) {}

void StateStore::load_storage(const Provisioning& provisioning, std::string_view protocol_name,
                              std::span<const SettingValue> parameters,
                              const std::optional<KeyChange>& key_change,
                              std::span<const SettingValue> settings) {
  const std::filesystem::path& path = file_.get_path();
  const StateHeader header(provisioning, protocol_name, parameters);
  const auto page = file_.get_content().first(page_bytes);
  Provisioning file_provisioning = provisioning;
  const bool has_other_key = key_change && !header.has_same_key(page);
  file_provisioning.key = has_other_key ? key_change->previous_key : provisioning.key;
  const StateHeader file_header =
      StateHeader(file_provisioning, protocol_name, parameters).adopt_protocol_fields(page);
  // For a third key, the error states the fingerprint of the current one.
  const std::optional<int> version =
      (file_header.has_same_key(page) ? file_header : header).check_page(path, page);
  if (!version) {
    spdlog::warn("{}: corrupt header; starting with empty storage", path.string());
    file_.discard_content();
    return;
  }
  has_in_place_layout_ = *version <= StateHeader::last_in_place_version;
  if (has_in_place_layout_) {
    const auto bytes = file_.get_content().subspan(page_bytes);
    storage_.assign(bytes.data(), bytes.data() + std::min(bytes.size(), storage_capacity_bytes));
  } else {
    storage_ = log_.emplace(file_, radio_count_, 0, StateLog::Mode::append).read_storage();
  }
  has_loaded_damaged_file_ = log_ && log_->has_found_damage();
  if (has_loaded_damaged_file_) {
    spdlog::warn("{}: ignoring torn or corrupt entries", path.string());
  }
  has_loaded_original_file_ = file_.is_original() && *version >= StateHeader::last_in_place_version;
  file_.set_original(has_loaded_original_file_ && has_current_parameters());
  const bool needs_conversion = has_other_key || !file_header.has_same_parameters(header);
  can_convert_in_place_ =
      (*version > 1 || !needs_conversion) && header_text_.size() < disk_sector_bytes;
  if (needs_conversion) {
    spdlog::info("{}: converting the state of the previous {}", path.string(),
                 has_other_key ? "key" : "protocol settings");
    convert_storage(provisioning, settings, file_provisioning, file_header.get_parameters());
  }
}

void StateStore::convert_storage(const Provisioning& provisioning,
                                 std::span<const SettingValue> settings,
                                 const Provisioning& file_provisioning,
                                 std::span<const SettingValue> file_parameters) {
  if (!storage_.empty()) {
    const std::filesystem::path directory = file_.get_path().parent_path();
    const ShownFixFile shown_fixes(directory, file_provisioning);
    std::vector<std::uint8_t> storage = reencode_storage(
        provisioning, settings, file_provisioning.key, storage_, outdated_marker_file_.get_marker(),
        access((directory / clear_marker_name).c_str(), F_OK) == 0, shown_fixes.get_times_s(),
        file_parameters);
    combined_storage_ = combine_storages(provisioning, settings, storage_, storage);
    storage.resize(std::max(storage.size(), combined_storage_.size()));
    storage_ = std::move(storage);
  }
}

void StateStore::read(std::size_t offset, std::span<std::uint8_t> bytes) const {
  check_range(offset, bytes.size());
  const auto stored = std::span(storage_).subspan(std::min(offset, storage_.size()));
  const auto copy_end =
      std::copy_n(stored.begin(), std::min(stored.size(), bytes.size()), bytes.begin());
  std::fill(copy_end, bytes.end(), 0);
}

void StateStore::write(std::size_t offset, std::span<const std::uint8_t> bytes) {
  check_range(offset, bytes.size());
  storage_.resize(std::max(storage_.size(), offset + bytes.size()));
  std::ranges::copy(bytes, storage_.data() + offset);
  has_write_ = true;
  written_request_count_ = request_count_;
}

void StateStore::remove_clear_marker() const {
  unlink((file_.get_path().parent_path() / clear_marker_name).c_str());
}

void StateStore::update_clear_marker(bool has_sync_failed) const {
  const std::filesystem::path path = file_.get_path().parent_path() / clear_marker_name;
  const bool is_request_synced = synced_request_count_ == request_count_;
  if (const Request request = last_request_;
      request == Request::raise || (request == Request::clear && is_request_synced)) {
    unlink(path.c_str());
  } else if (request == Request::clear && has_sync_failed) {
    const FileDescriptor marker(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  }
}

bool StateStore::has_header(std::string_view text) const {
  const std::span content = file_.get_content();
  return !content.empty() && std::equal(text.begin(), text.end(), content.begin());
}

void StateStore::write_header(std::string_view text, std::size_t byte_count) {
  std::vector<std::uint8_t> bytes(text.begin(), text.end());
  bytes.resize(byte_count);
  file_.write(0, bytes);
}

std::error_code StateStore::replace_file() {
  log_.reset();
  write_header(header_text_, page_bytes);
  const std::error_code error =
      StateLog(file_, radio_count_, storage_.size(), StateLog::Mode::replace)
          .write_storage(storage_);
  has_in_place_layout_ = has_in_place_layout_ && !has_header(header_text_);
  return error;
}

std::error_code StateStore::update_file(std::span<const std::uint8_t> storage) {
  if (has_in_place_layout_) {
    file_.write(page_bytes, storage);
    return file_.sync();
  }
  if (!log_ || !log_->has_capacity(storage.size())) {
    log_.emplace(file_, radio_count_, storage.size(), StateLog::Mode::append);
  }
  const std::error_code error = log_->write_storage(storage);
  if (error) {
    log_.reset();
  }
  return error;
}

std::error_code StateStore::convert_file_in_place() {
  // With the combined storage, the header alone selects the encoding.
  if (const std::error_code error =
          combined_storage_.empty() ? std::error_code() : update_file(combined_storage_)) {
    return error;
  }
  // No other record may become durable under the earlier header.
  write_header(has_in_place_layout_ ? in_place_header_text_ : header_text_, disk_sector_bytes);
  return file_.sync();
}

std::error_code StateStore::write_file() {
  if (has_header(header_text_)) {
    return update_file(storage_);
  }
  std::error_code error = replace_file();
  const bool is_disk_full =
      error.value() == ENOSPC || error.value() == EDQUOT || error.value() == EFBIG;
  if (!is_disk_full || !(has_current_parameters() || can_convert_in_place_)) {
    return error;
  }
  // A file of an earlier version keeps its layout until the disk has room for the log.
  error = has_current_parameters() ? std::error_code() : convert_file_in_place();
  return error ? error : update_file(storage_);
}

std::error_code StateStore::sync() {
  shown_fix_file_.write_times();
  has_last_sync_written_ = false;
  if (file_.get_path().empty()) {
    return file_.get_read_error();
  }
  update_clear_marker(false);
  const std::uint64_t change_count = file_.get_change_count();
  const std::error_code error = file_.get_read_error() ? file_.get_read_error() : write_file();
  has_last_sync_written_ = file_.get_change_count() != change_count;
  if (!error) {
    synced_request_count_ = written_request_count_;
    file_.set_original(file_.is_original() || has_write_ || has_loaded_original_file_);
  }
  update_clear_marker(static_cast<bool>(error));
  if (!file_.get_read_error()) {
    file_.update_marker_time();
  }
  return error;
}

}  // namespace ridgeline
