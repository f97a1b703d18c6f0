#include "protocol/dissemination/load_level.hpp"

#include "protocol/tracking/reporter.hpp"

namespace ridgeline::core {

std::uint8_t estimate_load_level(const Context& context, const SubjectTable& table, IncidentTimeS time_s, bool is_partial) {
  int live_count = 0;
  int aboard_count = 0;
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    const Track& track = table[subject].track;
    if (track.confirmed_time_s != no_time &&
        std::int64_t{time_s - track.confirmed_time_s} * 1000 < stale_age_ms) {
      ++live_count;
      aboard_count += track.motion != foot_motion ? 1 : 0;
    }
  }
  // A radio that has only a part of the map assumes that the rest is alike.
  const int radio_count = table.get_size();
  return is_partial && live_count > 0
             ? get_load_level(context, aboard_count * radio_count / live_count, radio_count)
             : get_load_level(context, aboard_count, live_count);
}

}  // namespace ridgeline::core
