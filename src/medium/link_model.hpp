#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "medium/fault_tracker.hpp"
#include "medium/foreign_links.hpp"
#include "medium/frame.hpp"
#include "medium/shadowing.hpp"
#include "medium/terrain_loss.hpp"
#include "parallel/task_runner.hpp"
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
  /// If `can_move_in_parts`, it calls `run_parts` once, and each part accesses only its own radios.
  void move_radios(IncidentTimeS time_s, std::span<const Vector2> positions_m,
                   const TaskRunner& run_parts = run_serially);
  /// Call it after each `FaultStep`. An altitude takes effect at the next `move_radios`.
  void set_conditions(std::span<const RadioCondition> conditions);

  /// For each receiver, writes by how much a frame from `sender` at the highest level of
  /// `[radio]` exceeds the sensitivity, if both radios are nominal. The value is symmetric. It is
  /// minus infinity across a partition, and for `sender`.
  void fill_margins(RadioId sender, std::span<const RadioId> receivers,
                    std::span<float> margins_db) const;
  /// As `fill_margins`, for the source of `frame`, with each radio's deviation and faults. The
  /// margin is over the receiver's own threshold, and excludes `frame.power_dbm`.
  void fill_frame_margins(const Frame& frame, std::span<const RadioId> receivers,
                          std::span<float> margins_db) const;
  /// As `fill_frame_margins`, for the weaker direction when both radios use their own highest
  /// power. Lasting carriers count as noise.
  void fill_two_way_margins(RadioId radio, std::span<const RadioId> others,
                            std::span<float> margins_db) const;
  /// As `fill_two_way_margins`, but without the faults of the receiver of `sender`.
  void fill_outgoing_margins(RadioId sender, std::span<const RadioId> others,
                             std::span<float> margins_db) const;
  /// True if a fault costs the radio's receiver any margin.
  [[nodiscard]] bool has_receiver_fault(RadioId radio) const {
    return !gains_.empty() && gains_[radio].get_fault_loss_db() > 0;
  }
  [[nodiscard]] float get_margin_db(RadioId sender, RadioId receiver) const;
  /// Returns the share of the time for which the link is bad, in either direction.
  [[nodiscard]] double get_loss(RadioId first, RadioId second) const {
    const double fault_loss =
        has_loss_fault_ ? std::max(fault_losses_[first], fault_losses_[second]) : -1;
    return fault_loss < 0 ? channel_.loss : fault_loss;
  }
  /// False with terrain, masts, aircraft or carriers, whose paths depend on several radios.
  [[nodiscard]] bool can_move_in_parts() const {
    return !terrain_losses_ && !foreign_links_ && !has_carrier_;
  }
  /// Returns false if `get_loss` is the same for all links.
  [[nodiscard]] bool has_loss_fault() const { return has_loss_fault_; }
  [[nodiscard]] double get_max_scored_loss() const { return channel_.max_scored_loss; }

 private:
  /// What one radio adds to the margins of `fill_margins`.
  struct RadioGains {
    /// `Scenario::get_power_offset_db`.
    float power_offset_db = 0;
    /// From its `RadioDeviation`.
    float transmit_db = 0;
    float receive_db = 0;
    /// From its `RadioCondition`.
    float attenuation_db = 0;
    bool is_transmitter_stuck = false;
    /// The amount by which lasting carriers raise its noise.
    float jamming_db = 0;

    [[nodiscard]] float get_fault_loss_db() const { return attenuation_db + jamming_db; }
    /// Returns the gain at its highest power to `receiver`, without the faults of that radio.
    [[nodiscard]] float get_link_gain_db(const RadioGains& receiver) const;
  };

  void fill_weaker_margins(RadioId radio, float own_fault_loss_db, std::span<const RadioId> others,
                           std::span<float> margins_db) const;
  void update_jamming();

  ChannelParameters channel_;
  PathMargin path_margin_;
  Shadowing shadowing_;
  std::optional<TerrainLosses> terrain_losses_;
  std::vector<Vector2> positions_m_;
  std::optional<ForeignLinks> foreign_links_;
  /// By radio. Empty as long as all are 0.
  std::vector<RadioGains> gains_;
  std::vector<std::uint32_t> partition_groups_;
  std::vector<double> fault_losses_;
  bool has_loss_fault_ = false;
  /// A `stuck_transmitter` or a `foreign_carrier` is active.
  bool has_carrier_ = false;
};

}  // namespace ridgeline
