#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "medium/fault_tracker.hpp"
#include "medium/frame.hpp"
#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Generates what `stuck_transmitter`, `foreign_carrier` and `second_incident` faults put on air.
/// A carrier is cut into frames at each whole second, when the links change.
class ForeignTraffic {
 public:
  /// `scenario` must outlive this object.
  explicit ForeignTraffic(const Scenario& scenario) : scenario_(&scenario) {}

  void handle_fault(const FaultStep& step);
  /// Call it with each frame of the scenario's radios, at most 1 s after its start.
  void handle_own_frame(const Frame& frame);

  /// Returns the start of the next frame, or `end_of_time_us`.
  [[nodiscard]] TrueTimeUs get_next_start_us() const {
    return frames_.empty() ? end_of_time_us : frames_.begin()->first.first;
  }
  Frame take_next_frame();
  /// Discards what was on air before `time_us`. A carrier continues from then.
  void skip_to(TrueTimeUs time_us);

 private:
  struct SecondIncident {
    std::uint32_t fault_index = 0;
    /// Ascending.
    std::vector<RadioId> radios;
  };

  /// Takes the next frame. A carrier's part from `cut_us` stays queued.
  Frame take_frame_until(TrueTimeUs cut_us);
  /// Ignores a frame that starts after the end of its fault.
  void queue_frame(Frame frame);
  /// Queues the first burst of `carrier` after a gap that begins at `gap_start_us`.
  void queue_burst(Frame carrier, TrueTimeUs gap_start_us);
  [[nodiscard]] RandomGenerator derive_random(const Frame& frame, TrueTimeUs time_us) const;

  const Scenario* scenario_;
  std::vector<SecondIncident> incidents_;
  /// By start and `Frame::get_source_key`. A carrier has its whole remaining burst here.
  std::map<std::pair<TrueTimeUs, std::uint64_t>, Frame> frames_;
};

}  // namespace ridgeline
