#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

#include "parallel/task_runner.hpp"

namespace ridgeline {

/// A computation that any threads advance in short parts while they have no other work. It is a
/// sequence of stages, and a stage starts when all parts of the previous one have finished.
class BackgroundJob {
 public:
  struct Stage {
    std::size_t part_count = 1;
    PartTask task;
  };

  /// The job counts as finished until `restart`.
  explicit BackgroundJob(std::vector<Stage> stages);

  /// Requires that the job has finished, and that no other thread uses it.
  void restart();
  /// Runs one part. Returns false, without waiting, if none can start now. Thread-safe.
  bool try_run_part();
  /// Runs the remaining parts. Requires that no other thread uses the job, and that no part threw.
  void finish(const TaskRunner& run_parts);

 private:
  struct Part {
    std::size_t stage_index = 0;
    /// The number of parts in all earlier stages.
    std::size_t predecessor_count = 0;
  };

  std::vector<Stage> stages_;
  std::vector<Part> parts_;
  std::atomic<std::size_t> started_count_;
  std::atomic<std::size_t> finished_count_;
};

}  // namespace ridgeline
