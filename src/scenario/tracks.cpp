#include "scenario/tracks.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

namespace ridgeline {
namespace {

constexpr double compact_units_per_meter = 10'000;

/// Returns the coordinate in compact units, if that conversion is lossless.
std::optional<std::int32_t> to_compact_units(double coordinate_m) {
  const double scaled = coordinate_m * compact_units_per_meter;
  if (!(std::abs(scaled) < std::numeric_limits<std::int32_t>::max() - 1)) {
    return std::nullopt;
  }
  const auto units = static_cast<std::int32_t>(scaled + std::copysign(0.5, scaled));
  if (units / compact_units_per_meter != coordinate_m) {
    return std::nullopt;
  }
  return units;
}

}  // namespace

void Track::append_row(const TrackRow& row) {
  const auto compact_row_count = static_cast<double>(compact_rows_.size());
  if (!rows_.empty() && row.time_s == rows_.back().time_s) {
    rows_.back().is_aboard = row.is_aboard;
    return;
  }
  if (!compact_rows_.empty() && row.time_s == compact_row_count - 1) {
    compact_aboard_flags_.back() = row.is_aboard;
    return;
  }
  if (rows_.empty() && row.time_s == compact_row_count) {
    const auto east = to_compact_units(row.position_m.east);
    const auto north = to_compact_units(row.position_m.north);
    if (east && north) {
      compact_rows_.push_back({*east, *north});
      compact_aboard_flags_.push_back(row.is_aboard);
      return;
    }
  }
  rows_.push_back(row);
}

void Track::shrink_to_fit() {
  compact_rows_.shrink_to_fit();
  compact_aboard_flags_.shrink_to_fit();
  rows_.shrink_to_fit();
}

TrackRow Track::get_row(std::size_t index) const {
  if (index >= compact_rows_.size()) {
    return rows_[index - compact_rows_.size()];
  }
  const CompactRow& row = compact_rows_[index];
  return {static_cast<double>(index),
          {row.east / compact_units_per_meter, row.north / compact_units_per_meter},
          compact_aboard_flags_[index]};
}

std::size_t Track::find_row(double time_s) const {
  if (time_s <= static_cast<double>(compact_rows_.size()) - 1) {
    const auto index = static_cast<std::size_t>(time_s);
    return index + (static_cast<double>(index) < time_s ? 1 : 0);
  }
  const auto row = std::partition_point(rows_.begin(), rows_.end(), [&](const TrackRow& candidate) {
    return candidate.time_s < time_s;
  });
  return compact_rows_.size() + static_cast<std::size_t>(row - rows_.begin());
}

TrackState Track::get_state(double time_s) const {
  const std::size_t end_index = find_row(std::max(time_s, 0.0));
  if (end_index == 0 || end_index == get_row_count()) {
    const TrackRow row = get_row(end_index == 0 ? 0 : end_index - 1);
    return {row.position_m, {}, row.is_aboard};
  }
  const TrackRow start = get_row(end_index - 1);
  const TrackRow end = get_row(end_index);
  const Vector2 velocity_mps = (end.position_m - start.position_m) / (end.time_s - start.time_s);
  if (time_s == end.time_s) {
    return {end.position_m, velocity_mps, end.is_aboard};
  }
  return {start.position_m + velocity_mps * (time_s - start.time_s), velocity_mps, start.is_aboard};
}

Bounds get_track_bounds(const Tracks& tracks) {
  Bounds bounds;
  for (const Track& track : tracks) {
    for (std::size_t index = 0; index < track.get_row_count(); ++index) {
      bounds.include(track.get_row(index).position_m);
    }
  }
  return bounds;
}

}  // namespace ridgeline
