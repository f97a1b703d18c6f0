#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <system_error>
#include <vector>

#include "daemon/state_file.hpp"
#include "protocol/log_store.hpp"

namespace ridgeline {

/// A `LogStore` whose sectors are the pages of a `StateFile` after its header.
class StateLog final : private Flash {
 public:
  enum class Mode : std::uint8_t {
    /// Continues the log that the file has.
    append,
    /// Starts an empty log, and replaces the file atomically. It serves one `write_storage`.
    replace
  };

  /// `file` must outlive the log. It is extended if it has too few sectors for `storage_bytes`.
  StateLog(StateFile& file, std::size_t radio_count, std::size_t storage_bytes, Mode mode);

  [[nodiscard]] bool has_capacity(std::size_t storage_bytes) const {
    return get_sector_count() >= LogStore::get_min_sector_count(radio_count_, storage_bytes);
  }
  [[nodiscard]] bool has_found_damage() const { return store_.has_found_damage(); }
  /// Returns the storage up to the last block that has been written.
  [[nodiscard]] std::vector<std::uint8_t> read_storage() const;
  /// Appends the blocks in which `storage` differs, and syncs. After an error, the log is invalid.
  [[nodiscard]] std::error_code write_storage(std::span<const std::uint8_t> storage);

 private:
  /// Erases the sectors that the log lacks, and returns `file`.
  static StateFile& prepare_file(StateFile& file, std::size_t min_sector_count, Mode mode);

  [[nodiscard]] std::size_t get_sector_count() const override;
  void read(std::size_t address, std::span<std::uint8_t> bytes) const override;
  void program(std::size_t address, std::span<const std::uint8_t> bytes) override;
  bool erase_slice(std::size_t sector) override;
  bool flush() override;

  StateFile& file_;
  std::size_t radio_count_;
  Mode mode_;
  std::error_code flush_error_;
  LogStore store_;
};

}  // namespace ridgeline
