#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

#include "medium/link_model.hpp"
#include "simulator/simulated_radio.hpp"

namespace ridgeline {

/// A subset of the radios with its own copy of the channel, run by one thread at a time.
///
/// A radio's events before its access time (`RadioEnvironment::access_times_us`) cannot affect
/// another radio. They are *deferred*: they may run at any time until the window that includes the
/// access time.
class Shard {
 public:
  /// When the shard can next affect another radio. Deferred events do not change it.
  struct Lookahead {
    /// The earliest access time, or event after an access time.
    TrueTimeUs next_event_us = end_of_time_us;
    /// A radio is past its access time, so the end of any frame is such an event too.
    bool reacts_to_frames = false;
  };

  using RadioTask = std::function<void(RadioId)>;

  explicit Shard(RadioEnvironment environment);
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;

  [[nodiscard]] Lookahead get_lookahead() const { return lookahead_; }
  /// Call it after calling any radio directly.
  void update_lookahead();

  void add_frame(const Frame& frame, const LinkModel& links) {
    environment_.channel.add_frame(frame, links);
  }
  /// Runs the events before `end_us` of each radio whose access time is before `end_us`, or of all
  /// radios. Requires that all frames that start before `end_us` have been added.
  void run_window(TrueTimeUs end_us, bool includes_deferred);
  /// Runs some of the deferred events before `end_us`, with the same requirement. Returns false if
  /// none remain.
  bool run_deferred_events(TrueTimeUs end_us);
  /// Adds `task` as the first deferred event of each radio.
  void defer_radio_task(const RadioTask& task);
  /// Passes `RadioEnvironment::queued_reports` to the scorer.
  void flush_reports();

  [[nodiscard]] std::span<SimulatedRadio> get_radios() { return radios_; }
  [[nodiscard]] std::span<const RadioId> get_radio_ids() const {
    return environment_.channel.get_receivers();
  }
  [[nodiscard]] std::vector<QueuedFrame>& get_submitted_frames() {
    return environment_.submitted_frames;
  }
  [[nodiscard]] const DropCounts& get_drop_counts() const { return environment_.drop_counts; }

 private:
  struct Delivery {
    const Frame* frame = nullptr;
    Arrival arrival;
  };

  /// Appends the frames that end before `end_us` to their receivers' inboxes.
  void complete_frames(TrueTimeUs end_us);
  /// Returns the earliest time at which a conditional frame needs the carrier.
  [[nodiscard]] TrueTimeUs find_idle_from_us() const;
  /// Runs the radio's events before `end_us`. Returns false if there were none.
  bool run_radio(std::size_t index, TrueTimeUs end_us);
  /// Returns false if the radio has no deferred task.
  bool run_radio_task(std::size_t index);

  /// Other threads read it, so it has its own cache line.
  alignas(64) Lookahead lookahead_;
  alignas(64) RadioEnvironment environment_;
  std::vector<SimulatedRadio> radios_;
  /// By receiver index, in order of end time.
  std::vector<std::vector<Delivery>> inboxes_;
  /// By receiver index: the deferred task, or null.
  std::vector<const RadioTask*> tasks_;
  std::size_t delivery_count_ = 0;
  TrueTimeUs window_end_us_ = 0;
  /// The last `end_us` of `run_deferred_events`, and the radio that it visits next.
  TrueTimeUs deferred_end_us_ = 0;
  std::size_t deferred_index_ = 0;
  // Scratch buffers.
  bool is_prefetching_;
  std::vector<RadioId> senders_;
};

}  // namespace ridgeline
