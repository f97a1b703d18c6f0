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

void MapProgress::update(Cycle cycle, bool is_general_start) {
  if (gap_level_ == 0) {
    return;
  }
  const Schedule& schedule = context_.schedule;
  // A track that arrives in this cycle is shown by the second after the cycle's end.
  const IncidentTimeS shown_s = schedule.get_report_time_s(cycle + 1) + 1;
  oldest_report_s_ = std::max<IncidentTimeS>(0, shown_s - log_depth * schedule.get_round_s());
  unsigned reporting_count = 0;
  unsigned silent_count = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (was_live_[radio]) {
      continue;
    }
    const Subject& subject = table_[radio];
    if (radio == context_.get_own_id() ||
        (std::int64_t{shown_s - subject.track.confirmed_time_s} * 1000 < stale_age_ms &&
         view_.is_confirmed_since_boot(subject.track))) {
      was_live_[radio] = true;
    } else {
      ++(is_reporting(radio) ? reporting_count : silent_count);
    }
  }
  // A subject without a step may be absent. Its last known position still keeps the level above 0
  // for some rounds.
  const int shard_count = schedule.get_shard_count();
  ++cycle_count_;
  counts_silent_ = cycle_count_ <= (is_general_start ? log_depth * shard_count : shard_count + 2);
  const unsigned min_count = cycle_count_ <= log_depth * shard_count && silent_count > 0 ? 1 : 0;
  const unsigned missing_count =
      std::max(min_count, reporting_count + (counts_silent_ ? silent_count : 0));
  gap_level_ =
      static_cast<std::uint8_t>(std::min<unsigned>(std::bit_width(missing_count), max_gap_level));
}

}  // namespace ridgeline::core
