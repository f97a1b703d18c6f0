#include "protocol/wire/parity_decoder.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/dissemination/parity_fixture.hpp"

namespace ridgeline::core::parity_fixture {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// With this surplus, a random matrix has a rank defect in one of 2^24 cases.
constexpr int safe_surplus = 24;

/// The parameter is the seed.
class ParityDecoderTest : public testing::TestWithParam<int> {
 protected:
  void make_losses(int report_count, int loss_percent) {
    reports = make_reports(random, report_count);
    receiver.codewords = drop_reports(random, reports, loss_percent);
    receiver.codewords.erase(base_index + report_count / 2);
    missing_bits = receiver.count_missing_bits(reports);
  }
  Frame make_partial_frame(int frame_count, int surplus) {
    return make_frame(random(), reports, split_rows(missing_bits, frame_count, surplus));
  }
  /// Replaces the receiver's copy of one report with another codeword, and returns its index.
  ReportIndex corrupt_stored_report() {
    const auto entry = std::next(receiver.codewords.begin(), random() % receiver.codewords.size());
    while (entry->second == reports.at(entry->first)) {
      entry->second = widths.clear_unused_bits(random());
    }
    return entry->first;
  }
  void expect_only_original_codewords() {
    for (const auto& [index, codeword] : receiver.accepted) {
      ASSERT_EQ(codeword, reports.at(index)) << "index=" << index;
    }
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  CodewordMap reports;
  LayerBits missing_bits{};
  Receiver receiver;
};

TEST_P(ParityDecoderTest, SolvesOneFrame) {
  make_losses(150, 15);
  receiver.decode_frame(make_partial_frame(1, safe_surplus));
  EXPECT_EQ(receiver.codewords, reports);
  EXPECT_EQ(receiver.conflict_count, 0);
}

TEST_P(ParityDecoderTest, SolvesFramesJointlyThatAreTooShortAlone) {
  make_losses(400, 30);
  const int frame_count = ParitySolver::max_frame_count;
  for (int frame = 0; frame < frame_count; ++frame) {
    if (frame < frame_count / 2) {
      EXPECT_THAT(receiver.accepted, IsEmpty());
    }
    receiver.decode_frame(make_partial_frame(frame_count, 3));
  }
  EXPECT_EQ(receiver.codewords, reports);
}

TEST_P(ParityDecoderTest, SolvesStoredFrameAfterCodewordsArriveOtherwise) {
  make_losses(200, 40);
  const CodewordMap late_reports = drop_reports(random, reports, 10);
  Receiver later;
  later.codewords = late_reports;
  receiver.decode_frame(make_frame(random(), reports,
                                   split_rows(later.count_missing_bits(reports), 1, safe_surplus)));
  ASSERT_THAT(receiver.accepted, IsEmpty());
  for (const auto& [index, codeword] : late_reports) {
    receiver.store_codeword(index, codeword);
  }
  receiver.run_until_idle();
  EXPECT_EQ(receiver.codewords, reports);
}

TEST_P(ParityDecoderTest, FinishesLargeSystemWhileOtherFramesArriveBetweenSlices) {
  make_losses(400, 35);
  for (int frame = 0; frame < 4; ++frame) {
    receiver.add_frame(make_partial_frame(4, 6));
  }
  // Each of these frames names a report of the large system, and is unsolvable.
  for (int frame = 0; frame < 4; ++frame) {
    receiver.run_slice();
    receiver.add_frame(make_frame(
        random(), {*reports.find(base_index + 200), {base_index - 1 - frame, 0}}, RowCounts{}));
  }
  receiver.run_until_idle();
  EXPECT_EQ(receiver.codewords, reports);
  EXPECT_GT(receiver.slice_count, 10);
}

TEST_P(ParityDecoderTest, DeliversOnlyOriginalCodewordsInAnyOrderOfCalls) {
  make_losses(3000, 30);
  for (int step = 0; step < 300; ++step) {
    const ReportIndex first_index = base_index + 8 * step + static_cast<int>(random() % 100);
    const CodewordMap named(reports.find(first_index),
                            reports.find(first_index + 1 + static_cast<int>(random() % 400)));
    const int frame_count = 1 + static_cast<int>(random() % 4);
    receiver.add_frame(make_frame(random(), named,
                                  split_rows(receiver.count_missing_bits(named), frame_count, 4)));
    for (auto count = random() % 6; count > 0; --count) {
      const ReportIndex index = first_index + static_cast<int>(random() % 400);
      receiver.store_codeword(index, reports.at(index));
      receiver.run_slice();
    }
  }
  receiver.run_until_idle();
  expect_only_original_codewords();
  EXPECT_EQ(receiver.conflict_count, 0);
  EXPECT_GT(receiver.accepted.size(), 300U);
}

// Without surplus rows, the linear system is consistent, so only the checksum detects the conflict.
TEST_P(ParityDecoderTest, DeliversNoWrongCodewordAfterConflict) {
  for (int trial = 0; trial < 100; ++trial) {
    receiver.decoder.clear();
    receiver.accepted.clear();
    make_losses(12, 20);
    corrupt_stored_report();
    receiver.decode_frame(make_partial_frame(1, trial % 3));
    expect_only_original_codewords();
  }
  EXPECT_GT(receiver.conflict_count, 20);
}

TEST_P(ParityDecoderTest, LocatesConflictAndRecoversTheMissingReports) {
  make_losses(100, 10);
  const ReportIndex index = corrupt_stored_report();
  receiver.decode_frame(make_partial_frame(1, 100));
  EXPECT_EQ(receiver.conflict_count, 1);
  EXPECT_THAT(receiver.conflict_indexes, ElementsAre(index));
  EXPECT_EQ(receiver.codewords.size(), reports.size());
  expect_only_original_codewords();
}

TEST_P(ParityDecoderTest, LocatesConflictInRedundantFrame) {
  receiver.codewords = reports = make_reports(random, 30);
  const ReportIndex index = corrupt_stored_report();
  receiver.decode_frame(make_frame(random(), reports, {20, 20, 40, 32, 32}));
  EXPECT_THAT(receiver.conflict_indexes, ElementsAre(index));
  EXPECT_THAT(receiver.accepted, IsEmpty());
}

TEST_P(ParityDecoderTest, DetectsDifferentNamedSet) {
  make_losses(100, 10);
  // A plain confirmation has no set bit, so it contributes only to the checksum.
  Frame frame = make_partial_frame(1, safe_surplus);
  frame.block.toggle_report(frame.seed, base_index - 1, 0);
  receiver.decode_frame(frame);
  EXPECT_EQ(receiver.conflict_count, 1);
  EXPECT_THAT(receiver.conflict_indexes, IsEmpty());
  EXPECT_THAT(receiver.accepted, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ParityDecoderTest, testing::Range(1, 5));

TEST(ParityDecoder, HasNoWorkForRedundantFrame) {
  std::mt19937_64 random(1);
  Receiver receiver;
  receiver.codewords = make_reports(random, 50);
  receiver.add_frame(make_frame(1, receiver.codewords, {8, 8, 8, 0, 0}));
  EXPECT_FALSE(receiver.decoder.has_pending_work());
}

TEST(ParityDecoder, DiscardsFramesOnClear) {
  Receiver receiver;
  receiver.add_frame(make_frame(1, {{base_index, 0}}, {20, 0, 0, 0, 0}));
  ASSERT_TRUE(receiver.decoder.has_pending_work());
  receiver.decoder.clear();
  EXPECT_FALSE(receiver.decoder.has_pending_work());
  receiver.decode_frame(make_frame(2, {{base_index + 1, 0}}, {20, 0, 0, 0, 0}));
  EXPECT_EQ(receiver.codewords, (CodewordMap{{base_index + 1, 0}}));
}

TEST(ParityDecoder, IgnoresMalformedFrames) {
  const Frame valid = make_frame(1, {{base_index, 0}, {base_index + 1, 0}}, {20, 0, 0, 0, 0});
  std::vector<Frame> frames(5, valid);
  frames[0].offsets.clear();
  frames[1].offsets = {1, 0};
  frames[2].offsets = {0, 0};
  frames[3].first_index = -1;
  frames[4].block.row_counts[1] = max_row_count + 1;
  Receiver receiver;
  for (const Frame& frame : frames) {
    receiver.add_frame(frame);
    EXPECT_FALSE(receiver.decoder.has_pending_work());
  }
  receiver.decode_frame(valid);
  EXPECT_EQ(receiver.accepted.size(), 2U);
}

TEST(ParityDecoder, SolvesFrameFarFromTheStoredOnes) {
  Receiver receiver;
  receiver.decode_frame(make_frame(1, {{base_index, 0}}, RowCounts{}));
  const CodewordMap reports = {{base_index + (1LL << 32), 0}};
  receiver.decode_frame(make_frame(2, reports, {20, 0, 0, 0, 0}));
  EXPECT_EQ(receiver.codewords, reports);
}

TEST(ParityDecoder, CapacityGrowsWithRoster) {
  for (const auto& [roster_size, capacity] : {std::pair{2, 256}, {400, 320}, {8192, 1280}}) {
    for (const int missing_count : {capacity, capacity + 1}) {
      CodewordMap reports;
      for (int offset = 0; offset < missing_count; ++offset) {
        reports[base_index + offset] = 0;
      }
      Receiver receiver(roster_size);
      for (ParitySeed seed = 0; seed < 3; ++seed) {
        receiver.decode_frame(make_frame(mix_bits(seed), reports, {max_row_count, 0, 0, 0, 0}));
      }
      EXPECT_EQ(receiver.codewords == reports, missing_count == capacity) << roster_size;
    }
  }
}

}  // namespace
}  // namespace ridgeline::core::parity_fixture
