#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "baselines/registry.hpp"
#include "scoring/report.hpp"
#include "sweep/axis.hpp"

namespace ridgeline {

struct SweepPlan {
  std::filesystem::path scenario_path;
  /// The `overrides` of `load_scenario` that all runs share.
  std::vector<std::string> overrides;
  /// Without an axis, each protocol runs once.
  std::vector<SweepAxis> axes;
  std::vector<std::string> protocol_names;
  /// Threads for all runs together. 0 selects one per processor.
  std::uint32_t thread_count = 0;
};

struct SweepResult {
  /// One value for each of `SweepPlan::axes`.
  std::vector<std::string> axis_values;
  Report report;
};

/// Runs each protocol on each combination of the axes' values.
class Sweep {
 public:
  /// Validates every combination, so that no input error can end a long sweep. Throws `InputError`.
  explicit Sweep(SweepPlan plan);

  [[nodiscard]] std::size_t get_run_count() const;
  /// Returns the files that any combination reads.
  [[nodiscard]] const std::vector<std::filesystem::path>& get_input_paths() const {
    return input_paths_;
  }
  /// Returns the distinct `Scenario::warnings` of all combinations.
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }
  /// Simulates in parallel. Calls `handle_result` as results arrive, never concurrently, in a fixed
  /// order: the first axis changes slowest and the protocol fastest. Throws `InputError`, after the
  /// results of the runs that had started, if an input file changes.
  void run_simulations(const std::function<void(const SweepResult&)>& handle_result) const;

 private:
  [[nodiscard]] std::vector<std::string> get_axis_values(std::size_t combination_index) const;
  [[nodiscard]] Scenario load_combination(std::size_t combination_index) const;
  void check_inputs_unchanged() const;

  SweepPlan plan_;
  std::vector<std::filesystem::path> input_paths_;
  /// Those of `input_paths_` at the validation.
  std::vector<std::filesystem::file_time_type> write_times_;
  std::vector<std::string> warnings_;
  std::size_t combination_count_ = 1;
};

}  // namespace ridgeline
