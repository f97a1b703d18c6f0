#include "scoring/steady_entries.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "protocol/platform/hash.hpp"
#include "protocol/platform/prefetch.hpp"
#include "protocol/platform/vector_clones.hpp"

namespace ridgeline {
namespace {

std::uint64_t get_bits(PairHistory pair) { return std::bit_cast<std::uint64_t>(pair); }

/// Adding this to `Slot::pair_bits` counts one entry.
std::uint64_t get_count_unit() { return get_bits({.newest_shown_s = 0, .status_change_s = 1}); }

/// Covers all fields that the checks read.
ViewKey hash_entry(const MapEntry& entry, IncidentTimeS time_s) {
  std::array<std::uint64_t, 4> numbers{};
  static_assert(sizeof(numbers) == offsetof(MapEntry, motion));
  std::memcpy(numbers.data(), &entry, sizeof(numbers));
  std::uint64_t hash = 2 * static_cast<std::uint64_t>(entry.status) + (entry.has_emergency ? 1 : 0);
  hash = core::mix_bits(hash);
  for (const std::uint64_t number : numbers) {
    hash = core::mix_bits(hash ^ number);
  }
  // The way follows the confirmation's time, so that a report keeps its slot in the CPU cache.
  const std::uint32_t confirmed_s = static_cast<std::uint32_t>(time_s) - entry.age_ms / 1000;
  return make_view_key(hash, confirmed_s * 0x9e37'79b1U >> 29U);
}

/// One bit per pair.
struct PairWords {
  std::uint64_t was_live_since_boot = 0;
  std::uint64_t is_connected_stale = 0;
  /// `is_live` has not changed for `settling_s`.
  std::uint64_t is_settled = 0;
};

RIDGELINE_VECTOR_CLONES
PairWords collect_pair_words(std::span<const PairHistory> pairs, IncidentTimeS time_s) {
  // The compiler vectorizes masks, but no bit fields.
  const int count_shift = std::countr_zero(get_count_unit());
  const std::uint64_t time_mask =
      get_bits({.newest_shown_s = 0, .status_change_s = PairHistory::max_status_change_s});
  const int was_live_shift =
      std::countr_zero(get_bits({.newest_shown_s = 0, .was_live_since_boot = true}));
  const int stale_shift =
      std::countr_zero(get_bits({.newest_shown_s = 0, .is_connected_stale = true}));
  const auto unsettled_s = static_cast<std::uint64_t>(std::max(0, time_s - settling_s + 1));
  std::uint64_t was_live_word = 0;
  std::uint64_t stale_word = 0;
  std::uint64_t settled_word = 0;
  for (std::uint64_t index = 0; index < pairs.size(); ++index) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, &pairs[index], sizeof(bits));
    was_live_word |= (bits >> was_live_shift & 1U) << index;
    stale_word |= (bits >> stale_shift & 1U) << index;
    settled_word |= (((bits & time_mask) >> count_shift) - unsettled_s) >> 63U << index;
  }
  return {was_live_word, stale_word, settled_word};
}

}  // namespace

void SteadyEntries::begin_view(const World& world, const ObserverView& view) {
  salt_ = core::mix_bits(static_cast<std::uint64_t>(world.time_s));
  keys_ = view.keys;
  if (keys_.empty()) {
    hashed_keys_.resize(view.entries.size());
    std::ranges::transform(view.entries, hashed_keys_.begin(),
                           [&](const MapEntry& entry) { return hash_entry(entry, world.time_s); });
    keys_ = hashed_keys_;
  }
  slots_.resize(keys_.size() * view_way_count);
  values_.resize(slots_.size());
}

void SteadyEntries::add_checked_entry(const World& world, RadioId subject, const MapEntry& entry,
                                      std::uint32_t error_cm, Tally& tally) {
  const std::size_t index = get_slot_index(subject);
  flush_slot(index, tally);
  const bool is_known = entry.status != EntryStatus::unknown;
  slots_[index] = {keys_[subject] ^ salt_,
                   get_bits({.newest_shown_s = is_known ? entry.fix_time_s : no_time_s,
                             .is_live = entry.status == EntryStatus::live,
                             .was_shown_since_boot = is_known})};
  values_[index] = {error_cm, entry.radius_cm, get_age_ds(entry), world.is_aboard[subject] != 0};
}

