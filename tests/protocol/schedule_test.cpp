// The slots of a cycle, for radios and settings at their limits.
#include "protocol/platform/schedule.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <string>
#include <vector>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {
namespace {

constexpr Cycle cycle = 1001;

struct Configuration {
  std::string name;
  std::uint32_t radio_count = 400;
  double bitrate_bps = 20000;
  double turnaround_ms = 1;
  std::int64_t transmit_lead_us = 0;
  std::vector<SettingValue> settings{};
};

void PrintTo(const Configuration& configuration, std::ostream* stream) {
  *stream << configuration.name;
}

std::string format_slot(const Slot& slot) {
  return fmt::format("cycle={} kind={} index={} turn={} start_us={} length_us={}", slot.cycle,
                     static_cast<int>(slot.kind), slot.index, slot.turn, slot.start_us,
                     slot.length_us);
}

class ScheduleTest : public testing::TestWithParam<Configuration> {
 protected:
  static Provisioning make_provisioning() {
    Provisioning result = harness::make_provisioning(GetParam().radio_count);
    result.radio.bitrate_bps = GetParam().bitrate_bps;
    result.radio.turnaround_ms = GetParam().turnaround_ms;
    result.transmit_lead_us = GetParam().transmit_lead_us;
    return result;
  }

  void SetUp() override {
    ASSERT_EQ(find_configuration_error(provisioning, GetParam().settings), "");
  }

  /// Calls `check` with each length of a relay slot in ticks, up to that of the longest frame.
  void for_each_size(const std::function<void(int)>& check) const {
    const int max_count = schedule.count_frame_ticks(provisioning.radio.max_payload_bytes);
    for (int tick_count = 1; tick_count <= max_count && !HasFailure(); ++tick_count) {
      SCOPED_TRACE(fmt::format("tick_count={}", tick_count));
      check(tick_count);
    }
  }

  /// Returns each slot of `cycle` that can hold a frame, in the expected order of time, and the
  /// first slot of the next cycle.
  [[nodiscard]] std::vector<Slot> list_slots(int tick_count, int turn) const {
    std::vector<Slot> slots;
    slots.reserve(schedule.get_slot_count(SlotKind::uplink));
    for (int index = 0; index < schedule.get_slot_count(SlotKind::uplink); ++index) {
      slots.push_back(schedule.get_slot(cycle, SlotKind::uplink, index));
    }
    for (int tick = schedule.get_slot_count(SlotKind::relay) % tick_count;
         tick < schedule.get_slot_count(SlotKind::relay); tick += tick_count) {
      slots.push_back(schedule.get_relay_slot(cycle, tick, tick_count, turn));
    }
    slots.push_back(schedule.get_slot(cycle + 1, SlotKind::uplink, 0));
    std::erase_if(slots, [&](const Slot& slot) { return get_capacity_bytes(slot) == 0; });
    return slots;
  }

  [[nodiscard]] std::size_t get_capacity_bytes(const Slot& slot) const {
    return schedule.get_capacity_bytes(slot, schedule.get_guard_us());
  }

