#pragma once

#include <cstddef>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "report/replay_frame.hpp"
#include "scenario/scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {

/// As base64, this leaves 2.6 MB of a 20 MB page for libraries, plots, roster and terrain.
inline constexpr std::size_t default_replay_limit_bytes = 13'000'000;

struct EncodedFrame {
  IncidentTimeS time_s = 0;
  /// The result of `ReplayFrame::encode`.
  std::string bytes;
  friend bool operator==(const EncodedFrame&, const EncodedFrame&) = default;
};

/// A fault that began, with the radios that it really selected.
struct AppliedFault {
  std::size_t fault_index = 0;
  std::vector<RadioId> radios;
};

struct Replay {
  IncidentTimeS step_s = 1;
  /// At each multiple of `step_s`, and at the last second.
  std::vector<EncodedFrame> frames;
  std::vector<AppliedFault> faults;
};

/// Samples all observers' maps at a fixed step. Whenever the frames exceed `limit_bytes`, it
/// doubles the step and drops every second frame. Frames are encoded in the background; the result
/// does not depend on timing.
class ReplayRecorder final : public SimulationObserver {
 public:
  explicit ReplayRecorder(const Scenario& scenario,
                          std::size_t limit_bytes = default_replay_limit_bytes);

  void handle_fault(const FaultStep& step) override;
  void begin_second(const SecondSnapshot& snapshot) override;
  [[nodiscard]] bool needs_entries() const override { return current_frame_.has_value(); }
  void handle_view(const ObserverView& view) override;
  void end_second(IncidentTimeS time_s) override;

  /// Call it after the simulation.
  const Replay& finish_replay();

 private:
  [[nodiscard]] bool is_sampled(IncidentTimeS time_s) const;
  void collect_encoded_frame();

  IncidentTimeS duration_s_;
  RadioId first_root_;
  std::size_t limit_bytes_;
  Replay replay_;
  std::optional<ReplayFrame> current_frame_;
  std::future<EncodedFrame> encoded_frame_;
};

}  // namespace ridgeline
