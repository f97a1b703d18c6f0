#include "protocol/wire/parity_block.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

#include "protocol/dissemination/parity_fixture.hpp"

namespace ridgeline::core::parity_fixture {
namespace {

using Bytes = std::vector<std::uint8_t>;

ParityBlock make_random_block(std::mt19937_64& random) {
  const std::uint64_t limit = 1 + random() % (max_row_count / row_count_step + 1);
  RowCounts row_counts{};
  for (std::uint16_t& row_count : row_counts) {
    row_count = random() % 4 == 0 ? 0 : random() % limit * row_count_step;
  }
  return make_frame(random(), make_reports(random, 40), row_counts).block;
}

Bytes encode_blocks(std::vector<ParityBlock> blocks) {
  Bytes bytes(sizeof(ParityBlock) * blocks.size());
  RangeEncoder encoder(bytes);
  for (ParityBlock& block : blocks) {
    code_parity_block(encoder, block);
  }
  bytes.resize(encoder.finish());
  return bytes;
}

TEST(CyclicProduct, EqualsTheFirmwaresSumOfRotations) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const std::uint64_t value = random();
    const auto factor = static_cast<std::uint32_t>(random()) >> trial % 32;
    ASSERT_EQ(sum_rotations_of_halves(value, factor), sum_rotations(value, factor));
    ASSERT_EQ(multiply_cyclic(value, factor), sum_rotations(value, factor)) << "trial=" << trial;
  }
}

TEST(ParityBlock, SurvivesRoundTrip) {
  std::mt19937_64 random(1);
  ParityBlock decoded;
  for (int trial = 0; trial < 2000; ++trial) {
    const ParityBlock block = make_random_block(random);
    const Bytes bytes = encode_blocks({block});
    RangeDecoder decoder(bytes);
    code_parity_block(decoder, decoded);
    ASSERT_TRUE(decoder.is_valid());
    ASSERT_EQ(decoded, block) << "trial=" << trial;
  }
}

// With 16 copies in one message, the rounding to bytes is half a bit for each.
TEST(ParityBlock, BitCountExceedsCodedSizeByAtMostOneBit) {
  constexpr int copy_count = 16;
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 200; ++trial) {
    const ParityBlock block = make_random_block(random);
    const int bit_count = count_parity_bits(block.row_counts);
    const auto size = static_cast<int>(encode_blocks(std::vector(copy_count, block)).size());
    ASSERT_LE(8 * size, copy_count * bit_count) << "trial=" << trial;
    ASSERT_GE(8 * size, copy_count * (bit_count - 1) - 16) << "trial=" << trial;
  }
}

TEST(ParityBlock, DecodesAnyBytesToWellFormedBlock) {
  std::mt19937_64 random(3);
  int rejected_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    Bytes bytes(random() % 200);
    std::ranges::generate(bytes, [&] { return random() | (trial % 2 == 0 ? 0 : random()); });
    RangeDecoder decoder(bytes);
    ParityBlock block;
    code_parity_block(decoder, block);
    rejected_count += decoder.is_valid() ? 0 : 1;
    for (int layer = 0; layer < layer_count; ++layer) {
      ASSERT_LE(block.row_counts[layer], max_row_count);
      for (int row = block.row_counts[layer]; row < max_row_count; ++row) {
        ASSERT_EQ(block.rows[layer][row / row_word_bits] >> row % row_word_bits & 1U, 0U);
      }
    }
  }
  EXPECT_GT(rejected_count, 0);
}

// The expected values come from a separate implementation of docs/wire-format.md.
TEST(ParityBlock, MatchesTheWireFormat) {
  const CodewordMap reports = {{400, 0}, {403, 0x4'0020'0a3f}, {5'000'000'000, 0x7}};
  const ParityBlock expected{.row_counts = {8, 12, 68, 4, 0},
                             .checksum = 0x8dde6fa8,
                             .rows = {{{0x7}, {0xd8d}, {0x6ec0fc5d4055beeb, 0x7}, {0x0}, {}}}};
  EXPECT_EQ(make_frame(make_parity_seed(1000, 7), reports, expected.row_counts).block, expected);
}

TEST(ParityBlock, ToggleIsItsOwnInverse) {
  std::mt19937_64 random(4);
  const CodewordMap reports = make_reports(random, 50);
  const RowCounts row_counts{4, 64, 68, 256, 0};
  Frame frame = make_frame(7, reports, row_counts);
  ASSERT_NE(frame.block.rows, ParityBlock{}.rows);
  for (const auto& [index, codeword] : reports) {
    frame.block.toggle_report(frame.seed, index, codeword);
  }
  EXPECT_EQ(frame.block, ParityBlock{.row_counts = row_counts});
}

TEST(ParityBlock, ChecksumDependsOnEachBitOfSeedIndexAndCodeword) {
  std::set<std::uint32_t> checksums{ReportHash(0, 0).get_checksum(0)};
  for (int bit = 0; bit < 64; ++bit) {
    checksums.insert(ReportHash(0, 0).get_checksum(Codeword{1} << bit));
  }
  for (int bit = 0; bit < 48; ++bit) {
    checksums.insert(ReportHash(0, ReportIndex{1} << bit).get_checksum(0));
    checksums.insert(ReportHash(make_parity_seed(1LL << bit, 0), 0).get_checksum(0));
  }
  for (int bit = 0; bit < 16; ++bit) {
    checksums.insert(ReportHash(make_parity_seed(0, 1U << bit), 0).get_checksum(0));
  }
  EXPECT_EQ(checksums.size(), 1U + 64 + 2 * 48 + 16);
}

TEST(ParityBlock, RowCountsHaveMarginsAndSaturate) {
  EXPECT_EQ(get_row_counts({0, 0, 0, 0, 0}), (RowCounts{0, 0, 0, 0, 0}));
  EXPECT_EQ(get_row_counts({3, 1, 4, 5, 0}), (RowCounts{8, 8, 8, 12, 0}));
  EXPECT_EQ(get_row_counts({4, 2, 252, 0, 1}), (RowCounts{12, 12, 256, 0, 8}));
  EXPECT_GT(get_row_counts({65'536, 0, 0, 0, 0})[0], max_row_count);
}

// A defect of the hash, such as columns that repeat, would show as a higher failure rate.
TEST(ParityBlock, FailsAsRarelyAsRandomMatrix) {
  constexpr int trial_count = 2000;
  CodewordMap reports;
  for (int offset = 0; offset < 20; ++offset) {
    reports[base_index + offset] = 0;
  }
  Receiver receiver;
  int failure_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    receiver.codewords.clear();
    receiver.decoder.clear();
    receiver.decode_frame(make_frame(make_parity_seed(trial, 0), reports, {24, 0, 0, 0, 0}));
    failure_count += receiver.codewords == reports ? 0 : 1;
  }
  // 1 - (1 - 2^-5)(1 - 2^-6)... = 0.0612. The standard deviation is 11.
  EXPECT_NEAR(failure_count, 0.0612 * trial_count, 44);
}

}  // namespace
}  // namespace ridgeline::core::parity_fixture