  const Provisioning provisioning = make_provisioning();
  const Schedule schedule{provisioning, resolve_settings(provisioning, GetParam().settings)};
};

// An uplink may overhang only into the other slot of its pair, which the next test covers.
TEST_P(ScheduleTest, FullFramesOfConsecutiveSlotsNeverOverlap) {
  for_each_size([&](int tick_count) {
    for (int turn = 0; turn <= max_turn; ++turn) {
      const std::vector<Slot> slots = list_slots(tick_count, turn);
      for (std::size_t index = 0; index + 1 < slots.size(); ++index) {
        const Slot& slot = slots[index];
        const Slot& next = slots[index + 1];
        const std::int64_t end_us =
            slot.start_us + 2 * schedule.get_guard_us() - schedule.get_overhang_us(slot) +
            get_airtime_us(provisioning.radio, get_capacity_bytes(slot)) +
            (slot.kind == SlotKind::uplink ? 0 : schedule.get_turnaround_us());
        if (schedule.get_overhang_us(next) > 0) {
          continue;
        }
        // The next slot's earliest frame is that of turn 0.
        ASSERT_LE(end_us, schedule.get_slot(next.cycle, next.kind, next.index).start_us)
            << format_slot(slot);
      }
    }
  });
}

TEST_P(ScheduleTest, UplinksOfAPairStayInsideItAndOverlapOnlyByTheirOverhangs) {
  for (int index = 1; index < schedule.get_slot_count(SlotKind::uplink); index += 2) {
    const Slot first = schedule.get_slot(cycle, SlotKind::uplink, index - 1);
    const Slot second = schedule.get_slot(cycle, SlotKind::uplink, index);
    const std::int64_t first_end_us = first.start_us + 2 * schedule.get_guard_us() +
                                      get_airtime_us(provisioning.radio, get_capacity_bytes(first));
    const std::int64_t second_start_us =
        second.start_us + schedule.get_frame_offset_us(second, get_capacity_bytes(second));
    ASSERT_LE(first_end_us - schedule.get_overhang_us(second), second.start_us)
        << format_slot(first);
    ASSERT_LE(first_end_us, second.start_us + second.length_us) << format_slot(first);
    ASSERT_GE(second_start_us, first.start_us) << format_slot(second);
  }
}

TEST_P(ScheduleTest, FindSlotInvertsEachSlotAndTurn) {
  const std::int64_t error_us = 2 * schedule.get_guard_us();
  for_each_size([&](int tick_count) {
    for (int turn = 0; turn <= max_turn; ++turn) {
      for (const Slot& slot : list_slots(tick_count, turn)) {
        for (const std::int64_t offset_us : {-error_us, error_us}) {
          // In an uplink, the bits of the turn are ciphertext.
          const Slot found = schedule
                                 .find_slot(slot.start_us + offset_us,
                                            slot.kind == SlotKind::uplink ? turn : slot.turn)
                                 .value_or(Slot{never});
          ASSERT_EQ(std::tie(found.cycle, found.kind, found.index, found.turn, found.start_us),
                    std::tie(slot.cycle, slot.kind, slot.index, slot.turn, slot.start_us))
              << format_slot(slot);
        }
      }
    }
  });
}

// A nonce is the sender and the slot's start.
TEST_P(ScheduleTest, NoTwoSlotsOrTurnsShareAStart) {
  for_each_size([&](int tick_count) {
    std::vector<IncidentTimeUs> starts_us;
    for (int turn = 0; turn <= max_turn; ++turn) {
      for (const Slot& slot : list_slots(tick_count, turn)) {
        if (slot.turn == turn) {
          starts_us.push_back(slot.start_us);
        }
      }
    }
    std::ranges::sort(starts_us);
    ASSERT_EQ(std::ranges::adjacent_find(starts_us), starts_us.end());
  });
}

TEST_P(ScheduleTest, EachRadioOwnsOneUplinkSlotPerRound) {
  std::set<IncidentTimeUs> starts_us;
  const auto radio_count = static_cast<RadioId>(schedule.get_radio_count());
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    const Cycle own_cycle = schedule.get_last_cycle(schedule.get_shard(radio), cycle);
    const Slot slot = schedule.get_uplink_slot(own_cycle, radio);
    ASSERT_EQ(schedule.find_uplink_sender(slot), radio);
    ASSERT_TRUE(starts_us.insert(slot.start_us).second) << format_slot(slot);
  }
}

TEST_P(ScheduleTest, FindSlotAcceptsAnUplinkOfEachSize) {
  const int last_index = schedule.get_slot_count(SlotKind::uplink) - 1;
  for (const int index : {0, std::min(1, last_index), last_index}) {
    const Slot slot = schedule.get_slot(cycle, SlotKind::uplink, index);
    for (std::size_t size = tag_bytes; size <= get_capacity_bytes(slot); ++size) {
      const std::int64_t offset_us = schedule.get_frame_offset_us(slot, size);
      ASSERT_GE(offset_us, -schedule.get_overhang_us(slot));
      ASSERT_EQ(schedule.find_frame_slot(slot.start_us + offset_us, 0, size)
                    .value_or(Slot{never})
                    .start_us,
                slot.start_us)
          << "size=" << size << " " << format_slot(slot);
    }
  }
}

