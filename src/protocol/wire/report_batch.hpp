#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/wire/parity_block.hpp"

namespace ridgeline::core {

/// Some of the reports that a parity block covers, in a layout that lets vector instructions hash
/// those that a radio holds.
struct ReportBatch {
  /// Bit `i` stands for the report `i`.
  using Mask = std::uint32_t;
  static constexpr std::size_t capacity = 32;

  /// Takes the reports `first_index + offsets[i]` from `store.find_codeword`.
  template <typename Store>
  void fill_reports(ReportIndex first_index, std::span<const std::uint16_t> offsets,
                    const Store& store) {
    static constexpr Codeword absent_codeword = 0;
    Mask missing = 0;
    Mask nonzero = 0;
    for (std::size_t position = offsets.size(); position-- > 0;) {
      const ReportIndex index = indexes[position] = first_index + offsets[position];
      const Codeword* found = store.find_codeword(index);
      const Codeword codeword = codewords[position] =
          *(found != nullptr ? found : &absent_codeword);
      missing = 2 * missing + (found == nullptr ? 1 : 0);
      nonzero = 2 * nonzero + (codeword != 0 ? 1 : 0);
    }
    missing_mask = missing;
    held_mask = ~missing & static_cast<Mask>((std::uint64_t{1} << offsets.size()) - 1);
    nonzero_mask = nonzero;
  }

  /// Returns the XOR of the held reports' terms of the checksum.
  [[nodiscard]] std::uint32_t sum_checksums(ParitySeed seed) const;
  /// Has the effect of `block.toggle_report` for each held report.
  void toggle_reports(ParitySeed seed, ParityBlock& block) const;

  std::array<ReportIndex, capacity> indexes{};
  std::array<Codeword, capacity> codewords{};
  Mask held_mask = 0;
  Mask missing_mask = 0;
  /// The other held reports are plain confirmations, which add nothing to the rows.
  Mask nonzero_mask = 0;
};

}  // namespace ridgeline::core
