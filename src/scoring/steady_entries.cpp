#include "scoring/steady_entries.hpp"

#include <bit>
#include <cstring>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::size_t number_bytes = offsetof(MapEntry, motion);
constexpr std::size_t slot_prefetch_distance = 16;

/// A test of some flags of a `PairHistory`, without a branch for each.
struct FlagTest {
  /// The flags that are true in `required` must be set, and those in `forbidden` must be clear.
  FlagTest(PairHistory required, PairHistory forbidden)
      : value(get_flags(required)), mask(value | get_flags(forbidden)) {}

  static std::uint32_t get_flags(const PairHistory& pair) {
    return std::bit_cast<std::array<std::uint32_t, 2>>(pair)[1];
  }
  [[nodiscard]] std::uint32_t find_differences(const PairHistory& pair) const {
    return (get_flags(pair) & mask) ^ value;
  }

  std::uint32_t value;
  std::uint32_t mask;
};

const FlagTest not_live_test({.was_shown_since_boot = true},
                             {.is_live = true, .is_storage_lost = true, .has_regressed = true});
/// By `EntryStatus`: the histories that an entry leaves unchanged and does not contradict.
const std::array<FlagTest, 4> status_tests = {
    FlagTest({}, {.is_live = true, .was_shown_since_boot = true}),
    FlagTest({.is_live = true, .was_shown_since_boot = true},
             {.is_storage_lost = true, .has_regressed = true, .is_connected_stale = true}),
    not_live_test, not_live_test};

}  // namespace

std::size_t SteadyEntries::get_slot_index(std::size_t subject, const MapEntry& entry,
                                          IncidentTimeS time_s) {
  // The hash is of the confirmation's time, so that a report keeps its slot in the CPU cache.
  const std::uint32_t hash =
      (static_cast<std::uint32_t>(time_s) - entry.age_ms / 1000) * 0x9e37'79b1U;
  return (subject << way_bit_count) + (hash >> (32 - way_bit_count));
}

void SteadyEntries::add_checked_entry(const World& world, RadioId subject, const MapEntry& entry,
                                      std::uint32_t error_cm, Tally& tally) {
  const std::size_t index = get_slot_index(subject, entry, world.time_s);
  flush_slot(index, tally);
  Slot& slot = slots_[index];
  static_assert(sizeof(slot.numbers) == number_bytes);
  std::memcpy(slot.numbers.data(), &entry, number_bytes);
  slot.time_s = world.time_s;
  slot.error_cm = error_cm;
  slot.radius_cm = entry.radius_cm;
  slot.age_ds = get_age_ds(entry);
  slot.status = entry.status;
  slot.has_emergency = entry.has_emergency;
  slot.is_aboard = world.is_aboard[subject] != 0;
}

std::size_t SteadyEntries::accept_entries(const World& world, const ObserverView& view,
                                          std::span<const std::uint64_t> scored_subjects,
                                          std::size_t subject, bool is_rebuild_due,
                                          ObserverHistory& history, Tally& tally) {
  // Local copies stay in registers, because no store in the loop can alias them.
  const std::span entries =
      view.entries.first(subject <= view.observer ? view.observer : view.entries.size());
  const std::span pairs(history.pairs);
  const std::span slots(slots_);
  const IncidentTimeS time_s = world.time_s;
  // By whether the entry is scored.
  const std::array<FlagTest, 2> scoring_tests = {
      FlagTest({}, {.is_connected_stale = true}),
      FlagTest({.was_live_since_boot = is_rebuild_due}, {})};
  LiveCount counts;
  std::uint64_t unrecovered_count = 0;
  std::size_t first_unrecovered = 0;
  for (; subject < entries.size(); ++subject) {
    const std::size_t later = std::min(subject + slot_prefetch_distance, entries.size() - 1);
    __builtin_prefetch(&slots[get_slot_index(later, entries[later], time_s)]);
    __builtin_prefetch(&pairs[std::min(subject + pair_prefetch_distance, pairs.size() - 1)]);
    const MapEntry& entry = entries[subject];
    Slot& slot = slots[get_slot_index(subject, entry, time_s)];
    if (slot.time_s != time_s || slot.status != entry.status ||
        slot.has_emergency != entry.has_emergency ||
        std::memcmp(&entry, slot.numbers.data(), number_bytes) != 0) [[unlikely]] {
      break;
    }
    // The statuses of consecutive subjects are unpredictable, so none of this may branch on them.
    const PairHistory pair = pairs[subject];
    const std::uint32_t scored_count = test_bit(scored_subjects, subject) ? 1 : 0;
    const std::uint32_t live_count = entry.status == EntryStatus::live ? 1 : 0;
    const IncidentTimeS shown_s = std::array{
        entry.fix_time_s, pair.newest_shown_s}[entry.status == EntryStatus::unknown ? 1 : 0];
    if ((status_tests[static_cast<std::size_t>(entry.status)].find_differences(pair) |
         scoring_tests[scored_count].find_differences(pair)) != 0 ||
        shown_s < pair.newest_shown_s) [[unlikely]] {
      break;
    }
    pairs[subject].newest_shown_s = shown_s;
    slot.scored_count += scored_count;
    counts.add_entries(scored_count, scored_count & live_count);
    first_unrecovered = unrecovered_count == 0 ? subject : first_unrecovered;
    unrecovered_count +=
        scored_count & ~live_count & (time_s - pair.status_change_s >= settling_s ? 1U : 0U);
  }
  tally.radios[view.observer].as_observer.add_entries(counts.scored_count, counts.live_count);
  if (unrecovered_count > 0) {
    tally.unrecovered.add_entries({unrecovered_count, {view.observer, first_unrecovered}});
  }
  return subject;
}

void SteadyEntries::flush_counts(Tally& tally) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    flush_slot(index, tally);
  }
}

void SteadyEntries::flush_slot(std::size_t index, Tally& tally) {
  Slot& slot = slots_[index];
  const std::uint32_t count = std::exchange(slot.scored_count, 0);
  if (count == 0) {
    return;
  }
  const bool is_live = slot.status == EntryStatus::live;
  tally.radios[index >> way_bit_count].as_subject.add_entries(count, is_live ? count : 0);
  ClassTally& subject_class = slot.is_aboard ? tally.aboard : tally.foot;
  if (is_live) {
    subject_class.error_cm.add_value(slot.error_cm, count);
    subject_class.radius_cm.add_value(slot.radius_cm, count);
    tally.age_ds.add_value(slot.age_ds, count);
  } else {
    subject_class.error_cm.add_infinite(count);
    subject_class.radius_cm.add_infinite(count);
    tally.age_ds.add_infinite(count);
  }
}

}  // namespace ridgeline
