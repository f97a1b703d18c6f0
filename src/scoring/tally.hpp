#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/node.hpp"
#include "scoring/blackout.hpp"
#include "scoring/command_post_tally.hpp"
#include "scoring/histogram.hpp"
#include "scoring/order_tally.hpp"
#include "scoring/violation.hpp"
#include "scoring/zone_tally.hpp"

namespace ridgeline {

/// Numbers of scored entries, one per pair and second, and of those that were live.
struct LiveCount {
  std::uint64_t scored_count = 0;
  std::uint64_t live_count = 0;

  void add_entries(std::uint64_t scored, std::uint64_t live) {
    scored_count += scored;
    live_count += live;
  }
};

/// Scored entries of one class of subjects. An entry that is not live counts as infinite.
struct ClassTally {
  Histogram error_cm;
  Histogram radius_cm;
};

/// A count of entries that had not caught up with the truth after 120 s.
struct UnrecoveredEntries {
  std::uint64_t count = 0;
  /// The lowest observer and subject among them.
  std::pair<RadioId, RadioId> first_pair{max_radio_count, max_radio_count};

  void add_entries(const UnrecoveredEntries& other) {
    count += other.count;
    first_pair = std::min(first_pair, other.first_pair);
  }
};

/// Bytes on air: frame overhead, then each `Purpose`. The unit is 1/1024 byte.
using PurposeTally = std::array<std::uint64_t, purpose_names.size() + 1>;
inline constexpr double purpose_units_per_byte = 1024;

struct UndeliveredFlag {
  RadioId radio = 0;
  double raised_s = 0;
  std::int64_t reached_map_count = 0;
  /// Other radios that ran while the flag was raised.
  std::int64_t map_count = 0;
  /// The run ended less than `settling_s` after the raise, with the flag still raised.
  bool is_inconclusive = false;
};

/// A flag that some maps showed only after they had run without it for more than `settling_s`.
struct LateFlag {
  RadioId radio = 0;
  double raised_s = 0;
  std::int64_t late_map_count = 0;
  std::uint32_t worst_delay_s = 0;
};

/// The time within which a raised flag should be on the other maps.
inline constexpr std::uint32_t flag_target_s = 15;

/// How far and how fast one raise spread, over all other maps.
struct FlagReach {
  RadioId radio = 0;
  double raised_s = 0;
  std::optional<double> cleared_s{};
  /// As in `UndeliveredFlag` and `LateFlag`.
  std::int64_t reached_map_count = 0;
  std::int64_t map_count = 0;
  bool is_inconclusive = false;
  std::int64_t late_map_count = 0;
  /// Maps that showed it only after they had run without it for more than `flag_target_s`.
  std::int64_t slow_map_count = 0;
  std::uint32_t worst_slow_delay_s = 0;
  /// The command post's map is one of those.
  bool is_post_slow = false;
  /// Empty unless the command post is another radio, and showed it.
  std::optional<std::uint32_t> post_delay_s{};

  [[nodiscard]] bool is_undelivered() const {
    return reached_map_count == 0 || reached_map_count < map_count;
  }
};

/// The seconds in which one person was cut off, by one definition.
struct CutOffTally {
  IncidentTimeS second_count = 0;
  IncidentTimeS longest_s = 0;
  /// The consecutive seconds up to the current one.
  IncidentTimeS current_s = 0;
  /// The result for the whole run.
  bool is_listed = false;
};

/// One person after the settling time. docs/report-format.md defines "cut off" and "separated".
struct PersonTally {
  /// Entries on all other maps, scored or not.
  LiveCount on_all_maps;
  IncidentTimeS second_count = 0;
  CutOffTally cut_off;
  /// Without the seconds that only a blackout explains.
  CutOffTally separated;
};

struct RadioTally {
  LiveCount as_observer;
  LiveCount as_subject;
  std::uint64_t sent_bytes = 0;
  /// The largest time on air in any 60 s window.
  std::int64_t peak_airtime_ns = 0;
};

struct MinuteTally {
  LiveCount entries;
  PurposeTally purpose_units{};
  std::uint64_t sent_bytes = 0;
  std::uint64_t second_count = 0;
  std::uint64_t relay_view_count = 0;
  UnrecoveredEntries unrecovered;
  // Scored entries, in whole meters, rounded up.
  Histogram foot_error_m;
  Histogram foot_radius_m;
  Histogram aboard_error_m;
  Histogram aboard_radius_m;
  double lowest_battery_share = 1;
};

/// Raw results of a run, or of one thread. Merging is associative and commutative.
struct Tally {
  std::vector<RadioTally> radios;
  std::vector<MinuteTally> minutes;
  ViolationLog violations;
  std::uint64_t view_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t relayed_bytes = 0;
  std::uint64_t recovered_regression_count = 0;
  /// Scored entries, one per second, that were not live at any time in the last 120 s.
  UnrecoveredEntries unrecovered;
  /// Positions of silent subjects that stayed older than a neighbor's for 120 s, once each.
  UnrecoveredEntries outdated;
  ClassTally foot;
  ClassTally aboard;
  /// Scored entries, in tenths of a second, rounded up.
  Histogram age_ds;

  // Durations in seconds, rounded up. A recovery or delivery that is overdue is infinite.
  Histogram cold_start_s;
  Histogram restart_s;
  Histogram partition_heal_s;
  Histogram connected_stale_s;
  Histogram emergency_latency_s;

  /// Live entries outside their radius, for subjects under a fault that breaks the limits.
  std::uint64_t limit_fault_entry_count = 0;
  std::uint64_t limit_fault_worst_excess_cm = 0;
  std::map<RadioId, std::set<IncidentTimeS>> limit_fault_wrong_seconds;

  /// Set by `Scorer::get_tally`, and not merged.
  std::vector<UndeliveredFlag> undelivered_flags;
  std::vector<LateFlag> late_flags;
  std::vector<FlagReach> flags;
  Histogram flag_reach_s;
  std::vector<PersonTally> people;
  /// By minute: the sum of `PersonTally::on_all_maps`. Minutes at the end may be missing.
  std::vector<LiveCount> everyone_minutes;
  std::vector<Blackout> blackouts;
  CommandPostTally command_post;
  std::vector<ZoneTally> zones;
  std::vector<OrderTally> orders;
  Histogram command_acknowledgment_s;

  // Filled by the host, by reason. Merging adds the counts.
  std::map<std::string, std::uint64_t> dropped_frames;
  std::map<std::string, std::uint64_t> refusals;
};

/// Returns a live entry's value for `Tally::age_ds`.
constexpr std::uint32_t get_age_ds(const MapEntry& entry) { return (entry.age_ms + 99) / 100; }

/// Adds `other` to `total`. A default-constructed `Tally` is the identity.
void merge_tally(Tally& total, const Tally& other);

}  // namespace ridgeline
