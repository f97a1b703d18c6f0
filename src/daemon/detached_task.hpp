#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <system_error>
#include <thread>
#include <utility>

namespace ridgeline {

/// Calls `function` on a thread that nobody joins, so a call that blocks cannot delay the exit.
/// `function` can still run during the exit. It must own all data that it uses, and must not call
/// an object with a static destructor, such as the logger or one of Asio's error categories. If no
/// thread can be created, as at a process limit, it runs on the calling thread.
template <typename Function>
auto start_detached_task(Function function) {
  const auto task =
      std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error& /*error*/) {
    (*task)();
  }
  return result;
}

template <typename Result>
bool wait_for_result(const std::future<Result>& result, std::chrono::microseconds timeout = {}) {
  return result.wait_for(timeout) == std::future_status::ready;
}

}  // namespace ridgeline
