#include <gtest/gtest.h>

#include <memory>
#include <random>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

using LargeRadio = BasicGossipRadio<2000>;

/// A relay between two radios, in a backlog of four rounds. Of each subject, the relay has either
/// all reports or none. It has them from one side, and the other side lacks them.
class BatchTest : public testing::Test {
 protected:
  static constexpr RadioId relay_id = 0;
  static constexpr RadioId west_id = 1;
  static constexpr RadioId east_id = 2;
  static constexpr int round_count = 4;

  void SetUp() override {
    for (LargeRadio* radio : {relay.get(), west.get(), east.get()}) {
      radio->store_track(west_id, 1, -2000);
      radio->store_track(east_id, 1, 2000);
      for (RadioId subject = 0; subject < LargeRadio::radio_count; ++subject) {
        radio->store_track(subject, round_count);
      }
    }
    relay->state.context.backlog_share = 1;
    relay->add_neighbor(west_id, -2000);
    relay->add_neighbor(east_id, 2000);
    relay->update_sites();
    std::mt19937_64 random(1);
    for (RadioId subject = east_id + 1; subject < LargeRadio::radio_count; ++subject) {
      if (const auto side = random() % 6; side < 2) {
        add_subject(side == 0 ? *west : *east, subject, random);
      }
    }
  }
  void add_subject(LargeRadio& source, RadioId subject, std::mt19937_64& random) const {
    for (int round_age = round_count; round_age-- > 0;) {
      const ReportIndex index = LargeRadio::get_index(subject, round_age);
      const Codeword codeword = random() % 4 == 0 ? relay->encode_delta(2) : 0;
      source.state.window.store_report(index, codeword);
      relay->state.window.store_report(index, codeword);
      relay->state.window.add_demand(
          index, relay->state.sites.find_unreached(source.state.context.own_id, site_columns, {}));
    }
  }
  /// Returns the number of reports that `radio` lacks and the relay has applied.
  [[nodiscard]] ReportIndex count_lacking_reports(const LargeRadio& radio) const {
    ReportIndex count = 0;
    for (RadioId subject = east_id + 1; subject < LargeRadio::radio_count; ++subject) {
      count += (relay->state.window.get_next_index(subject) -
                radio.state.window.get_next_index(subject)) /
               LargeRadio::radio_count;
    }
    return count;
  }

  std::unique_ptr<LargeRadio> relay = std::make_unique<LargeRadio>(relay_id);
  std::unique_ptr<LargeRadio> west = std::make_unique<LargeRadio>(west_id);
  std::unique_ptr<LargeRadio> east = std::make_unique<LargeRadio>(east_id);
};

TEST_F(BatchTest, NamesSeveralRoundsInUnderHalfABitPerReport) {
  const Body body = relay->send_digest();
  ASSERT_EQ(relay->digest.batch_round_count, round_count);
  const float naming_bits = 8 * body.purpose_bytes[static_cast<std::size_t>(Purpose::control)];
  EXPECT_LT(naming_bits, 0.5F * static_cast<float>(relay->digest.entries.size()));
  ASSERT_TRUE(west->receive_digest(relay_id, body));
  EXPECT_EQ(west->digest.entries, relay->digest.entries);
}

TEST_F(BatchTest, EightFramesBringBothSidesToTheTracksOfTheRelay) {
  ASSERT_GT(count_lacking_reports(*west), 1200);
  int frame_count = 0;
  for (; frame_count < 20 && relay->scan_demand(10) > 0; ++frame_count) {
    const Body body = relay->send_digest();
    ASSERT_TRUE(west->receive_digest(relay_id, body));
    ASSERT_TRUE(east->receive_digest(relay_id, body));
  }
  EXPECT_LE(frame_count, 8);
  for (const LargeRadio* radio : {west.get(), east.get()}) {
    EXPECT_EQ(count_lacking_reports(*radio), 0);
    for (RadioId subject = east_id + 1; subject < LargeRadio::radio_count; ++subject) {
      ASSERT_EQ(radio->table[subject].track.cell, relay->table[subject].track.cell);
    }
  }
}

TEST_F(BatchTest, ParityThatIsFarTooShortLeavesARequestPending) {
  // The west radio asks for all that it lacks, and a frame sized for nobody then names it.
  const ColumnMask column = relay->state.sites.record_requester(west_id);
  ReportWindow& window = relay->state.window;
  Digest digest(LargeRadio::radio_count, get_max_entry_count(LargeRadio::radio_count));
  digest.reset(window.get_end());
  digest.batch_round_count = 1;
  for (std::uint16_t depth = 0; depth < 1000; ++depth) {
    if (const ReportIndex index = window.get_end() - 1 - depth; window[index].has_codeword) {
      window.add_demand(index, column);
      digest.entries.append({depth, ReportStatus::held});
    }
  }
  const ReportIndex index = digest.get_index(digest.entries[0]);
  constexpr RadioId neighbor_id = 3;
  relay->add_neighbor(neighbor_id, -1500);
  for (const auto& [row_count, is_pending] : {std::pair(8, true), std::pair(760, false)}) {
    digest.parity = {};
    digest.parity.row_counts.fill(static_cast<std::uint16_t>(row_count));
    for (const DigestEntry& entry : digest.entries) {
      digest.parity.toggle_report(make_parity_seed(relay->period, neighbor_id),
                                  digest.get_index(entry),
                                  window[digest.get_index(entry)].codeword);
    }
    relay->receiver.receive_frame(relay->slicer, relay->period, neighbor_id, std::nullopt, &digest)
        .finish();
    EXPECT_EQ((window[index].demand & column) != 0, is_pending) << "row_count=" << row_count;
  }
}

}  // namespace
}  // namespace ridgeline::core::gossip
