#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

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
    load_reports(first_index, offsets, [&](std::uint16_t offset) {
      const Codeword* found = store.find_codeword(first_index + offset);
      return std::pair(found != nullptr ? *found : 0, found != nullptr);
    });
  }
  /// The same from `load_report(offset)`, which returns the codeword or 0, and whether it is held.
  template <typename LoadReport>
  void load_reports(ReportIndex first_index, std::span<const std::uint16_t> offsets,
                    LoadReport load_report) {
    Mask held = 0;
    Mask nonzero = 0;
    for (std::size_t position = offsets.size(); position-- > 0;) {
      const auto [codeword, is_held] = load_report(offsets[position]);
      indexes[position] = first_index + offsets[position];
      codewords[position] = codeword;
      held = 2 * held + (is_held ? 1 : 0);
      nonzero = 2 * nonzero + (codeword != 0 ? 1 : 0);
    }
    held_mask = held;
    missing_mask = ~held & static_cast<Mask>((std::uint64_t{1} << offsets.size()) - 1);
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
