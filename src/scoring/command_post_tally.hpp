#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/types.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

/// Why the command post's map does not show a person as live. See docs/report-format.md.
enum class GapCause : std::uint8_t {
  terrain,
  range,
  congestion,
  battery,
  crash,
  pause,
  no_gnss,
  partition,
  loss,
  limit_fault,
  hop_count
};
inline constexpr std::array<std::string_view, 11> gap_cause_names = {
    "terrain", "range",     "congestion", "battery",     "crash",    "pause",
    "no_gnss", "partition", "loss",       "limit_fault", "hop_count"};

constexpr std::string_view get_cause_name(GapCause cause) {
  return gap_cause_names.at(static_cast<std::size_t>(cause));
}

/// Returns the name for readers.
constexpr std::string_view get_cause_label(GapCause cause) {
  constexpr std::array<std::string_view, gap_cause_names.size()> labels = {
      "Terrain", "Out of range", "Congestion", "Battery",     "Crash",    "Pause",
      "No GNSS", "Partition",    "Frame loss", "Limit fault", "Hop count"};
  return labels.at(static_cast<std::size_t>(cause));
}

/// Indexed by `GapCause`.
using SecondsByCause = std::array<std::uint64_t, gap_cause_names.size()>;

/// Returns the causes with a non-zero count, in descending order of it.
std::vector<GapCause> rank_causes(const SecondsByCause& seconds);

struct Diagnosis {
  GapCause cause = GapCause::congestion;
  /// The radio that has the fault: the person's own, the command post's, or one between them.
  std::optional<RadioId> radio{};
};

/// Consecutive seconds in which the command post does not show `radio` as live.
struct Gap {
  RadioId radio = 0;
  IncidentTimeS start_s = 0;
  IncidentTimeS duration_s = 0;
  /// The cause of most of its seconds.
  Diagnosis diagnosis;
  /// True if it lasts until the end of the run.
  bool is_open = false;
};

/// The age, at `end_s`, of the newest position of `radio` that the command post had ever shown.
struct Silence {
  RadioId radio = 0;
  IncidentTimeS duration_s = 0;
  IncidentTimeS end_s = 0;
  /// Empty if the person was still live.
  std::optional<GapCause> cause{};
};

/// What the command post showed of one person or of a group. Seconds are summed over the people.
struct GroupVisibility {
  std::uint32_t person_count = 0;
  std::uint64_t second_count = 0;
  std::uint64_t gap_count = 0;
  SecondsByCause gap_seconds{};
  Silence longest_silence;

  void add_group(const GroupVisibility& other);
  /// Both shares are NaN if `second_count` is 0.
  [[nodiscard]] double get_live_share() const;
  [[nodiscard]] double get_gap_share(GapCause cause) const;
};

/// Running radios with links to each other, at least one person, and no path to the command post.
struct Island {
  std::vector<RadioId> radios;
  TruePosition center;
  /// The closest pair of a radio in `radios` and one that has a path to the command post.
  RadioId nearest_radio = 0;
  RadioId nearest_connected_radio = 0;
  double nearest_distance_m = 0;
};

struct IslandSnapshot {
  IncidentTimeS time_s = 0;
  std::uint32_t person_count = 0;
  /// In descending order of size.
  std::vector<Island> islands;
};

struct CommandPostTally {
  /// Indexed by radio, without repeaters. The command post's element is empty.
  std::vector<GroupVisibility> people;
  std::vector<Gap> gaps;
  /// By minute: the sum over `people`, of `second_count` and `gap_seconds` only. Minutes at the end
  /// may be missing.
  std::vector<GroupVisibility> minutes;
  /// At the first second with the most people on islands.
  IslandSnapshot islands;
};

}  // namespace ridgeline
