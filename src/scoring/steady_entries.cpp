#include "scoring/steady_entries.hpp"

#include <cstring>

namespace ridgeline {
namespace {

/// The fields from `fix_time_s` to `estimate_time_s`, which are compared as one block.
constexpr std::size_t position_bytes = offsetof(MapEntry, radius_cm);
static_assert(position_bytes == offsetof(ExpectedEntry, min_age_ms));
static_assert(offsetof(MapEntry, fix_position) == offsetof(ExpectedEntry, fix_position));
static_assert(offsetof(MapEntry, estimate) == offsetof(ExpectedEntry, estimate));
static_assert(offsetof(MapEntry, estimate_time_s) == offsetof(ExpectedEntry, estimate_time_s));
/// Those fields, `radius_cm` and `age_ms`: all numbers that the scorer reads.
constexpr std::size_t number_bytes = offsetof(MapEntry, motion);

bool continues_live(const MapEntry& entry, const PairHistory& pair, IncidentTimeS time_s) {
  return entry.status == EntryStatus::live && !entry.has_emergency && pair.is_live &&
         !pair.has_regressed && entry.fix_time_s >= pair.newest_shown_s &&
         entry.estimate_time_s == time_s;
}

}  // namespace

std::size_t SteadyEntries::accept_entries(const World& world, const ObserverView& view,
                                          std::span<const std::uint64_t> scored_subjects,
                                          std::size_t subject, ObserverHistory& history,
                                          Tally& tally) {
  // Local copies stay in registers, because no store in the loop can alias them.
  const std::span entries =
      view.entries.first(subject <= view.observer ? view.observer : view.entries.size());
  const std::span pairs(history.pairs);
  const std::span runs(runs_);
  const IncidentTimeS time_s = world.time_s;
  std::uint64_t scored_count = 0;
  for (; subject < entries.size(); ++subject) {
    __builtin_prefetch(&pairs[std::min(subject + pair_prefetch_distance, pairs.size() - 1)]);
    const MapEntry& entry = entries[subject];
    if (!continues_live(entry, pairs[subject], time_s) ||
        (std::memcmp(&entry, &runs[subject].entry, number_bytes) != 0 &&
         !start_run(world, subject, entry, tally))) [[unlikely]] {
      break;
    }
    const std::uint32_t count = test_bit(scored_subjects, subject) ? 1 : 0;
    runs[subject].scored_count += count;
    scored_count += count;
    pairs[subject].newest_shown_s = entry.fix_time_s;
  }
  tally.radios[view.observer].as_observer.add_entries(scored_count, scored_count);
  return subject;
}

void SteadyEntries::flush_runs(Tally& tally) {
  for (std::size_t subject = 0; subject < runs_.size(); ++subject) {
    flush_run(subject, tally);
  }
}

bool SteadyEntries::start_run(const World& world, std::size_t subject, const MapEntry& entry,
                              Tally& tally) {
  const auto& [newest, previous] = world.expected_entries[subject];
  const ExpectedEntry& expected = entry.fix_time_s == newest.fix_time_s ? newest : previous;
  if (std::memcmp(&entry, &expected, position_bytes) != 0 || entry.age_ms < expected.min_age_ms ||
      entry.age_ms >= live_age_limit_ms || entry.radius_cm <= expected.error_cm) {
    return false;
  }
  flush_run(subject, tally);
  runs_[subject] = {entry, expected.error_cm, 0, world.is_aboard[subject] != 0};
  return true;
}

void SteadyEntries::flush_run(std::size_t subject, Tally& tally) {
  Run& run = runs_[subject];
  if (run.scored_count == 0) {
    return;
  }
  ClassTally& subject_class = run.is_aboard ? tally.aboard : tally.foot;
  subject_class.error_cm.add_value(run.error_cm, run.scored_count);
  subject_class.radius_cm.add_value(run.entry.radius_cm, run.scored_count);
  tally.age_ds.add_value(get_age_ds(run.entry), run.scored_count);
  tally.radios[subject].as_subject.add_entries(run.scored_count, run.scored_count);
  run.scored_count = 0;
}

}  // namespace ridgeline
