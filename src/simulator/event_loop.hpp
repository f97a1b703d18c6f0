#pragma once

#include <tbb/concurrent_vector.h>

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "medium/link_model.hpp"
#include "simulator/background_job.hpp"
#include "simulator/shard.hpp"
#include "simulator/worker_pool.hpp"

namespace ridgeline {

/// Conservative parallel discrete-event simulation of the radios and the channel.
///
/// A frame starts at least one lookahead after the event that commits it. So in a window of that
/// length, beginning at the earliest event that is not deferred (see `Shard`), all frames are known
/// in advance and the shards run independently. The thread that finishes a window opens the next
/// one, while the others run deferred events. The windows do not depend on the number of shards.
class EventLoop {
 public:
  using FrameHandler = std::function<void(const QueuedFrame&)>;

  /// All references must outlive the loop. `handle_frame` gets each own frame on air, in
  /// order of start time and sender, on any one thread at a time.
  EventLoop(const Scenario& scenario, const NodeFactory& create_node,
            const SimulationOptions& options, Scorer& scorer, const LinkModel& links,
            FrameHandler handle_frame);

  /// Runs all events before `time_us`. Afterwards `links` may change, and radios may be called.
  /// Threads that find no event to run advance `job`.
  void run_until(TrueTimeUs time_us, BackgroundJob& job);
  /// Calls `task(shard)` for all shards in parallel.
  template <typename Task>
  void run_on_shards(const Task& task) {
    workers_.run_tasks([&](std::size_t index) { task(*shards_[index]); });
  }
  /// Makes the next `run_until` call `task` for each radio, in parallel, before the radio's first
  /// event. Threads run it while they would otherwise wait for a window. `task` must outlive that.
  void defer_radio_task(const Shard::RadioTask& task) {
    for (const auto& shard : shards_) {
      shard->defer_radio_task(task);
    }
  }
  /// Call it after calling radios through `get_radio`. Drops the frames that a radio has submitted
  /// but not started, if it no longer runs.
  void refresh_radios();
  /// Adds a frame of `ForeignTraffic` that starts during the next `run_until`.
  void queue_frame(QueuedFrame queued);

  [[nodiscard]] std::size_t get_thread_count() const { return workers_.get_thread_count(); }
  /// Returns a runner that uses the shards' threads.
  [[nodiscard]] TaskRunner get_task_runner();
  [[nodiscard]] SimulatedRadio& get_radio(RadioId radio) {
    return shards_[radio % shards_.size()]->get_radios()[radio / shards_.size()];
  }
  void add_drop_counts_to(Tally& tally) const;

 private:
  /// The state through which threads take turns on one shard.
  struct alignas(64) ShardControl {
    std::atomic<bool> is_locked = false;
    /// The next window cannot open until the shard has run the current one.
    std::atomic<bool> is_due = false;
    /// No deferred event remains before this time.
    std::atomic<TrueTimeUs> idle_end_us = 0;
    /// The number of `started_frames_` that the shard has.
    std::size_t frame_count = 0;
  };
  /// What the thread that opens a window publishes.
  struct alignas(64) Window {
    std::atomic<TrueTimeUs> end_us = 0;
    /// This many `started_frames_` are complete. They include all that start before `end_us`.
    std::atomic<std::size_t> frame_count = 0;
    /// `run_until` is about to return or throw.
    std::atomic<bool> is_stopped = false;
  };

  void run_thread(std::size_t thread_index, BackgroundJob& job);
  /// Runs one due shard, or else some deferred events, among the shards `first + k * stride`.
  /// Returns false if there was no work.
  bool run_any_shard(std::size_t first, std::size_t stride);
  /// Returns false if another thread has the shard.
  bool try_run_shard(std::size_t index);

  // One thread at a time calls these, while no shard is due.
  void open_window();
  /// Returns the earliest event that can affect another radio, or `stop_us_` if that is earlier.
  TrueTimeUs find_next_event();
  void queue_submitted_frames(Shard& shard);
  [[nodiscard]] bool has_frame_before(TrueTimeUs time_us) const;
  void start_next_frame();

  const LinkModel* links_;
  FrameHandler handle_frame_;
  std::int64_t lookahead_us_;
  WorkerPool workers_;
  ThreadCaches caches_;
  /// Radio `r` is in shard `r % size`, which spreads each crew, and so each frame's receivers.
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<ShardControl> controls_;
  /// The argument of `run_until`.
  TrueTimeUs stop_us_ = 0;
  /// The frames that have started during this `run_until`.
  tbb::concurrent_vector<Frame> started_frames_;
  Window window_;
  alignas(64) std::atomic<std::size_t> due_count_ = 0;
  std::vector<std::size_t> due_indices_;
  /// Heap of the frames that have not started, earliest first.
  std::vector<QueuedFrame> queued_frames_;
  /// The end times of the frames that are on air.
  std::priority_queue<TrueTimeUs, std::vector<TrueTimeUs>, std::greater<>> frame_ends_us_;
};

}  // namespace ridgeline
