#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scoring/inputs.hpp"
#include "scoring/observer_history.hpp"
#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// One thread's fast path of `check_entries`, for views at a whole second.
///
/// All observers show one of a few entries for a subject. An entry is steady if one with the same
/// `ViewKey` has passed the full checks in this second, and it changes nothing in its `PairHistory`
/// but `newest_shown_s`. Equal entries are tallied together.
class SteadyEntries {
 public:
  /// One bit for each of 64 subjects.
  struct Result {
    /// These need the full checks. The caller ignores the bit of the observer.
    std::uint64_t rejected_word = 0;
    /// Valid for the other entries.
    std::uint64_t live_word = 0;
  };

  /// Call before the other methods. `view` must outlive those calls. If it has no keys, hashes of
  /// its entries stand for them.
  void begin_view(const World& world, const ObserverView& view);
  /// Requires that `entry` has passed the checks that do not read a `PairHistory`, and would pass
  /// them in any view at `world.time_s`. `error_cm` is valid for a live entry.
  void add_checked_entry(const World& world, RadioId subject, const MapEntry& entry,
                         std::uint32_t error_cm, Tally& tally);
  /// Counts the steady entries among up to 64 subjects from `first_subject` on.
  Result accept_entries(const World& world, RadioId observer, std::size_t first_subject,
                        std::uint64_t scored_word, bool is_rebuild_due, ObserverHistory& history,
                        Tally& tally);
  /// Adds the counted entries to `tally`, which is incomplete until then.
  void flush_counts(Tally& tally);

 private:
  /// What each pair reads of a checked entry.
  struct Slot {
    /// Includes `salt_`.
    ViewKey key = 0;
    /// The bits of a `PairHistory` that the entry does not change. Its `status_change_s` is the
    /// number of scored entries that are not yet in the tally.
    std::uint64_t pair_bits = 0;
  };
  struct SlotValues {
    std::uint32_t error_cm = 0;
    std::uint32_t radius_cm = 0;
    std::uint32_t age_ds = 0;
    bool is_aboard = false;
  };

  [[nodiscard]] std::size_t get_slot_index(std::size_t subject) const {
    return get_view_way(keys_[subject]) * keys_.size() + subject;
  }
  /// Counts each of `pairs` with a bit in `scored_word` in its slot, even if it is rejected.
  Result compare_pairs(std::size_t first_subject, std::span<const PairHistory> pairs,
                       std::uint64_t scored_word);
  /// Returns true if the entry is steady although `pair` differs from its slot, and updates `pair`.
  bool advance_pair(std::size_t subject, PairHistory& pair) const;
  void flush_slot(std::size_t index, Tally& tally);

  std::span<const ViewKey> keys_;
  std::vector<ViewKey> hashed_keys_;
  /// Distinguishes the keys of different seconds.
  ViewKey salt_ = 0;
  /// By way, then by subject. Consecutive subjects mostly have the same way. Both are empty until
  /// the first view.
  std::vector<Slot> slots_;
  std::vector<SlotValues> values_;
};

}  // namespace ridgeline
