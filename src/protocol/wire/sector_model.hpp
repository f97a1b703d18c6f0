#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/wire/adaptive_bit.hpp"
#include "protocol/wire/sector_table.hpp"

namespace ridgeline::core::gossip {

/// Predicts whether a report is held from the newer ones of its sector, of the two adjacent
/// sectors, and of all sectors. It is a logistic regression in integers, whose terms are in
/// quarters of a bit; journal/sector-table.md has the fit.
class SectorModel {
 public:
  explicit SectorModel(std::size_t sender_sector) {
    histories_.fill(1);
    histories_[sender_sector] = 0;
  }

  template <typename Coder>
  void code_bit(Coder& coder, std::size_t sector, bool& is_held) {
    std::uint8_t& history = histories_[sector];
    std::int8_t& run = runs_[sector];
    const int logit = history_terms[history] + run / 2 +
                      adjacent_terms[histories_[(sector + 1) % sector_count]] +
                      adjacent_terms[histories_[(sector + sector_count - 1) % sector_count]] +
                      share_terms[held_share_ / 32];
    coder.code_fraction(get_zero_weight(logit), AdaptiveBit::total_weight, is_held);
    const unsigned shifted = 2 * std::max<unsigned>(history, 1) + (is_held ? 1 : 0);
    history = static_cast<std::uint8_t>(shifted < 16 ? shifted : 8 + shifted % 8);
    run = static_cast<std::int8_t>(is_held ? std::clamp(run + 1, 1, max_run)
                                           : std::clamp(run - 1, -max_run, -1));
    held_share_ = (7 * held_share_ + (is_held ? 255 : 0)) / 8;
  }

 private:
  /// Both are indexed by a history.
  static constexpr std::array<std::int8_t, 16> history_terms = {22,  -9, -10, 7, -11, 3, 3,  11,
                                                                -12, -1, -4,  4, -8,  3, -2, 9};
  static constexpr std::array<std::int8_t, 16> adjacent_terms = {6,  -1, -1, 8, -1, 8, -1, 8,
                                                                 -1, 8,  -1, 8, -1, 8, -1, 8};
  static constexpr std::array<std::int8_t, 8> share_terms = {-4, -3, -1, 0, 1, 3, 5, 7};
  static constexpr int max_run = 20;
  static constexpr int max_logit = 40;

  static std::uint32_t get_zero_weight(int logit) {
    static constexpr auto weights = [] {
      // 2^(i / 4), in units of 1/64.
      constexpr std::array<std::uint32_t, 4> roots = {64, 76, 91, 108};
      std::array<std::uint16_t, 2 * max_logit + 1> result{};
      for (std::size_t step = 0; step <= max_logit; ++step) {
        const std::uint32_t weight =
            AdaptiveBit::total_weight * 64 / (64 + (roots[step % 4] << (step / 4)));
        result[max_logit + step] = static_cast<std::uint16_t>(weight);
        result[max_logit - step] = static_cast<std::uint16_t>(AdaptiveBit::total_weight - weight);
      }
      return result;
    }();
    return weights[static_cast<std::size_t>(std::clamp(logit + max_logit, 0, 2 * max_logit))];
  }

  /// A 1, followed by up to three of the sector's last bits. The sender's sector starts at 0.
  std::array<std::uint8_t, sector_count> histories_{};
  /// The number of equal bits at the end of each sector, negative for zeros.
  std::array<std::int8_t, sector_count> runs_{};
  /// A running mean of the bits, of at most 255.
  unsigned held_share_ = 76;
};

}  // namespace ridgeline::core::gossip
