#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <thread>

namespace ridgeline {

/// Writes to a file descriptor on its own thread, so that a suspended terminal or a full pipe
/// blocks no caller.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(int descriptor);
  /// Waits at most 1 s for the queued lines.
  ~BackgroundWriter();

  /// Thread-safe. Lines beyond a queue of 64 KiB are replaced by one line with their count.
  void write_line(std::string_view line);

 private:
  struct Queue;

  /// Shared with `thread_`, which outlives the writer if the descriptor is blocked.
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
};

/// Directs spdlog's default logger to standard error through a `BackgroundWriter`. After its
/// destruction, that logger discards its messages.
class BackgroundLogger {
 public:
  explicit BackgroundLogger(const std::string& name);
  ~BackgroundLogger();
};

}  // namespace ridgeline
