#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "daemon/file_descriptor.hpp"
#include "protocol/core.hpp"

namespace ridgeline {

/// A radio's storage in its state directory. Reads and writes use a copy in memory; only `sync`
/// touches the disk. `sync` may run on another thread, concurrently with `read` but not `write`.
///
/// `state.bin` holds one header page and then the storage. The header has a format version and a
/// checksum, and names the incident and the radio. A second block in that page lists the
/// parameters that give the stored positions their meaning. The protocol checksums its own records.
class StateStore {
 public:
  static constexpr std::size_t page_bytes = 4096;
  static constexpr std::string_view file_name = "state.bin";

  /// Creates and locks `directory`. A file with a corrupt header is renamed, and the storage starts
  /// empty. Throws `InputError` if another process holds the lock, or if the state belongs to
  /// another format version, incident or radio, or has other `parameters`. A state without that
  /// block, as earlier releases wrote it, or with `legacy_parameters` adopts `parameters`.
  StateStore(const std::filesystem::path& directory, const Provisioning& provisioning,
             std::string_view protocol_name, std::span<const SettingValue> parameters = {},
             std::span<const SettingValue> legacy_parameters = {});

  void read(std::size_t offset, std::span<std::uint8_t> bytes) const;
  void write(std::size_t offset, std::span<const std::uint8_t> bytes);
  /// Makes all earlier writes durable. After an error, the next call writes them again.
  [[nodiscard]] std::error_code sync();

 private:
  void lock_directory(const std::filesystem::path& directory);
  void load_file(const std::string& expected_header);
  /// Returns the text from `file_offset` to the next zero byte of the header page.
  [[nodiscard]] std::string read_text(std::size_t file_offset) const;
  void write_text(std::size_t file_offset, const std::string& text);
  void write_image(std::size_t file_offset, std::span<const std::uint8_t> bytes);
  [[nodiscard]] std::error_code write_pages(std::size_t first_page, std::size_t end_page);

  std::filesystem::path path_;
  FileDescriptor directory_;
  FileDescriptor file_;
  /// Content of the file, as a whole number of pages. It grows with the highest offset written.
  std::vector<std::uint8_t> image_;
  std::bitset<storage_capacity_bytes / page_bytes + 1> dirty_pages_;
  /// The state directory and the parent of each directory that was created for it. Until they are
  /// synced, a power loss can remove the file.
  std::vector<std::filesystem::path> unsynced_directories_;
};

}  // namespace ridgeline
