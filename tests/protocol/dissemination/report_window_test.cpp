#include "protocol/dissemination/report_window.hpp"

#include <gmock/gmock.h>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

class ReportWindowTest : public testing::Test {
 protected:
  static constexpr RadioId subject = 7;
  static ReportIndex get_index(int round_age) { return GossipRadio::get_index(subject, round_age); }
  [[nodiscard]] IncidentTimeS get_time_s(int round_age) const {
    return radio.node.layout.get_report_time_s(get_index(round_age));
  }

  GossipRadio radio{0};
  ReportWindow& window = radio.state.window;
  const Track& track = radio.table[subject].track;
};

TEST_F(ReportWindowTest, StepAfterAGapWaitsAndRequestsIt) {
  radio.store_track(subject, 2);
  EXPECT_FALSE(window.store_report(get_index(0), radio.encode_delta(2)));
  EXPECT_EQ(track.confirmed_time_s, get_time_s(2));
  EXPECT_EQ(window.get_status(get_index(0)), ReportStatus::lacking);
  EXPECT_TRUE(window[get_index(1)].is_requested);

  window.store_report(get_index(1), 0);
  EXPECT_EQ(track.confirmed_time_s, get_time_s(0));
  EXPECT_EQ(track.cell, (Cell{2, 0}));
  EXPECT_EQ(window.get_status(get_index(0)), ReportStatus::held);
}

TEST_F(ReportWindowTest, AnchorWhoseSamplePrecedesTheIncidentOrTheHeldFixIsRefused) {
  window.merge_anchor(subject, {.fix_time_s = 2, .confirmed_time_s = 2, .sample_lag_s = 3});
  EXPECT_EQ(track, Track{});

  const Track held{.fix_time_s = get_time_s(2), .confirmed_time_s = get_time_s(2)};
  window.merge_anchor(subject, held);
  window.merge_anchor(
      subject, {.fix_time_s = get_time_s(2), .confirmed_time_s = get_time_s(1), .sample_lag_s = 1});
  EXPECT_EQ(track, held);
}

TEST_F(ReportWindowTest, OnlyTheNextReportIsRequestedOnceItIsOverdue) {
  radio.store_track(subject, 2);
  const float age_s = radio.state.context.get_elapsed_s(100 * get_time_s(1));
  window.request_overdue_reports(age_s + 1);
  EXPECT_FALSE(window[get_index(1)].is_requested);
  window.request_overdue_reports(age_s - 1);
  EXPECT_TRUE(window[get_index(1)].is_requested);
  window.request_overdue_reports(0);
  EXPECT_FALSE(window[get_index(0)].is_requested);
}

TEST_F(ReportWindowTest, GapOfTwoRoundsAlsoRequestsTheAnchor) {
  radio.store_track(subject, 3);
  window.store_report(get_index(1), 0);
  EXPECT_EQ(window.get_status(get_index(1)), ReportStatus::lacking);
  window.store_report(get_index(0), 0);
  EXPECT_EQ(window.get_status(get_index(0)), ReportStatus::baseless);
  EXPECT_TRUE(window[get_index(0)].is_requested);
  EXPECT_TRUE(window[get_index(2)].is_requested);
}

TEST_F(ReportWindowTest, StepWithoutABaseAppliesOnceTheAnchorArrives) {
  window.store_report(get_index(0), radio.encode_delta(2));
  EXPECT_EQ(track.confirmed_time_s, no_time);
  EXPECT_EQ(window.get_status(get_index(0)), ReportStatus::baseless);
  EXPECT_TRUE(window[get_index(0)].is_requested);

  EXPECT_TRUE(window.merge_anchor(subject, radio.make_track(get_index(1))));
  EXPECT_EQ(track.confirmed_time_s, get_time_s(0));
  EXPECT_EQ(track.cell, (Cell{2, 0}));
}

TEST_F(ReportWindowTest, KeyframeEndsTheDemandForEarlierReports) {
  window.store_report(get_index(1), 0);
  window.add_demand(get_index(1), 1);
  window.add_demand(get_index(0), 1);
  const Track keyframe = radio.make_track(get_index(0), 500);
  EXPECT_TRUE(
      window.store_report(get_index(0), radio.state.context.code.encode_keyframe(keyframe)));
  EXPECT_EQ(track.cell, keyframe.cell);
  EXPECT_EQ(window[get_index(1)].demand, 0U);
  EXPECT_EQ(window[get_index(0)].demand, 1U);
}

TEST_F(ReportWindowTest, TrackFromAnotherClockIsNoBase) {
  radio.store_track(subject, 1);
  radio.table.raise_time_error(subject, unchecked_time_level);
  window.store_report(get_index(0), 0);
  EXPECT_EQ(track.confirmed_time_s, get_time_s(1));
  EXPECT_EQ(window.get_status(get_index(0)), ReportStatus::baseless);
}

TEST_F(ReportWindowTest, StepIsNotAppliedAgainToATrackThatAnotherComponentAdvanced) {
  radio.store_track(subject, 1);
  const Track newer = radio.make_track(get_index(0), 500);
  radio.table.merge_anchor(subject, newer);
  window.store_report(get_index(0), radio.encode_delta(2));
  EXPECT_EQ(track, newer);
}

TEST_F(ReportWindowTest, FirstCodewordOfAnIndexStays) {
  window.store_report(get_index(0), radio.encode_delta(2));
  window.store_report(get_index(0), radio.encode_delta(3));
  EXPECT_EQ(window[get_index(0)].codeword, radio.encode_delta(2));
}

TEST_F(ReportWindowTest, ReusedPositionsHoldNoOldReports) {
  for (const ReportIndex step : {1, 399, window.get_size() - 1, 3 * window.get_size() + 5}) {
    const ReportIndex old_end = window.get_end();
    for (ReportIndex index = window.get_begin(); index < old_end; ++index) {
      window.store_report(index, 0);
    }
    window.advance(old_end + step, 0);
    ASSERT_EQ(window.get_end() - window.get_begin(), window.get_size());
    for (ReportIndex index = window.get_begin(); index < window.get_end(); ++index) {
      ASSERT_EQ(window[index].has_codeword, index < old_end) << index;
      ASSERT_EQ(window[index].subject, index % GossipRadio::radio_count) << index;
    }
  }
}

TEST_F(ReportWindowTest, ClockStepForgetsTheCodewords) {
  window.store_report(get_index(1), 0);
  window.clear();
  window.advance(get_index(1) + 1, 0);
  EXPECT_FALSE(window[get_index(1)].has_codeword);
}

TEST_F(ReportWindowTest, ExcludedReportIsNeitherHeldNorRequested) {
  window.store_report(get_index(0), 0);
  window.exclude_report(get_index(0));
  window.store_report(get_index(0), 0);
  window.request_report(get_index(0));
  EXPECT_FALSE(window[get_index(0)].has_codeword);
  EXPECT_FALSE(window[get_index(0)].is_requested);
}

}  // namespace
}  // namespace ridgeline::core::gossip
