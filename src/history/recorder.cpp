#include "history/recorder.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

namespace ridgeline::history {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds max_exit_wait(2);
/// Bounds the write-ahead log after a failure has ended.
constexpr std::size_t max_transaction_bytes = 1 << 20;

std::size_t get_byte_count(const Batch& batch) {
  std::size_t byte_count = sizeof(Batch) + batch.fragment.size();
  for (const Event& event : batch.events) {
    byte_count += sizeof(Event) + event.detail.size();
  }
  return byte_count;
}

}  // namespace

/// The thread can outlive the `Recorder`, and the start of the process's exit. So it does not log.
struct Recorder::Queue {
  explicit Queue(RecorderOptions recorder_options) : options(std::move(recorder_options)) {}

  void run_writer(const Identity& identity) {
    {
      FileWriter writer(options.storage, identity, [this](const std::string& text) {
        const std::scoped_lock lock(mutex);
        notice = text;
      });
      std::vector<Batch> unwritten;
      for (bool is_last = false; !is_last;) {
        is_last = take_batches(unwritten);
        while (!unwritten.empty() && write_prefix(writer, unwritten)) {
        }
      }
    }
    const std::scoped_lock lock(mutex);
    is_closed = true;
    change.notify_all();
  }

  /// Waits for the next commit. Returns true if it is the last one.
  bool take_batches(std::vector<Batch>& unwritten) {
    std::unique_lock lock(mutex);
    change.wait_for(lock, options.commit_interval,
                    [this] { return is_stopping || (has_event && error.empty()); });
    has_event = false;
    std::ranges::move(batches, std::back_inserter(unwritten));
    batches.clear();
    return is_stopping;
  }

  /// Writes and removes the first of `unwritten`. Returns false if that failed.
  bool write_prefix(FileWriter& writer, std::vector<Batch>& unwritten) {
    std::size_t written_bytes = 0;
    auto end = unwritten.begin();
    for (; end != unwritten.end() && written_bytes < max_transaction_bytes; ++end) {
      written_bytes += get_byte_count(*end);
    }
    std::unique_lock lock(mutex);
    write_start = Clock::now();
    lock.unlock();
    try {
      const FileWriter::Status status = writer.write_batches({unwritten.begin(), end});
      unwritten.erase(unwritten.begin(), end);
      lock.lock();
      error.clear();
      byte_count -= written_bytes;
      position_problem = status.position_problem;
      needs_restart = needs_restart || status.needs_restart;
    } catch (const std::exception& exception) {
      lock.lock();
      error = exception.what();
    }
    write_start.reset();
    return error.empty();
  }

  /// Requires that `mutex` is locked.
  [[nodiscard]] bool accepts_positions() const {
    return position_problem.empty() && byte_count < options.max_queue_bytes / 2;
  }

  const RecorderOptions options;
  std::mutex mutex;
  std::condition_variable change;
  std::vector<Batch> batches;
  /// Of all unwritten batches.
  std::size_t byte_count = 0;
  bool has_event = false;
  bool is_stopping = false;
  bool is_closed = false;
  bool needs_restart = false;
  std::optional<Clock::time_point> write_start;
  std::string error;
  std::string position_problem;
  std::string notice;
};

Recorder::Recorder(const RecorderOptions& options, std::uint64_t boot_id, const Identity& identity,
                   const MotionLimits& motion)
    : builder_(boot_id, identity, motion), queue_(std::make_shared<Queue>(options)) {
  std::thread(&Queue::run_writer, queue_, identity).detach();
}

void Recorder::close_file() {
  std::unique_lock lock(queue_->mutex);
  if (std::exchange(queue_->is_stopping, true)) {
    return;
  }
  queue_->change.notify_all();
  queue_->change.wait_for(lock, max_exit_wait, [this] { return queue_->is_closed; });
}

bool Recorder::can_record() const {
  const std::scoped_lock lock(queue_->mutex);
  return queue_->byte_count < queue_->options.max_queue_bytes;
}

bool Recorder::poll_restart() {
  const std::scoped_lock lock(queue_->mutex);
  if (!std::exchange(queue_->needs_restart, false)) {
    return false;
  }
  builder_.restart_recording();
  return true;
}

void Recorder::record_view(const Observation& observation) {
  std::unique_lock lock(queue_->mutex);
  const bool has_positions = queue_->accepts_positions();
  lock.unlock();
  Batch batch = builder_.build_batch(observation, has_positions);
  lock.lock();
  queue_->byte_count += get_byte_count(batch);
  queue_->has_event = queue_->has_event || !batch.events.empty();
  queue_->batches.push_back(std::move(batch));
  queue_->change.notify_all();
}

RecorderStatus Recorder::get_status() const {
  const std::scoped_lock lock(queue_->mutex);
  const Queue& queue = *queue_;
  std::string problem;
  if (queue.write_start && Clock::now() - *queue.write_start > queue.options.stall_timeout) {
    problem = fmt::format("recording has stopped: the disk of {} does not respond",
                          queue.options.storage.directory.string());
  } else if (!queue.error.empty()) {
    problem = "recording has stopped: " + queue.error;
  } else if (!queue.accepts_positions()) {
    problem = "recording of positions has stopped: " +
              (queue.position_problem.empty() ? "the disk is too slow" : queue.position_problem);
  }
  return {problem, queue.notice};
}

}  // namespace ridgeline::history
