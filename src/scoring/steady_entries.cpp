#include "scoring/steady_entries.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "protocol/platform/prefetch.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t number_bytes = offsetof(MapEntry, motion);

std::uint32_t get_flags(const PairHistory& pair) {
  return std::bit_cast<std::array<std::uint32_t, 2>>(pair)[1];
}

/// Returns the flags that must be set, and those that must be clear, in a history that an entry
/// with `status` neither changes nor contradicts.
std::pair<PairHistory, PairHistory> get_steady_flags(EntryStatus status) {
  if (status == EntryStatus::unknown) {
    return {{}, {.is_live = true, .was_shown_since_boot = true}};
  }
  const bool is_live = status == EntryStatus::live;
  return {{.is_live = is_live, .was_shown_since_boot = true},
          {.is_live = !is_live,
           .is_storage_lost = true,
           .has_regressed = true,
           .is_connected_stale = is_live}};
}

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
  const auto [set_flags, clear_flags] = get_steady_flags(entry.status);
  slot.flag_values = get_flags(set_flags);
  slot.flag_mask = slot.flag_values | get_flags(clear_flags);
  const bool is_unknown = entry.status == EntryStatus::unknown;
  slot.max_shown_s = is_unknown ? std::numeric_limits<IncidentTimeS>::max() : entry.fix_time_s;
  slot.fix_time_s = is_unknown ? no_time_s : entry.fix_time_s;
  slot.status = entry.status;
  slot.has_emergency = entry.has_emergency;
  slot.is_aboard = world.is_aboard[subject] != 0;
}

inline bool SteadyEntries::Slot::accepts_entry(const MapEntry& entry, const PairHistory& pair,
                                               IncidentTimeS now_s) const {
  return time_s == now_s && status == entry.status && has_emergency == entry.has_emergency &&
         std::memcmp(&entry, numbers.data(), number_bytes) == 0 &&
         (get_flags(pair) & flag_mask) == flag_values && pair.newest_shown_s <= max_shown_s;
}

std::uint64_t SteadyEntries::accept_entries(const World& world, const ObserverView& view,
                                            std::size_t first_subject, std::uint64_t scored_word,
                                            bool is_rebuild_due, ObserverHistory& history,
                                            Tally& tally) {
  const std::size_t count = std::min(bits_per_word, view.entries.size() - first_subject);
  const MapEntry* const entries = &view.entries[first_subject];
  PairHistory* const pairs = &history.pairs[first_subject];
  const IncidentTimeS time_s = world.time_s;
  std::array<Slot*, bits_per_word> slots;
  for (std::size_t index = 0; index < count; ++index) {
    slots[index] = &slots_[get_slot_index(first_subject + index, entries[index], time_s)];
    __builtin_prefetch(slots[index]);
  }
  core::prefetch_values(
      std::span<const PairHistory>(history.pairs)
          .subspan(std::min(first_subject + pair_prefetch_distance, history.pairs.size() - count),
                   count));

  // The statuses of consecutive subjects are unpredictable, so this loop does not branch on them.
  std::uint64_t rejected_word = 0;
  std::uint64_t not_live_word = 0;
  for (std::size_t index = count; index-- > 0;) {
    Slot& slot = *slots[index];
    not_live_word *= 2;
    if (!slot.accepts_entry(entries[index], pairs[index], time_s)) [[unlikely]] {
      rejected_word |= std::uint64_t{1} << index;
      continue;
    }
    not_live_word += slot.status != EntryStatus::live ? 1 : 0;
    pairs[index].newest_shown_s = std::max(pairs[index].newest_shown_s, slot.fix_time_s);
    slot.scored_count += (scored_word >> index) & 1U;
  }

  std::uint64_t unrecovered_word = 0;
  visit_set_bits(std::array{not_live_word & scored_word}, [&](std::size_t index) {
    if (is_rebuild_due && !pairs[index].was_live_since_boot) [[unlikely]] {
      --slots[index]->scored_count;
      rejected_word |= std::uint64_t{1} << index;
    } else {
      unrecovered_word |= std::uint64_t{time_s - pairs[index].status_change_s >= settling_s}
                          << index;
    }
  });
  visit_set_bits(std::array{not_live_word & ~scored_word}, [&](std::size_t index) {
    rejected_word |= std::uint64_t{pairs[index].is_connected_stale} << index;
  });

  scored_word &= ~rejected_word;
  tally.radios[view.observer].as_observer.add_entries(std::popcount(scored_word),
                                                      std::popcount(scored_word & ~not_live_word));
  if (unrecovered_word != 0) {
    tally.unrecovered.add_entries(
        {static_cast<std::uint64_t>(std::popcount(unrecovered_word)),
         {view.observer, first_subject + std::countr_zero(unrecovered_word)}});
  }
  return rejected_word;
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
    MapEntry entry;
    std::memcpy(static_cast<void*>(&entry), slot.numbers.data(), number_bytes);
    subject_class.error_cm.add_value(slot.error_cm, count);
    subject_class.radius_cm.add_value(entry.radius_cm, count);
    tally.age_ds.add_value(get_age_ds(entry), count);
  } else {
    subject_class.error_cm.add_infinite(count);
    subject_class.radius_cm.add_infinite(count);
    tally.age_ds.add_infinite(count);
  }
}

}  // namespace ridgeline
