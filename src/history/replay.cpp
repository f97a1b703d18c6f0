#include "history/replay.hpp"

namespace ridgeline::history {
namespace {

/// Applies the emergency events since the recording last started, which logged the active ones.
void add_emergencies(const FileReader& reader, const StoredPeriod& period, std::int64_t time_unix_s,
                     std::vector<ReplayEntry>& entries) {
  const StoredPeriod* first = &period;
  while (first != reader.get_periods().data() &&
         (first->is_continuation ||
          reader.read_events(*first, EventFilter::recording_starts).empty())) {
    --first;
  }
  for (const StoredPeriod* current = first; current <= &period; ++current) {
    for (const StoredEvent& event : reader.read_events(*current, EventFilter::emergencies)) {
      if (!event.radio || *event.radio >= entries.size() ||
          (current == &period && event.time_unix_s > time_unix_s)) {
        continue;
      }
      ReplayEntry& replayed = entries[*event.radio];
      replayed.entry.has_emergency = event.kind != event_kinds::emergency_cleared;
      replayed.is_emergency_acknowledged = event.kind == event_kinds::emergency_acknowledged;
    }
  }
}

}  // namespace

const StoredPeriod* find_period(const FileReader& reader, std::int64_t time_unix_s,
                                std::int64_t preferred_id) {
  const auto get_rank = [&](const StoredPeriod& period) {
    return std::pair(period.id == preferred_id, period.has_gnss_time);
  };
  const StoredPeriod* best = nullptr;
  for (const StoredPeriod& period : reader.get_periods()) {
    if (period.overlaps_range({time_unix_s, time_unix_s}) &&
        (best == nullptr || get_rank(period) >= get_rank(*best))) {
      best = &period;
    }
  }
  return best;
}

std::vector<ReplayEntry> replay_entries(FileReader& reader, const StoredPeriod& period,
                                        std::int64_t time_unix_s) {
  const ReachModel reach(period.motion);
  const auto offset_s = static_cast<std::int32_t>(time_unix_s - period.start_unix_s);
  std::vector<ReplayEntry> entries;
  entries.reserve(period.radio_count);
  for (std::size_t index = 0; index < period.radio_count; ++index) {
    const auto radio = static_cast<RadioId>(index);
    ReplayEntry& replayed = entries.emplace_back(ReplayEntry{reader.get_holder(period, radio)});
    const std::vector<Sample> samples = reader.read_samples(period, radio);
    const auto next = std::ranges::upper_bound(samples, offset_s, {}, &Sample::offset_s);
    if (next != samples.begin() && std::prev(next)->status != EntryStatus::unknown) {
      const Sample& sample = *std::prev(next);
      replayed.entry = age_sample(sample, offset_s, reach);
      replayed.predates_holder =
          period.start_unix_s + sample.confirmed_offset_s < replayed.holder.reissue_unix_s;
    }
  }
  add_emergencies(reader, period, time_unix_s, entries);
  return entries;
}

}  // namespace ridgeline::history
