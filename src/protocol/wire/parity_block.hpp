#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "protocol/platform/hash.hpp"
#include "protocol/types.hpp"
#include "protocol/wire/codeword.hpp"
#include "protocol/wire/cyclic_product.hpp"
#include "protocol/wire/field_codec.hpp"

/// A random linear erasure code over GF(2) for codewords of variable length. Each layer has its own
/// rows, because a receiver learns the width of a layer only from the layers below it.
/// docs/wire-format.md specifies the block.
namespace ridgeline::core {

/// The parity bits of each layer. On the wire, each is a multiple of `row_count_step`.
using RowCounts = std::array<std::uint16_t, layer_count>;
inline constexpr int max_row_count = 768;
/// Returns the most rows that a sender gives one layer. The reports between two frames grow with
/// the roster, and so does the memory of the decoder.
constexpr int get_row_limit(int radio_count) {
  return std::clamp(radio_count / 2, 256, max_row_count);
}
inline constexpr int row_count_step = 4;

/// Selects a frame's coefficients and checksum function. It is not transmitted.
using ParitySeed = std::uint64_t;
[[nodiscard]] ParitySeed make_parity_seed(std::int64_t period, RadioId sender);

using RowWord = std::uint64_t;
inline constexpr int row_word_bits = 64;
/// Row `r` is bit `r % 64` of word `r / 64`. The bits from the row count on have no meaning.
using LayerRows = std::array<RowWord, max_row_count / row_word_bits>;

/// The pseudo-random values that one frame assigns to one report.
class ReportHash {
 public:
  ReportHash(ParitySeed seed, ReportIndex index)
      : key_(mix_bits(seed + static_cast<std::uint64_t>(index))) {}

  /// Returns word `word` of the coefficient column of codeword bit 0. That of bit `b` is this word
  /// rotated left by `b`.
  [[nodiscard]] RowWord get_coefficients(int word) const {
    return word == 0 ? key_ : mix_bits(key_ + word);
  }
  /// Returns the report's term of the checksum.
  [[nodiscard]] std::uint32_t get_checksum(Codeword codeword) const {
    return static_cast<std::uint32_t>(mix_bits(~key_ ^ codeword) >> 32U);
  }

 private:
  std::uint64_t key_;
};

/// The parity of a set of reports. The sender sets `row_counts` and toggles each report that it
/// names. A receiver toggles those that it holds, which leaves the syndrome of the others.
struct ParityBlock {
  /// Each is at most `max_row_count`.
  RowCounts row_counts{};
  /// Covers the indexes and the codewords of all named reports.
  std::uint32_t checksum = 0;
  std::array<LayerRows, layer_count> rows{};

  /// Adds a report to the rows and the checksum, or removes it again.
  void toggle_report(ParitySeed seed, ReportIndex index, Codeword codeword);
  /// Adds the columns of `bits` to the rows only.
  void toggle_bits(ReportHash hash, Codeword bits) { toggle_bits(hash, bits, count_row_words()); }
  /// The same, for a loop that has called `count_row_words` once.
  void toggle_bits(ReportHash hash, Codeword bits, int word_count) {
    for (int word = 0; word < word_count; ++word) {
      const RowWord coefficients = hash.get_coefficients(word);
      rows[0][word] ^= coefficients & -(bits & 1U);
      toggle_layer<1>(coefficients, bits, word);
      toggle_layer<2>(coefficients, bits, word);
      // Only keyframes have bits in the last two layers.
      if (bits >> get_layer_offset(3) != 0) {
        toggle_layer<3>(coefficients, bits, word);
        toggle_layer<4>(coefficients, bits, word);
      }
    }
  }
  /// Returns the words of the layer with the most rows.
  [[nodiscard]] int count_row_words() const {
    return (std::ranges::max(row_counts) + row_word_bits - 1) / row_word_bits;
  }

  bool operator==(const ParityBlock& other) const;

