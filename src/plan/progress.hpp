#pragma once

#include <tbb/parallel_for.h>

#include <cstddef>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

namespace ridgeline {

/// Receives the name of the current stage and its finished share. Calls never overlap.
using ProgressHandler = std::function<void(std::string_view stage, double share)>;

/// Counts the finished steps of one stage. Thread-safe.
class StageProgress {
 public:
  StageProgress(ProgressHandler handle_progress, std::string stage, std::size_t step_count)
      : handle_progress_(std::move(handle_progress)),
        stage_(std::move(stage)),
        step_count_(step_count) {}

  void finish_step() {
    const std::scoped_lock lock(mutex_);
    handle_progress_(stage_,
                     static_cast<double>(++finished_count_) / static_cast<double>(step_count_));
  }

 private:
  ProgressHandler handle_progress_;
  std::string stage_;
  std::size_t step_count_;
  std::size_t finished_count_ = 0;
  std::mutex mutex_;
};

/// Calls `run_step(index)` in parallel for each index below `step_count`.
template <typename Step>
void run_stage(const ProgressHandler& handle_progress, std::string stage, std::size_t step_count,
               const Step& run_step) {
  StageProgress progress(handle_progress, std::move(stage), step_count);
  tbb::parallel_for(std::size_t{0}, step_count, [&](std::size_t index) {
    run_step(index);
    progress.finish_step();
  });
}

}  // namespace ridgeline
