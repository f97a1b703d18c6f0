#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "medium/time.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// `old` storage is the content this long before the crash.
inline constexpr std::int64_t old_storage_age_us = 300 * microseconds_per_second;

/// The combined effect on one radio of all faults that are active.
struct RadioCondition {
  bool is_crashed = false;
  /// The radio is crashed, and its battery stays full.
  bool is_changing_battery = false;
  bool is_paused = false;
  bool has_gnss_outage = false;
  bool is_aboard_stuck = false;
  bool has_limit_fault = false;
  bool has_emergency = false;
  /// Signal passes only between radios with the same value.
  std::uint32_t partition_group = 0;
  /// The highest `loss` of the radio's loss faults, or negative without one.
  double loss = -1;
  Vector2 gnss_offset_m;
  bool is_transmitter_stuck = false;
  /// Set for all radios while any `foreign_carrier` is active.
  bool has_foreign_carrier = false;
  /// The highest value among the radio's `deaf` faults. Infinite with a stuck transmitter.
  double attenuation_db = 0;
  /// The highest value among the radio's `airborne` faults.
  double altitude_m = 0;

  /// True if a fault may keep the radio from hearing frames that reach it.
  [[nodiscard]] bool has_receiver_fault() const {
    return attenuation_db > 0 || has_foreign_carrier;
  }
  [[nodiscard]] bool is_running() const { return !is_crashed && !is_paused; }
};

enum class FaultPhase : std::uint8_t {
  /// The host saves the storage content that a later crash with `old` storage restores.
  save_storage,
  begin,
  end,
  /// A battery has run out. The step belongs to no fault of the scenario.
  battery_empty
};

struct ConditionChange {
  RadioId radio = 0;
  RadioCondition before;
  RadioCondition after;
};

struct FaultStep {
  TrueTimeUs time_us = 0;
  /// Index into `Scenario::faults`. Invalid for `battery_empty`.
  std::size_t fault_index = 0;
  FaultPhase phase = FaultPhase::begin;
  /// One element for each selected radio, in ascending order, even if an overlapping fault leaves
  /// its condition unchanged. For `save_storage`, each radio that the crash may select.
  std::vector<ConditionChange> changes;
};

/// Steps through a scenario's faults in time order, and combines those that overlap. At one instant
/// faults begin before any ends, so adjacent faults leave no gap. `scenario` must outlive it.
class FaultTracker {
 public:
  explicit FaultTracker(const Scenario& scenario);

  /// Returns the time of the next step, or `end_of_time_us`.
  [[nodiscard]] TrueTimeUs get_next_time_us() const;
  FaultStep apply_next_step();
  /// Crashes the radio when `battery_share` first is 0, until a battery change.
  std::optional<FaultStep> apply_battery_share(TrueTimeUs time_us, RadioId radio,
                                               double battery_share);
  /// Replaces the selection of a `busiest` fault that has yet to begin. `radios` must ascend.
  void set_selection(std::size_t fault_index, std::vector<RadioId> radios) {
    fixed_selections_[fault_index] = std::move(radios);
  }
  /// Records a frame for `busiest` selections, in order of start time.
  void record_frame(RadioId sender, TrueTimeUs start_us, std::size_t payload_bytes);

  [[nodiscard]] std::span<const RadioCondition> get_conditions() const { return conditions_; }
  /// Returns the radio's track with the effect of the helicopter lifts that have begun.
  [[nodiscard]] TrackState get_true_state(RadioId radio, double time_s) const;

 private:
  struct PendingStep {
    TrueTimeUs time_us = 0;
    FaultPhase phase = FaultPhase::begin;
    std::size_t fault_index = 0;
  };
  struct RecentFrame {
    TrueTimeUs start_us = 0;
    RadioId sender = 0;
    std::size_t bytes = 0;
  };

  [[nodiscard]] std::vector<RadioId> select_radios(const PendingStep& step) const;
  [[nodiscard]] std::vector<RadioId> rank_by_sent_bytes(TrueTimeUs now_us) const;
  [[nodiscard]] RadioCondition combine_faults(RadioId radio);

  const Scenario* scenario_;
  std::vector<PendingStep> steps_;
  std::size_t next_step_index_ = 0;
  std::deque<RecentFrame> recent_frames_;
  /// By fault index.
  std::vector<std::vector<RadioId>> selections_;
  std::map<std::size_t, std::vector<RadioId>> fixed_selections_;
  /// Fault indices by radio.
  std::vector<std::vector<std::size_t>> active_faults_;
  std::vector<std::vector<std::size_t>> lifts_;
  /// By radio.
  std::vector<bool> empty_battery_flags_;
  /// The `partition_group` of each set of partition faults seen so far.
  std::map<std::vector<std::size_t>, std::uint32_t> partition_groups_;
  std::vector<RadioCondition> conditions_;
};

}  // namespace ridgeline
