#pragma once

#include <random>

#include "protocol/state/notice.hpp"

namespace ridgeline::core {

/// Draws from few values in each field, so that ties and related lineages are frequent.
inline Notice draw_notice(std::mt19937_64& random) {
  const auto draw = [&](std::uint32_t count) {
    return static_cast<std::uint32_t>(random() % count);
  };
  Notice notice{static_cast<IncidentTimeS>(1 + draw(3)), draw(2) == 0,
                static_cast<std::uint16_t>(draw(2))};
  notice.is_first_raise = notice.is_raised && draw(2) == 0;
  if (draw(4) > 0) {
    const std::uint32_t first_generation = 1 + draw(2);
    const std::uint32_t series = (1 + draw(2)) * generation_count + first_generation;
    notice.lineage = series * generation_count + first_generation + draw(2);
    notice.lineage_root = static_cast<std::uint16_t>(1 + draw(2) + draw(2) * merged_root_bit);
    notice.is_provisional_raise = notice.is_raised && draw(4) > 0;
    notice.latest_time_s = notice.is_provisional_raise ? static_cast<IncidentTimeS>(draw(4)) : 0;
  }
  return notice;
}

/// Unlike `operator==`, it covers all fields.
inline auto list_fields(const Notice& notice) {
  return std::tuple(notice.get_order_key(), notice.is_first_raise, notice.latest_time_s);
}

}  // namespace ridgeline::core
