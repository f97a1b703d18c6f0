#pragma once

#include <array>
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
/// All observers show one of a few entries for a subject. An entry is steady if an equal one has
/// passed the full checks in this second, and it changes nothing in its `PairHistory` but
/// `newest_shown_s`. Equal entries are tallied together.
class SteadyEntries {
 public:
  explicit SteadyEntries(std::size_t radio_count) : slots_(radio_count << way_bit_count) {}

  /// Requires that `entry` has passed the checks that do not read a `PairHistory`, and would pass
  /// them in any view at `world.time_s`. `error_cm` is valid for a live entry.
  void add_checked_entry(const World& world, RadioId subject, const MapEntry& entry,
                         std::uint32_t error_cm, Tally& tally);
  /// Counts the steady entries among up to 64 subjects from `first_subject` on. Returns a bit for
  /// each entry that needs the full checks. The caller ignores the bit of the observer.
  std::uint64_t accept_entries(const World& world, const ObserverView& view,
                               std::size_t first_subject, std::uint64_t scored_word,
                               bool is_rebuild_due, ObserverHistory& history, Tally& tally);
  /// Adds the counted entries to `tally`, which is incomplete until then.
  void flush_counts(Tally& tally);

 private:
  static constexpr unsigned way_bit_count = 3;

  struct alignas(64) Slot {
    /// The bytes of a `MapEntry` from `fix_time_s` to `age_ms`: all numbers that the checks read.
    std::array<std::uint64_t, 4> numbers{};
    IncidentTimeS time_s = no_time_s;
    /// The entry is steady if the flags of the `PairHistory` have `flag_values` within `flag_mask`,
    /// and its `newest_shown_s` is at most `max_shown_s`.
    std::uint32_t flag_mask = 0;
    std::uint32_t flag_values = 0;
    IncidentTimeS max_shown_s = 0;
    /// `no_time_s` for an unknown entry.
    IncidentTimeS fix_time_s = no_time_s;
    std::uint32_t error_cm = 0;
    /// The number of scored entries that are not yet in the tally.
    std::uint32_t scored_count = 0;
    EntryStatus status = EntryStatus::unknown;
    bool has_emergency = false;
    bool is_aboard = false;

    [[nodiscard]] bool accepts_entry(const MapEntry& entry, const PairHistory& pair,
                                     IncidentTimeS now_s) const;
  };

  static std::size_t get_slot_index(std::size_t subject, const MapEntry& entry,
                                    IncidentTimeS time_s);
  void flush_slot(std::size_t index, Tally& tally);

  std::vector<Slot> slots_;
};

}  // namespace ridgeline
