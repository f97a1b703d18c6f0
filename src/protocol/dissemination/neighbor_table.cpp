#include "protocol/dissemination/neighbor_table.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/hash.hpp"

namespace ridgeline::core {
namespace {

constexpr int neighbor_timeout_rounds = 2;
constexpr int near_margin_db = 30;
/// A local frame leaves a near neighbor at least this margin.
constexpr int local_margin_db = 10;

}  // namespace

void NeighborTable::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  rank_ = near_count_ = 0;
  const auto get_priority = [&](RadioId radio) {
    return mix_bits(static_cast<std::uint64_t>(cycle) * max_radio_count + radio);
  };
  const Cycle oldest_cycle = cycle - neighbor_timeout_rounds * context_.schedule.get_shard_count();
  for (RadioId radio = 0; radio < context_.provisioning.radio_count; ++radio) {
    if (entries_[radio].heard_cycle < oldest_cycle) {
      entries_[radio] = {};
    } else if (is_near(radio)) {
      ++near_count_;
      rank_ += get_priority(radio) > get_priority(context_.get_own_id()) ? 1 : 0;
    }
  }
}

void NeighborTable::record_sender(RadioId sender, float margin_db) {
  NeighborEntry& entry = entries_[sender];
  const float smoothed_db = entry.heard_cycle == never
                                ? margin_db
                                : (margin_db + static_cast<float>(entry.margin_db)) / 2;
  entry.margin_db = static_cast<std::int8_t>(std::lround(std::clamp(smoothed_db, -99.0F, 99.0F)));
  entry.heard_cycle = heard_cycle_ = cycle_;
}

bool NeighborTable::is_near(RadioId radio) const {
  return entries_[radio].margin_db >= near_margin_db;
}

bool NeighborTable::has_dependents() const {
  return std::ranges::any_of(entries_, &NeighborEntry::is_dependent);
}

std::optional<RadioId> NeighborTable::draw_near_neighbor() const {
  std::optional<RadioId> selected;
  int count = 0;
  for (RadioId radio = 0; radio < context_.provisioning.radio_count; ++radio) {
    if (is_near(radio) && context_.draw_index(++count) == 0) {
      selected = radio;
    }
  }
  return selected;
}

std::uint8_t NeighborTable::get_local_power_index() const {
  const RadioParameters& radio = context_.provisioning.radio;
  std::uint8_t index = 0;
  while (index + 1U < radio.power_level_count &&
         radio.tx_power_dbm[0] - radio.tx_power_dbm[index + 1] <= near_margin_db - local_margin_db) {
    ++index;
  }
  return index;
}

}  // namespace ridgeline::core
