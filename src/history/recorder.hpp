#pragma once

#include <chrono>

#include "history/batch_builder.hpp"
#include "history/file_writer.hpp"

namespace ridgeline::history {

struct RecorderOptions {
  StorageOptions storage;
  /// A view with an event is written at once. A failed write is repeated after this time.
  std::chrono::milliseconds commit_interval = std::chrono::seconds(5);
  /// A write that takes longer counts as a failure.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(10);
  /// From half of this on, the queue of unwritten views takes only events.
  std::size_t max_queue_bytes = 32 << 20;
};

struct RecorderStatus {
  /// Why recording has stopped, wholly or for positions, or empty.
  std::string problem;
  /// Tells of a file that was renamed during this boot, or is empty.
  std::string notice;
};

/// Records views through a queue and a detached thread, so that no call waits for the disk.
class Recorder {
 public:
  Recorder(const RecorderOptions& options, std::uint64_t boot_id, const Identity& identity,
           const MotionLimits& motion);
  ~Recorder() { close_file(); }

  /// The first call waits up to 2 s until the queue is written and the file is closed.
  void close_file();

  /// False while the queue is full. The views until then are a gap.
  [[nodiscard]] bool can_record() const;
  /// Returns true once, if the next view will be the first in a new file.
  bool poll_restart();
  void record_view(const Observation& observation);
  /// Thread-safe, unlike the other functions.
  [[nodiscard]] RecorderStatus get_status() const;

 private:
  struct Queue;

  BatchBuilder builder_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace ridgeline::history
