#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "medium/fault_tracker.hpp"
#include "medium/shadowing.hpp"
#include "medium/task_runner.hpp"
#include "medium/terrain_loss.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// The log-distance model: the margin is `at_1m_db - slope_db * ln(distance_m^2)`.
struct PathMargin {
  explicit PathMargin(const ChannelParameters& channel);

  float at_1m_db;
  float slope_db;
};

/// `LinkModel` without shadowing and faults, for antennas at any position. Thread-safe.
class MedianLinkModel {
 public:
  explicit MedianLinkModel(const Scenario& scenario)
      : path_margin_(scenario.channel), terrain_model_(scenario) {}

  [[nodiscard]] double compute_margin_db(const Antenna& first, const Antenna& second) const;

 private:
  PathMargin path_margin_;
  TerrainLossModel terrain_model_;
};

/// The current path loss and `loss` of every link. Geometry changes at whole seconds; faults apply
/// at once. Two instances that get the same updates are equal. Const methods are thread-safe.
class LinkModel {
 public:
  /// Starts with the positions at time 0 and no fault.
  explicit LinkModel(const Scenario& scenario);

  /// Moves all radios to their true positions at `time_s`. Call it for each second in order.
  /// Without terrain losses it calls `run_parts` once, and each part accesses only its own
  /// radios.
  void move_radios(IncidentTimeS time_s, std::span<const Vector2> positions_m,
                   const TaskRunner& run_parts = run_serially);
  /// Applies the partition and loss faults. Call it after each `FaultStep`.
  void set_conditions(std::span<const RadioCondition> conditions);

  /// For each receiver, writes by how much a frame from `sender` at the highest level of
  /// `[radio]` exceeds the sensitivity. The value is symmetric. It is minus infinity across a
  /// partition, and for `sender`.
  void fill_margins(RadioId sender, std::span<const RadioId> receivers,
                    std::span<float> margins_db) const;
  /// As `fill_margins`, for the weaker direction when both radios use their own highest power.
  void fill_two_way_margins(RadioId radio, std::span<const RadioId> others,
                            std::span<float> margins_db) const;
  [[nodiscard]] float get_margin_db(RadioId sender, RadioId receiver) const;
  /// Returns the share of the time for which the link is bad, in either direction.
  [[nodiscard]] double get_loss(RadioId first, RadioId second) const {
    const double fault_loss =
        has_loss_fault_ ? std::max(fault_losses_[first], fault_losses_[second]) : -1;
    return fault_loss < 0 ? channel_.loss : fault_loss;
  }
  /// True with terrain, and with repeaters, whose masts change the loss of level ground.
  [[nodiscard]] bool has_terrain_losses() const { return terrain_losses_.has_value(); }
  /// Returns false if `get_loss` is the same for all links.
  [[nodiscard]] bool has_loss_fault() const { return has_loss_fault_; }
  [[nodiscard]] double get_max_scored_loss() const { return channel_.max_scored_loss; }

 private:
  ChannelParameters channel_;
  PathMargin path_margin_;
  Shadowing shadowing_;
  std::optional<TerrainLosses> terrain_losses_;
  std::vector<Vector2> positions_m_;
  /// `Scenario::get_power_offset_db` by radio. Empty without repeaters.
  std::vector<float> power_offsets_db_;
  std::vector<std::uint32_t> partition_groups_;
  std::vector<double> fault_losses_;
  bool has_loss_fault_ = false;
};

}  // namespace ridgeline
