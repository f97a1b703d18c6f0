#include "protocol/wire/report_batch.hpp"

#include <bit>

#include "protocol/platform/vector_clones.hpp"

namespace ridgeline::core {
namespace {

RIDGELINE_VECTOR_CLONES
std::uint32_t sum_held_checksums(ParitySeed seed, const ReportBatch& batch) {
  const std::uint64_t held_mask = batch.held_mask;
  std::uint64_t sum = 0;
  for (std::size_t position = 0; position < ReportBatch::capacity; ++position) {
    const ReportHash hash(seed, batch.indexes[position]);
    sum ^= hash.get_checksum(batch.codewords[position]) & -(held_mask >> position & 1U);
  }
  return static_cast<std::uint32_t>(sum);
}

}  // namespace

std::uint32_t ReportBatch::sum_checksums(ParitySeed seed) const {
  return sum_held_checksums(seed, *this);
}

void ReportBatch::toggle_reports(ParitySeed seed, ParityBlock& block) const {
  block.checksum ^= sum_checksums(seed);
  const int word_count = block.count_row_words();
  for (Mask mask = nonzero_mask; mask != 0; mask &= mask - 1) {
    const int position = std::countr_zero(mask);
    block.toggle_bits(ReportHash(seed, indexes[position]), codewords[position], word_count);
  }
}

}  // namespace ridgeline::core
