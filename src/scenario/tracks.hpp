#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <ostream>
#include <span>
#include <vector>

#include "protocol/provisioning.hpp"
#include "scenario/bounds.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

inline constexpr double max_coordinate_m = max_coordinate_cm / 100.0;

struct TrackRow {
  double time_s = 0;
  Vector2 position_m;
  bool is_aboard = false;
  friend bool operator==(const TrackRow&, const TrackRow&) = default;
};

/// Ground truth of one radio at one time.
struct TrackState {
  Vector2 position_m;
  /// Velocity of the segment just traveled: zero at time 0 and after the last row.
  Vector2 velocity_mps;
  bool is_aboard = false;
};

/// One radio's movement: linear between rows and constant after the last.
///
/// Storage is lossless. Leading rows at consecutive whole seconds with at most four decimals take
/// 8 bytes each and are found in constant time; other rows take 32 bytes and a binary search.
class Track {
 public:
  /// The first row is at time 0 and times increase; `validate_tracks` checks both. A row with the
  /// time of the last row only replaces that row's `is_aboard`.
  void append_row(const TrackRow& row);
  void shrink_to_fit();

  [[nodiscard]] std::size_t get_row_count() const { return compact_rows_.size() + rows_.size(); }
  [[nodiscard]] TrackRow get_row(std::size_t index) const;
  /// Requires at least one row. A negative `time_s` counts as 0. Thread-safe.
  [[nodiscard]] TrackState get_state(double time_s) const;

  friend bool operator==(const Track&, const Track&) = default;

 private:
  /// Coordinates in units of 0.1 mm. The row's time is its index.
  struct CompactRow {
    std::int32_t east = 0;
    std::int32_t north = 0;
    friend bool operator==(const CompactRow&, const CompactRow&) = default;
  };

  /// Returns the index of the first row at or after `time_s`, or the row count.
  [[nodiscard]] std::size_t find_row(double time_s) const;

  std::vector<CompactRow> compact_rows_;
  std::vector<bool> compact_aboard_flags_;
  std::vector<TrackRow> rows_;
};

/// All radios' tracks, indexed by `RadioId`.
using Tracks = std::vector<Track>;

Bounds get_track_bounds(const Tracks& tracks);

/// Reads a tracks CSV file. Throws `InputError` for a malformed row or a broken motion limit.
Tracks read_tracks(const std::filesystem::path& path, const MotionLimits& limits);
/// Writes a CSV file from which `read_tracks` returns equal tracks.
void write_tracks(std::span<const Track> tracks, std::ostream& stream);
/// Applies the checks of `read_tracks` to tracks that were built in memory.
void validate_tracks(const Tracks& tracks, const MotionLimits& limits);

}  // namespace ridgeline
