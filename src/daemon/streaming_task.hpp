#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "daemon/zone_writes.hpp"

namespace ridgeline {

/// Produces a response body on a detached thread, at most 1 MiB ahead of its consumer. The
/// destructor ends the producer at its next write, and does not wait for that.
class StreamingTask {
 public:
  using Sink = std::function<void(std::string_view)>;
  struct Output {
    std::string bytes;
    bool is_last = false;
    /// The producer has thrown, or has written nothing for 30 s. The body is incomplete.
    std::optional<JsonResponse> error = std::nullopt;
  };

  /// `produce` has the restrictions of `start_detached_task`, and is destroyed before the last
  /// output. Throws `std::system_error` if no thread can be created.
  explicit StreamingTask(std::function<void(const Sink&)> produce);
  StreamingTask(const StreamingTask&) = delete;
  ~StreamingTask();

  /// Returns a value once 64 KiB are ready, or the producer has ended.
  std::optional<Output> poll_output();

 private:
  struct Buffer;

  std::shared_ptr<Buffer> buffer_;
};

}  // namespace ridgeline
