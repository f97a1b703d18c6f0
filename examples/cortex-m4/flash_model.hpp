#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "protocol/log_store.hpp"

namespace example {

/// NOR flash in memory, with the times of an nRF52840, whose CPU stalls during each operation.
class FlashModel : public ridgeline::Flash {
 public:
  static constexpr std::int64_t word_program_us = 41;
  static constexpr std::int64_t sector_erase_us = 85'000;
  static constexpr std::int64_t default_erase_slice_us = 2000;

  /// An erase takes slices of `erase_slice_us` until their sum reaches `sector_erase_us`.
  explicit FlashModel(std::size_t sector_count,
                      std::int64_t erase_slice_us = default_erase_slice_us)
      : content(sector_count * sector_bytes, erased_byte),
        erase_counts(sector_count),
        erase_slice_us_(erase_slice_us) {}

  [[nodiscard]] std::size_t get_sector_count() const override { return erase_counts.size(); }
  void read(std::size_t address, std::span<std::uint8_t> bytes) const override {
    std::memcpy(bytes.data(), &content[address], bytes.size());
  }
  void program(std::size_t address, std::span<const std::uint8_t> bytes) override {
    for (const std::uint8_t byte : bytes) {
      content[address++] &= byte;
    }
    programmed_byte_count += bytes.size();
    stall_us += static_cast<std::int64_t>(bytes.size() / 4) * word_program_us;
  }
  bool erase_slice(std::size_t sector) override {
    stall_us += erase_slice_us_;
    erase_progress_us_ += erase_slice_us_;
    if (erase_progress_us_ < sector_erase_us) {
      return false;
    }
    erase_progress_us_ = 0;
    ++erase_counts[sector];
    std::fill_n(&content[sector * sector_bytes], sector_bytes, erased_byte);
    return true;
  }

  /// Returns a bound on the time by which `step` increases `stall_us`.
  [[nodiscard]] std::int64_t get_max_stall_us(ridgeline::LogStore::Step step) const {
    constexpr std::int64_t entry_word_count = 14;
    using Step = ridgeline::LogStore::Step;
    return step == Step::erase     ? erase_slice_us_
           : step == Step::program ? entry_word_count * word_program_us
                                   : 0;
  }
  /// Call after a power loss.
  void abort_erase() { erase_progress_us_ = 0; }

  std::vector<std::uint8_t> content;
  /// Indexed by sector.
  std::vector<std::uint32_t> erase_counts;
  std::uint64_t programmed_byte_count = 0;
  /// The total time of all operations.
  std::int64_t stall_us = 0;

 private:
  std::int64_t erase_slice_us_;
  std::int64_t erase_progress_us_ = 0;
};

}  // namespace example