 private:
  template <int layer>
  void toggle_layer(RowWord coefficients, Codeword bits, int word) {
    // On x86-64, the product is cheaper than this branch.
    if (sizeof(void*) == 4 && word * row_word_bits >= row_counts[layer]) {
      return;
    }
    rows[layer][word] ^= multiply_cyclic(std::rotl(coefficients, get_layer_offset(layer)),
                                         get_layer_bits(bits, layer, get_max_layer_width(layer)));
  }
};

/// Returns the rows for a receiver that lacks `deficit_bits` in each layer. A result above
/// `max_row_count` means that no block can serve it.
[[nodiscard]] RowCounts get_row_counts(const std::array<int, layer_count>& deficit_bits);

/// Returns an upper bound on the size of a coded block. It exceeds the size by at most 1 bit.
[[nodiscard]] int count_parity_bits(const RowCounts& row_counts);

/// Exponential Golomb code of order `order` for a `value` below 1,024.
template <typename Coder>
void code_golomb(Coder& coder, std::uint32_t order, std::uint32_t& value) {
  constexpr std::uint32_t max_bit_count = 10;
  std::uint32_t begin = 0;
  std::uint32_t bit_count = order;
  for (; bit_count < max_bit_count; begin += 1U << bit_count++) {
    std::uint32_t is_larger = value >= begin + (1U << bit_count) ? 1 : 0;
    coder.code_uniform(2, is_larger);
    if (is_larger == 0) {
      break;
    }
  }
  std::uint32_t offset = value - begin;
  coder.code_uniform(1U << bit_count, offset);
  value = begin + offset;
}

/// Codes each count, in units of `row_count_step`, directly or as its difference from a prediction.
template <typename Coder>
void code_row_counts(Coder& coder, RowCounts& row_counts) {
  const auto assign_count = [&](int layer, int step_count) {
    const bool is_valid = step_count >= 0 && step_count <= max_row_count / row_count_step;
    row_counts[layer] = require(coder, is_valid) ? step_count * row_count_step : 0;
  };
  const auto code_count = [&](int layer, std::uint32_t order) {
    std::uint32_t step_count = row_counts[layer] / row_count_step;
    code_golomb(coder, order, step_count);
    assign_count(layer, static_cast<int>(step_count));
  };
  const auto code_difference = [&](int layer, int prediction, std::uint32_t order) {
    const int difference = row_counts[layer] / row_count_step - prediction;
    std::uint32_t zigzag = difference < 0 ? -2 * difference - 1 : 2 * difference;
    code_golomb(coder, order, zigzag);
    const int magnitude = static_cast<int>((zigzag + 1) / 2);
    assign_count(layer, prediction + (zigzag % 2 == 0 ? magnitude : -magnitude));
  };
  code_count(0, 3);
  code_difference(1, row_counts[0] / 3, 2);
  code_count(2, 3);
  // Only keyframes have bits in the last two layers.
  static_assert(layer_count == 5);
  std::uint32_t has_keyframe_rows = row_counts[3] + row_counts[4] > 0 ? 1 : 0;
  coder.code_uniform(2, has_keyframe_rows);
  if (has_keyframe_rows == 0) {
    row_counts[3] = row_counts[4] = 0;
    return;
  }
  code_count(3, 3);
  code_difference(4, row_counts[3] / row_count_step, 0);
}

/// An encoder requires row counts from `get_row_counts`, of at most `max_row_count`. A decoder
/// turns any input into a well-formed block, and rejects the message if a count is out of range.
template <typename Coder>
void code_parity_block(Coder& coder, ParityBlock& block) {
  constexpr int chunk_bits = 16;
  const auto code_word = [&](RowWord word, int bit_count) {
    RowWord result = 0;
    for (int shift = 0; shift < bit_count; shift += chunk_bits) {
      const std::uint32_t count = 1U << std::min(chunk_bits, bit_count - shift);
      auto chunk = static_cast<std::uint32_t>(word >> shift) & (count - 1);
      coder.code_uniform(count, chunk);
      result |= RowWord{chunk} << shift;
    }
    return result;
  };
  code_row_counts(coder, block.row_counts);
  for (int layer = 0; layer < layer_count; ++layer) {
    int row_count = block.row_counts[layer];
    for (RowWord& word : block.rows[layer]) {
      word = code_word(word, std::min(row_count, row_word_bits));
      row_count -= row_word_bits;
    }
  }
  block.checksum = static_cast<std::uint32_t>(code_word(block.checksum, 32));
}

}  // namespace ridgeline::core
