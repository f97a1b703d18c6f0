#include "daemon/streaming_task.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace ridgeline {
namespace {

StreamingTask::Output wait_for_output(StreamingTask& task) {
  for (;; std::this_thread::yield()) {
    if (std::optional<StreamingTask::Output> output = task.poll_output()) {
      return *std::move(output);
    }
  }
}

TEST(StreamingTask, EndlessProducerWaitsForItsConsumerAndEndsWithIt) {
  const auto byte_count = std::make_shared<std::atomic<std::size_t>>(0);
  const auto end = std::make_shared<std::promise<void>>();
  std::size_t consumed_count = 0;
  {
    StreamingTask task([byte_count, end](const StreamingTask::Sink& write) {
      end->set_value_at_thread_exit();
      for (;; *byte_count += 1024) {
        write(std::string(1024, 'x'));
      }
    });
    while (consumed_count < 5 << 20) {
      consumed_count += wait_for_output(task).bytes.size();
    }
    while (*byte_count < consumed_count + (1 << 20)) {
      std::this_thread::yield();
    }
  }
  end->get_future().wait();
  EXPECT_EQ(*byte_count, consumed_count + (1 << 20));
}

TEST(StreamingTask, ExceptionMarksTheOutputAsIncomplete) {
  StreamingTask task([](const StreamingTask::Sink& write) {
    write("start");
    throw std::runtime_error("cause");
  });
  const JsonResponse error = wait_for_output(task).error.value_or(JsonResponse{});
  EXPECT_EQ(error.status, 500);
  EXPECT_EQ(error.body, R"({"error":"cause"})");
}

}  // namespace
}  // namespace ridgeline
