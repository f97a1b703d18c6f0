#include "daemon/streaming_task.hpp"

#include <condition_variable>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "daemon/zone_formats.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t min_output_bytes = 64 << 10;
constexpr std::size_t max_buffered_bytes = 1 << 20;
constexpr std::chrono::seconds stall_timeout(30);

JsonResponse make_error(int status, const char* cause) {
  return {status, dump_json({{"error", cause}})};
}

}  // namespace

struct StreamingTask::Buffer {
  void append_bytes(std::string_view bytes) {
    std::unique_lock lock(mutex);
    change.wait(lock, [this] { return is_cancelled || output.bytes.size() < max_buffered_bytes; });
    if (is_cancelled) {
      throw std::runtime_error("the client has closed the connection");
    }
    output.bytes += bytes;
  }

  void run_producer(std::function<void(const Sink&)> produce) {
    std::optional<JsonResponse> error;
    try {
      produce(std::bind_front(&Buffer::append_bytes, this));
    } catch (const InputError& exception) {
      error = make_error(400, exception.what());
    } catch (const std::exception& exception) {
      error = make_error(500, exception.what());
    }
    produce = nullptr;
    const std::scoped_lock lock(mutex);
    output.is_last = true;
    output.error = std::move(error);
  }

  std::mutex mutex;
  std::condition_variable change;
  Output output;
  bool is_cancelled = false;
  Clock::time_point last_output_time = Clock::now();
};

StreamingTask::StreamingTask(std::function<void(const Sink&)> produce)
    : buffer_(std::make_shared<Buffer>()) {
  std::thread(&Buffer::run_producer, buffer_, std::move(produce)).detach();
}

StreamingTask::~StreamingTask() {
  const std::scoped_lock lock(buffer_->mutex);
  buffer_->is_cancelled = true;
  buffer_->change.notify_one();
}

std::optional<StreamingTask::Output> StreamingTask::poll_output() {
  const std::scoped_lock lock(buffer_->mutex);
  if (buffer_->output.is_last || buffer_->output.bytes.size() >= min_output_bytes) {
    buffer_->last_output_time = Clock::now();
    buffer_->change.notify_one();
    return std::exchange(buffer_->output, {});
  }
  if (Clock::now() - buffer_->last_output_time > stall_timeout) {
    return Output{"", true, make_error(503, "the disk has not responded for 30 s")};
  }
  return std::nullopt;
}

}  // namespace ridgeline
