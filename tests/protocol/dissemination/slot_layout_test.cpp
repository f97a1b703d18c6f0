#include "protocol/platform/slot_layout.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core {
namespace {

struct LayoutCase {
  std::uint32_t radio_count = 0;
  double bitrate_bps = 20000;
  std::uint32_t max_payload_bytes = 255;
};

void PrintTo(const LayoutCase& value, std::ostream* stream) {
  *stream << value.radio_count << "_radios_" << value.bitrate_bps << "_bps_"
          << value.max_payload_bytes << "_bytes";
}

class SlotLayoutTest : public testing::TestWithParam<LayoutCase> {
 protected:
  static Provisioning make_case_provisioning() {
    Provisioning provisioning = harness::make_provisioning(GetParam().radio_count);
    provisioning.radio.bitrate_bps = GetParam().bitrate_bps;
    provisioning.radio.max_payload_bytes = GetParam().max_payload_bytes;
    return provisioning;
  }
  /// Calls `visit` with each report of the first rounds, and of those after 39 days.
  template <typename Visitor>
  void visit_reports(Visitor visit) const {
    for (const ReportIndex first_round : {0, 39 * 86400 / schedule.get_round_s()}) {
      for (ReportIndex offset = 0; offset < 3 * radio_count; ++offset) {
        visit(first_round * radio_count + offset);
      }
    }
  }

  Provisioning provisioning = make_case_provisioning();
  ReportIndex radio_count = provisioning.radio_count;
  Settings settings = resolve_settings(provisioning, {});
  Schedule schedule{provisioning, settings};
  SlotLayout layout{provisioning, schedule};
};

TEST_P(SlotLayoutTest, ReceiverFindsTheOwnerDespiteTheClockError) {
  ASSERT_TRUE(layout.is_feasible());
  visit_reports([&](ReportIndex index) {
    const Slot slot = layout.get_report_slot(index);
    for (const std::int64_t error_us :
         {-2 * schedule.get_guard_us(), 2 * schedule.get_guard_us()}) {
      const std::optional<Slot> found = layout.find_slot(slot.start_us + error_us);
      ASSERT_TRUE(found) << index;
      ASSERT_EQ(found->start_us, slot.start_us) << index;
      int match_count = 0;
      for (int lane = 0; lane < layout.get_lane_count(); ++lane) {
        match_count += layout.find_owner(*found, lane) == index % radio_count ? 1 : 0;
      }
      ASSERT_EQ(match_count, 1) << index;
    }
  });
}

TEST_P(SlotLayoutTest, SlotsOverlapOnlyInLanes) {
  std::map<IncidentTimeUs, std::pair<std::int64_t, int>> slots;
  visit_reports([&](ReportIndex index) {
    const Slot slot = layout.get_report_slot(index);
    auto& [length_us, owner_count] = slots[slot.start_us];
    length_us = slot.length_us;
    EXPECT_LE(++owner_count, layout.has_long_slot(index) ? 1 : layout.get_lane_count()) << index;
  });
  IncidentTimeUs end_us = 0;
  for (const auto& [start_us, slot] : slots) {
    ASSERT_GE(start_us, end_us);
    end_us = start_us + slot.first;
  }
}

TEST_P(SlotLayoutTest, SlotFollowsItsSampleAndIsInsideItsWindow) {
  visit_reports([&](ReportIndex index) {
    const Slot slot = layout.get_report_slot(index);
    const IncidentTimeS time_s = layout.get_report_time_s(index);
    ASSERT_GT(slot.start_us, time_s * microseconds_per_second) << index;
    ASSERT_LT(slot.start_us, (time_s + 2) * microseconds_per_second) << index;
    const auto subject = static_cast<RadioId>(index % radio_count);
    ASSERT_EQ(layout.find_report(subject, time_s), index);
    ASSERT_EQ(layout.find_report(subject, time_s + 1), std::nullopt);
    ASSERT_EQ(layout.find_period(slot.start_us), layout.get_period(slot));
    ASSERT_GT(layout.get_end_index(layout.get_period(slot)), index);
    ASSERT_LE(layout.get_end_index(layout.get_period(slot)), index + layout.get_group_size());
  });
}

TEST_P(SlotLayoutTest, ExtraFrameIsNotTakenForAnOwnersFrame) {
  for (Period period = 0; period < 500; ++period) {
    const Slot slot = layout.get_extra_slot(period);
    const std::optional<Slot> found =
        layout.find_slot(slot.start_us + slot.delay_us - 2 * schedule.get_guard_us());
    ASSERT_TRUE(found);
    ASSERT_EQ(found->kind, SlotKind::extra);
    ASSERT_EQ(layout.get_period(*found), period);
    ASSERT_EQ(found->start_us, slot.start_us);
  }
}

TEST_P(SlotLayoutTest, EachRadioGetsALongSlot) {
  std::set<ReportIndex> owners;
  for (ReportIndex index = 0; index < layout.get_group_size() * radio_count; ++index) {
    if (layout.has_long_slot(index)) {
      owners.insert(index % radio_count);
    }
  }
  EXPECT_EQ(std::ssize(owners), radio_count);
}

INSTANTIATE_TEST_SUITE_P(Rosters, SlotLayoutTest,
                         testing::Values(LayoutCase{1}, LayoutCase{2}, LayoutCase{37},
                                         LayoutCase{400}, LayoutCase{601}, LayoutCase{2000},
                                         LayoutCase{6000}, LayoutCase{400, 5000},
                                         LayoutCase{1000, 20000, 32}, LayoutCase{400, 250000}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ridgeline::core
