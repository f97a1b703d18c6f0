#pragma once

#include <chrono>
#include <optional>

#include "simulator/simulation.hpp"

namespace ridgeline {

/// Shows a simulation's progress on standard error, and erases it when destroyed.
class ProgressBar final : public SimulationObserver {
 public:
  explicit ProgressBar(IncidentTimeS duration_s) : duration_s_(duration_s) {}
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() override;

  [[nodiscard]] bool needs_entries() const override { return false; }
  void end_second(IncidentTimeS time_s) override;

 private:
  using Clock = std::chrono::steady_clock;

  IncidentTimeS duration_s_;
  Clock::time_point start_time_ = Clock::now();
  std::optional<Clock::time_point> draw_time_;
};

}  // namespace ridgeline