/// Most of a large simulation's entries need nothing else, so this loop has no branches.
inline SteadyEntries::Result SteadyEntries::compare_pairs(std::size_t first_subject,
                                                          std::span<const PairHistory> pairs,
                                                          std::uint64_t scored_word) {
  const std::uint64_t compared_mask = get_bits({.newest_shown_s = -1,
                                                .is_live = true,
                                                .was_shown_since_boot = true,
                                                .is_storage_lost = true,
                                                .has_regressed = true});
  const int live_shift = std::countr_zero(get_bits({.newest_shown_s = 0, .is_live = true}));
  const ViewKey* const keys = &keys_[first_subject];
  Slot* const slots = &slots_[first_subject];
  const std::size_t radio_count = keys_.size();
  const ViewKey salt = salt_;
  std::uint64_t rejected_word = 0;
  std::uint64_t live_word = 0;
  scored_word <<= bits_per_word - pairs.size();
  for (std::size_t index = pairs.size(); index-- > 0; scored_word *= 2) {
    Slot& slot = slots[get_view_way(keys[index]) * radio_count + index];
    const std::uint64_t bits = get_bits(pairs[index]);
    const std::uint64_t difference =
        (slot.key ^ keys[index] ^ salt) | ((slot.pair_bits ^ bits) & compared_mask);
    rejected_word = 2 * rejected_word + (difference != 0 ? 1 : 0);
    live_word = 2 * live_word + (bits >> live_shift & 1U);
    slot.pair_bits += (scored_word >> 63U) * get_count_unit();
  }
  return {rejected_word, live_word};
}

inline bool SteadyEntries::advance_pair(std::size_t subject, PairHistory& pair) const {
  const Slot& slot = slots_[get_slot_index(subject)];
  const auto expected = std::bit_cast<PairHistory>(slot.pair_bits);
  if (slot.key != (keys_[subject] ^ salt_) || pair.is_live != expected.is_live ||
      pair.was_shown_since_boot != expected.was_shown_since_boot) {
    return false;
  }
  if (!expected.was_shown_since_boot) {
    return true;
  }
  if (pair.is_storage_lost || pair.has_regressed || pair.newest_shown_s > expected.newest_shown_s) {
    return false;
  }
  pair.newest_shown_s = expected.newest_shown_s;
  return true;
}

SteadyEntries::Result SteadyEntries::accept_entries(const World& world, RadioId observer,
                                                    std::size_t first_subject,
                                                    std::uint64_t scored_word, bool is_rebuild_due,
                                                    ObserverHistory& history, Tally& tally) {
  const std::size_t count = std::min(bits_per_word, keys_.size() - first_subject);
  const std::span pairs = std::span(history.pairs).subspan(first_subject, count);
  core::prefetch_values(
      std::span<const PairHistory>(history.pairs)
          .subspan(std::min(first_subject + pair_prefetch_distance, history.pairs.size() - count),
                   count));
  const auto [differing_word, live_word] = compare_pairs(first_subject, pairs, scored_word);
  std::uint64_t rejected_word = 0;
  visit_set_bits(std::array{differing_word}, [&](std::size_t index) {
    rejected_word |= std::uint64_t{!advance_pair(first_subject + index, pairs[index])} << index;
  });

  if (const std::uint64_t not_live_word =
          ~(live_word | rejected_word) & ~std::uint64_t{0} >> (bits_per_word - count);
      not_live_word != 0) {
    const PairWords words = collect_pair_words(pairs, world.time_s);
    rejected_word |= not_live_word & ~scored_word & words.is_connected_stale;
    const auto get_first_subject = [&](std::uint64_t word) {
      return static_cast<RadioId>(first_subject + std::countr_zero(word));
    };
    if (const std::uint64_t overdue_word = not_live_word & scored_word & ~words.was_live_since_boot;
        is_rebuild_due && overdue_word != 0 &&
        !tally.violations.count_late_violations(
            {world.get_time_us(), observer, get_first_subject(overdue_word), Check::rebuild, {}},
            std::popcount(overdue_word))) {
      rejected_word |= overdue_word;
    }
    if (const std::uint64_t word = not_live_word & scored_word & words.is_settled & ~rejected_word;
        word != 0) {
      tally.unrecovered.add_entries(
          {static_cast<std::uint64_t>(std::popcount(word)), {observer, get_first_subject(word)}});
    }
  }

  visit_set_bits(std::array{rejected_word & scored_word}, [&](std::size_t index) {
    slots_[get_slot_index(first_subject + index)].pair_bits -= get_count_unit();
  });
  scored_word &= ~rejected_word;
  tally.radios[observer].as_observer.add_entries(std::popcount(scored_word),
                                                 std::popcount(scored_word & live_word));
  return {rejected_word, live_word};
}

void SteadyEntries::flush_counts(Tally& tally) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    flush_slot(index, tally);
  }
}

void SteadyEntries::flush_slot(std::size_t index, Tally& tally) {
  const auto pair = std::bit_cast<PairHistory>(slots_[index].pair_bits);
  const std::uint32_t count = pair.status_change_s;
  if (count == 0) {
    return;
  }
  slots_[index].pair_bits -= count * get_count_unit();
  const SlotValues& values = values_[index];
  tally.radios[index % tally.radios.size()].as_subject.add_entries(count, pair.is_live ? count : 0);
  ClassTally& subject_class = values.is_aboard ? tally.aboard : tally.foot;
  if (pair.is_live) {
    subject_class.error_cm.add_value(values.error_cm, count);
    subject_class.radius_cm.add_value(values.radius_cm, count);
    tally.age_ds.add_value(values.age_ds, count);
  } else {
    subject_class.error_cm.add_infinite(count);
    subject_class.radius_cm.add_infinite(count);
    tally.age_ds.add_infinite(count);
  }
}

}  // namespace ridgeline
