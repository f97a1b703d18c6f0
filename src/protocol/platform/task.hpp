#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdlib>
#include <utility>

#include "protocol/platform/slicer.hpp"

namespace ridgeline::core {

/// The part of a `Task`'s promise that does not depend on its result. The coroutine protocol
/// dictates the names of the methods.
class TaskPromise {
 public:
  /// A task is a method whose first parameter is the `Slicer`, which holds its frame.
  template <typename Self, typename... Arguments>
  [[gnu::always_inline]] static void* operator new(std::size_t size, Self& /*self*/, Slicer& slicer,
                                                   Arguments&... /*arguments*/) {
    return slicer.allocate_frame(size);
  }
  [[gnu::always_inline]] static void operator delete(void* frame) { Slicer::free_frame(frame); }

  [[nodiscard]] static std::suspend_never initial_suspend() { return {}; }
  [[nodiscard]] static std::suspend_always final_suspend() noexcept { return {}; }
  [[noreturn]] static void unhandled_exception() { std::abort(); }

  /// Resumes the innermost suspended task, and each caller whose callee has ended.
  void resume() {
    if (callee != nullptr) {
      callee->resume();
      if (!callee->handle.done()) {
        return;
      }
      callee = nullptr;
    }
    handle.resume();
  }

  std::coroutine_handle<> handle;
  /// The task that this one awaits.
  TaskPromise* callee = nullptr;
};

template <typename Result>
struct ResultPromise : TaskPromise {
  void return_value(Result value) { result = std::move(value); }
  [[nodiscard]] Result get_result() const { return result; }

  Result result{};
};

template <>
struct ResultPromise<void> : TaskPromise {
  static void return_void() {}
  static void get_result() {}
};

/// A method that the host can suspend at each `co_await slicer.check_slice()`. It starts when it is
/// called, and the caller must `co_await` it or call `finish`. An argument that is passed by
/// reference must outlive it.
template <typename Result = void>
class [[nodiscard]] Task {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): the coroutine protocol dictates the name.
  struct promise_type : ResultPromise<Result> {
    Task get_return_object() {
      this->handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return Task(this);
    }
  };

  Task(Task&& other) noexcept : promise_(std::exchange(other.promise_, nullptr)) {}
  ~Task() {
    if (promise_ != nullptr) {
      promise_->handle.destroy();
    }
  }

  [[nodiscard]] bool is_done() const { return promise_->handle.done(); }
  /// Runs until the task ends or is suspended again. Requires `!is_done()`.
  void resume() { promise_->resume(); }
  /// Runs the task to its end.
  Result finish() {
    while (!is_done()) {
      resume();
    }
    return promise_->get_result();
  }

  [[nodiscard]] bool await_ready() const { return is_done(); }
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> caller) const {
    caller.promise().callee = promise_;
  }
  Result await_resume() { return promise_->get_result(); }

 private:
  explicit Task(promise_type* promise) : promise_(promise) {}

  promise_type* promise_;
};

}  // namespace ridgeline::core
