#include "protocol/wire/parity_block.hpp"

#include <bit>
#include <numeric>

namespace ridgeline::core {
namespace {

/// A coder that only adds up the sizes of values whose `count` is a power of two.
struct BitCounter {
  static constexpr bool is_encoder = true;
  int bit_count = 0;

  void code_uniform(std::uint32_t count, std::uint32_t /*value*/) {
    bit_count += std::countr_zero(count);
  }
};

}  // namespace

ParitySeed make_parity_seed(std::int64_t period, RadioId sender) {
  return mix_bits(mix_bits(static_cast<std::uint64_t>(period)) + sender);
}

void ParityBlock::toggle_report(ParitySeed seed, ReportIndex index, Codeword codeword) {
  const ReportHash hash(seed, index);
  checksum ^= hash.get_checksum(codeword);
  toggle_bits(hash, codeword);
}

bool ParityBlock::operator==(const ParityBlock& other) const {
  for (int layer = 0; layer < layer_count; ++layer) {
    for (int word = 0; word * row_word_bits < row_counts[layer]; ++word) {
      const int unused_count = std::max(0, (word + 1) * row_word_bits - row_counts[layer]);
      if ((rows[layer][word] ^ other.rows[layer][word]) << unused_count != 0) {
        return false;
      }
    }
  }
  return row_counts == other.row_counts && checksum == other.checksum;
}

RowCounts get_row_counts(const std::array<int, layer_count>& deficit_bits) {
  // With `m` more rows than unknown bits, a layer is unsolvable with a probability below 2^-m.
  constexpr std::array<int, layer_count> margin_bits{5, 7, 4, 4, 4};
  constexpr int saturated_deficit_bits = 60'000;
  RowCounts row_counts{};
  for (int layer = 0; layer < layer_count; ++layer) {
    if (deficit_bits[layer] > 0) {
      const int count = std::min(deficit_bits[layer], saturated_deficit_bits) + margin_bits[layer];
      row_counts[layer] = (count + row_count_step - 1) / row_count_step * row_count_step;
    }
  }
  return row_counts;
}

int count_parity_bits(const RowCounts& row_counts) {
  constexpr int checksum_bits = 32;
  // The range coder's integer division loses under 0.006 bits for each of at most 82 chunks.
  constexpr int rounding_bits = 1;
  BitCounter counter;
  RowCounts coded_counts = row_counts;
  code_row_counts(counter, coded_counts);
  return std::accumulate(row_counts.begin(), row_counts.end(), counter.bit_count) + checksum_bits +
         rounding_bits;
}

}  // namespace ridgeline::core
