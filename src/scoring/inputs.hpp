#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "parallel/task_runner.hpp"
#include "protocol/node.hpp"
#include "protocol/provisioning.hpp"
#include "protocol/types.hpp"
#include "scoring/bit_matrix.hpp"
#include "scoring/contract.hpp"
#include "zones/plane_polygon.hpp"

/// What a host tells the scorer. All times are true scenario times; `IncidentTimeS` 0 is time 0.
namespace ridgeline {

/// Rosters up to this size have the stricter rebuild limit and default contract.
inline constexpr std::uint32_t small_roster_size = 400;

struct CrewSetup {
  std::string name;
  std::vector<RadioId> members;
};

struct DivisionSetup {
  std::string name;
  std::vector<CrewSetup> crews;
};

struct ZoneSetup {
  std::string id;
  std::vector<PlanePolygon> polygons_m;
};

struct ScoringSetup {
  std::string protocol_name;
  std::uint64_t seed = 0;
  std::uint32_t radio_count = 0;
  double duration_s = 0;
  RadioParameters radio;
  GnssLimits gnss;
  Budget budget;
  ContractSettings contract;
  Predictor predictor = nullptr;
  /// Receives views.csv, frames.csv and events.csv. Empty means no records.
  std::filesystem::path record_directory;
  std::vector<RadioId> recorded_observers;
  /// Roster names, indexed by radio. Names may be empty or missing.
  std::vector<std::string> radio_names;
  std::optional<RadioId> command_post;
  /// All people except the command post. Empty without `command_post`.
  std::vector<DivisionSetup> divisions;
  bool has_terrain = false;
  /// One for each repeater. Repeaters are the last radios.
  std::vector<Budget> repeater_budgets;
  std::vector<ZoneSetup> zones;
  /// Only for the classification of `zones`.
  MotionLimits motion;
  /// The numbers that a second device uses at some time. See `ViolationLog::duplicated_subjects`.
  std::vector<RadioId> duplicated_subjects;

  [[nodiscard]] std::uint32_t get_person_count() const {
    return radio_count - static_cast<std::uint32_t>(repeater_budgets.size());
  }
  /// False for a repeater, unless it is the command post.
  [[nodiscard]] bool has_map_reader(RadioId radio_id) const {
    return radio_id < get_person_count() || radio_id == command_post;
  }
  /// The instant at which the run ends belongs to the last minute.
  [[nodiscard]] std::size_t get_minute_index(IncidentTimeS time_s) const {
    return static_cast<std::size_t>(time_s > 0 && time_s >= duration_s ? time_s - 1 : time_s) / 60;
  }
  [[nodiscard]] const Budget& get_budget(RadioId radio_id) const {
    return radio_id < get_person_count() ? budget : repeater_budgets[radio_id - get_person_count()];
  }
};

struct TruePosition {
  double east_m = 0;
  double north_m = 0;
};

inline constexpr double min_scored_margin_db = 3;

/// Returns true if a link with these values at full power can be part of a scored pair's path.
constexpr bool is_scored_link(double margin_db, double loss, double max_loss = 0.30) {
  return margin_db >= min_scored_margin_db && loss <= max_loss;
}

/// The links that geometry alone allows, at a second in which a partition or loss may remove some.
struct LinksInRange {
  /// A superset of `GroundTruth::links`.
  BitMatrix links;
  /// Returns true if a link's loss is too high for `is_scored_link`. Valid in `begin_second`.
  std::function<bool(RadioId, RadioId)> is_lossy;
};

/// The state of the world at one whole second. Spans are indexed by radio, and are copied.
struct GroundTruth {
  IncidentTimeS time_s = 0;
  std::span<const TruePosition> positions;
  /// The tracks' `aboard` flag, 0 or 1.
  std::span<const std::uint8_t> is_aboard;
  /// Remaining share of `Budget::battery_wh`.
  std::span<const double> battery_shares;
  /// Symmetric: cell (a, b) is set if `is_scored_link` holds and no partition separates a and b.
  /// The state of the two radios does not matter.
  BitMatrix links;
  /// May be empty if it equals `links`, or without `ScoringSetup::command_post`.
  std::optional<LinksInRange> links_in_range{};
  /// For each radio a with a fault of its receiver, cell (a, b) is set if the link would be in
  /// `links` without that fault. So b still hears a. Empty without such faults.
  std::optional<BitMatrix> one_way_links{};
  /// Runs the parts of the search for scored paths.
  TaskRunner run_parts = run_serially;
};

/// Computes the entries of a view on demand.
class EntrySource {
 public:
  virtual ~EntrySource() = default;
  virtual MapEntry get_entry(RadioId subject) = 0;
};

/// One observer's map, as returned by `Node::get_view`.
struct ObserverView {
  RadioId observer = 0;
  /// The exact time of the view, less than 1 s from `GroundTruth::time_s`.
  std::int64_t time_us = 0;
  /// May be empty if there is a `source`, unless `Scorer::needs_entries`.
  std::span<const MapEntry> entries;
  /// Positions at `time_us`. May be empty if `time_us` equals `GroundTruth::time_s`.
  std::span<const TruePosition> true_positions;
  bool is_relay = false;
  /// Not empty for a summary of a view, which has one bit per subject here. An entry without its
  /// bit has passed `find_unverified_subjects`, and has only `status` and `fix_time_s`. A summary
  /// adds nothing to the histograms of error, radius and age.
  std::span<const std::uint64_t> complete_subjects{};
  /// If not empty, the result of `Node::fill_view_keys`. `source` then has the entries.
  std::span<const ViewKey> keys{};
  EntrySource* source = nullptr;

  [[nodiscard]] std::size_t get_size() const {
    return entries.empty() ? keys.size() : entries.size();
  }
  [[nodiscard]] MapEntry get_entry(RadioId subject) const {
    return entries.empty() ? source->get_entry(subject) : entries[subject];
  }
  [[nodiscard]] bool is_summary() const { return !complete_subjects.empty(); }
};

/// A change of one radio's effective state: overlapping faults give one begin and one end event.
enum class RadioEvent : std::uint8_t {
  /// Also at time 0. A boot ends a pause; record `pause` again if it continues.
  boot,
  crash,
  /// The storage was emptied or rolled back. Recorded between `crash` and `boot`.
  storage_lost,
  pause,
  resume,
  gnss_outage_begin,
  gnss_outage_end,
  /// A partition that separated this radio from others ended. One radio's event is sufficient.
  partition_heal,
  /// A fault that breaks the `[motion]` or `[gnss]` limits of this radio.
  limit_fault_begin,
  limit_fault_end,
  emergency_raise,
  emergency_clear,
  /// The battery is full from the first event to the second, which starts a shift.
  battery_change_begin,
  battery_change_end
};

struct SentFrame {
  RadioId radio = 0;
  std::int64_t start_us = 0;
  /// Without `RadioParameters::overhead_bytes`.
  std::uint32_t payload_bytes = 0;
  double power_dbm = 0;
  bool is_relayed = false;
  PurposeBytes purpose_bytes{};
};

}  // namespace ridgeline
