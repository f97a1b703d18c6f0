#include "daemon/background_writer.hpp"

#include <fmt/format.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::size_t max_queued_byte_count = 65'536;
constexpr std::chrono::seconds flush_timeout{1};

/// Discards the rest of `text` after an error, since there is nowhere to report it.
void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(descriptor, text.data(), text.size());
    if (byte_count >= 0) {
      text.remove_prefix(static_cast<std::size_t>(byte_count));
    } else if (errno != EINTR) {
      return;
    }
  }
}

class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    writer_.write_line({line.data(), line.size()});
  }
  void flush_() override {}

  BackgroundWriter writer_{STDERR_FILENO};
};

}  // namespace

struct BackgroundWriter::Queue {
  void write_until_closed(int descriptor) {
    std::unique_lock lock(mutex);
    while (!is_closed || !text.empty()) {
      changed.wait(lock, [this] { return is_closed || !text.empty(); });
      std::string output = std::exchange(text, {});
      if (dropped_line_count > 0) {
        output += fmt::format("{} lines were dropped while this output was blocked\n",
                              std::exchange(dropped_line_count, 0));
      }
      lock.unlock();
      write_text(descriptor, output);
      lock.lock();
    }
    is_flushed = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::string text;
  std::size_t dropped_line_count = 0;
  bool is_closed = false;
  bool is_flushed = false;
};

BackgroundWriter::BackgroundWriter(int descriptor)
    : queue_(std::make_shared<Queue>()), thread_(&Queue::write_until_closed, queue_, descriptor) {}

BackgroundWriter::~BackgroundWriter() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->changed.notify_all();
  if (queue_->changed.wait_for(lock, flush_timeout, [this] { return queue_->is_flushed; })) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void BackgroundWriter::write_line(std::string_view line) {
  const std::scoped_lock lock(queue_->mutex);
  if (queue_->text.size() < max_queued_byte_count) {
    queue_->text += line;
  } else {
    ++queue_->dropped_line_count;
  }
  queue_->changed.notify_all();
}

BackgroundLogger::BackgroundLogger(const std::string& name) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(name, std::make_shared<BackgroundSink>()));
}

BackgroundLogger::~BackgroundLogger() { spdlog::default_logger_raw()->sinks().clear(); }

}  // namespace ridgeline
