#pragma once

#include <cstdint>
#include <span>

#include "scoring/inputs.hpp"
#include "scoring/observer_history.hpp"
#include "scoring/stale_entry_cache.hpp"
#include "scoring/steady_entries.hpp"
#include "scoring/tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// What one thread has already checked in other views.
struct EntryCaches {
  explicit EntryCaches(std::size_t radio_count) : stale(radio_count) {}

  SteadyEntries steady;
  StaleEntryCache stale;
};

/// Checks the promises about map entries for one view, updates `history`, and adds the scored
/// entries to `tally`. `scored_subjects` has one bit per subject. Returns the subjects whose
/// entries are live, which can include the observer.
RadioSet check_entries(const World& world, const ObserverView& view,
                       std::span<const std::uint64_t> scored_subjects, ObserverHistory& history,
                       EntryCaches& caches, Tally& tally);

/// Returns the subjects whose entries fail `radius`, `authenticity` or the age limits of
/// `staleness` in `world`. No further report in a subject's log can make another entry fail them.
RadioSet find_unverified_subjects(const World& world, const ObserverView& view,
                                  EntryCaches& caches);

}  // namespace ridgeline