TEST(OverhangTest, AdjacentUplinksOverlapOnlyIfTogetherTheyExceedTwoSlots) {
  const Provisioning provisioning = harness::make_provisioning(2000);
  const std::vector<SettingValue> settings = {{"uplink_bytes", 12}, {"uplink_overhang_bytes", 6}};
  const Schedule schedule(provisioning, resolve_settings(provisioning, settings));
  const Slot first = schedule.get_slot(cycle, SlotKind::uplink, 0);
  const Slot second = schedule.get_slot(cycle, SlotKind::uplink, 1);
  ASSERT_EQ(schedule.get_capacity_bytes(first, schedule.get_guard_us()), 12U);
  for (std::size_t first_size = tag_bytes; first_size <= 12; ++first_size) {
    const std::int64_t end_us = first.start_us + schedule.get_frame_offset_us(first, first_size) +
                                get_airtime_us(provisioning.radio, first_size) +
                                2 * schedule.get_guard_us();
    for (std::size_t second_size = tag_bytes; second_size <= 12; ++second_size) {
      EXPECT_EQ(end_us > second.start_us + schedule.get_frame_offset_us(second, second_size),
                first_size + second_size > 12)
          << "first_size=" << first_size << " second_size=" << second_size;
    }
  }
}

TEST(OverhangTest, UplinksStayInsideTheirPairAndAreFoundDespiteAClockError) {
  const Provisioning provisioning = harness::make_provisioning(2000);
  const Schedule schedule(provisioning, resolve_settings(provisioning, {}));
  const Slot first = schedule.get_slot(cycle, SlotKind::uplink, 2);
  for (const Slot& slot : {first, schedule.get_slot(cycle, SlotKind::uplink, 3)}) {
    for (std::size_t size = tag_bytes; size <= 12; ++size) {
      const IncidentTimeUs start_us = slot.start_us + schedule.get_frame_offset_us(slot, size);
      EXPECT_GE(start_us, first.start_us);
      EXPECT_LE(start_us + get_airtime_us(provisioning.radio, size) + 2 * schedule.get_guard_us(),
                first.start_us + 2 * first.length_us);
      for (const std::int64_t error_us : {-1400, 1400}) {
        EXPECT_EQ(schedule.find_frame_slot(start_us + error_us, 0, size).value_or(Slot{}).index,
                  slot.index)
            << "size=" << size << " error_us=" << error_us;
      }
    }
  }
}

TEST(OverhangTest, ConsecutiveMembersOfAShardAreRarelyAdjacent) {
  const Provisioning provisioning = harness::make_provisioning(2000);
  const Schedule schedule(provisioning, resolve_settings(provisioning, {}));
  int adjacent_count = 0;
  for (int round = 0; round < 1000; ++round) {
    const auto get_index = [&](int member) {
      return schedule
          .get_uplink_slot(round * schedule.get_shard_count(), schedule.get_member(0, member))
          .index;
    };
    adjacent_count += std::abs(get_index(10) - get_index(11)) == 1 ? 1 : 0;
  }
  EXPECT_LT(adjacent_count, 30);
}

INSTANTIATE_TEST_SUITE_P(
    Configurations, ScheduleTest,
    testing::ValuesIn(std::vector<Configuration>{
        {.name = "OneRadio", .radio_count = 1},
        {.name = "TwoRadios", .radio_count = 2},
        {.name = "Default"},
        {.name = "LargeRoster", .radio_count = 2000},
        {.name = "LargestRoster", .radio_count = max_radio_count},
        {.name = "SlowBitRate", .bitrate_bps = 1200},
        {.name = "FastBitRate", .bitrate_bps = 250'000},
        {.name = "NoTurnaround", .turnaround_ms = 0},
        {.name = "SlowTurnaround", .turnaround_ms = 10},
        {.name = "ShortTransmitLead", .radio_count = 40, .transmit_lead_us = 1000},
        {.name = "LongTransmitLead", .radio_count = 40, .transmit_lead_us = 20'000},
        {.name = "BuildLead", .settings = {{"build_lead_ms", 10}}},
        {.name = "LongBuildLead", .radio_count = 40, .settings = {{"build_lead_ms", 40}}},
        {.name = "ShortCycle", .radio_count = 20, .settings = {{"cycle_s", 1}}}}));

}  // namespace
}  // namespace ridgeline::core
