#include "protocol/map_progress.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline::core {

MapProgress::MapProgress(const Context& context, const SubjectTable& table, const MapView& view)
    : context_(context),
      table_(table),
      view_(view),
      was_live_(context.is_large() ? table.get_size() : 0),
      gap_level_(context.is_large() ? max_gap_level : 0) {}

void MapProgress::update(Cycle cycle) {
  if (gap_level_ == 0) {
    return;
  }
  const Schedule& schedule = context_.schedule;
  // A track that arrives in this cycle is shown by the second after the cycle's end.
  const IncidentTimeS shown_s = schedule.get_report_time_s(cycle + 1) + 1;
  const IncidentTimeS oldest_report_s = std::max(0, shown_s - log_depth * schedule.get_round_s());
  // After these rounds, a subject without a recent step is absent, and no peer can supply it.
  const bool counts_silent = ++cycle_count_ <= log_depth * schedule.get_shard_count();
  unsigned missing_count = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (was_live_[radio]) {
      continue;
    }
    const Subject& subject = table_[radio];
    if (radio == context_.get_own_id() ||
        (std::int64_t{shown_s - subject.track.confirmed_time_s} * 1000 < stale_age_ms &&
         view_.is_confirmed_since_boot(subject.track))) {
      was_live_[radio] = true;
    } else if (counts_silent || subject.log_time_s >= oldest_report_s) {
      ++missing_count;
    }
  }
  gap_level_ =
      static_cast<std::uint8_t>(std::min<unsigned>(std::bit_width(missing_count), max_gap_level));
}

}  // namespace ridgeline::core
