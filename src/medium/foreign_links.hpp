#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "medium/fault_tracker.hpp"
#include "medium/frame.hpp"
#include "medium/terrain_loss.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

class MedianLinkModel;

/// The median paths to the radios from the transmitters of `foreign_carrier` and `second_incident`
/// faults. Margins are those of `LinkModel::fill_margins`. Const methods are thread-safe.
class ForeignLinks {
 public:
  explicit ForeignLinks(const Scenario& scenario);

  /// Takes effect on carriers at the next `move_radios`.
  void set_conditions(std::span<const RadioCondition> conditions);
  void move_radios(IncidentTimeS time_s, std::span<const Vector2> positions_m);

  /// Returns false, and writes nothing, if the source of `frame` is not such a transmitter.
  bool fill_margins(const Frame& frame, std::span<const RadioId> receivers,
                    std::span<float> margins_db) const;
  /// Returns the margins by radio, at its own power, of each carrier that is active at the current
  /// second and raises `channel.loss` above `channel.max_scored_loss` where it prevails.
  [[nodiscard]] std::vector<std::vector<float>> list_lasting_carriers() const;

 private:
  struct Source {
    std::size_t fault_index = 0;
    Fault fault;
    /// For a carrier, by radio. Valid if it is active during the current second.
    std::vector<float> margins_db;
  };

  std::shared_ptr<const MedianLinkModel> model_;
  ChannelParameters channel_;
  double highest_power_dbm_;
  double handheld_height_m_;
  std::vector<Source> sources_;
  std::vector<Antenna> antennas_;
  IncidentTimeS time_s_ = 0;
};

constexpr bool has_foreign_transmitter(const Fault& fault) {
  return fault.kind == FaultKind::foreign_carrier || fault.kind == FaultKind::second_incident;
}

}  // namespace ridgeline
