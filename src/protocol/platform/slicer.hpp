#pragma once

#include <array>
#include <coroutine>
#include <cstddef>

#include "protocol/node.hpp"

namespace ridgeline::core {

/// Divides a long call into the *slices* that the host asks for, and holds the frames of its
/// `Task`s. Those end in the reverse order of their starts, so the frames form a stack.
class Slicer {
 public:
  /// Suspends a task if `is_over`.
  struct SliceEnd : std::suspend_always {
    [[nodiscard]] bool await_ready() const { return !is_over; }

    bool is_over = false;
  };

  /// Without a `platform`, no task is suspended.
  explicit Slicer(Platform* platform = nullptr) : platform_(platform) {}
  Slicer(const Slicer&) = delete;
  Slicer& operator=(const Slicer&) = delete;

  [[nodiscard]] SliceEnd check_slice() const {
    return {{}, platform_ != nullptr && platform_->is_slice_over()};
  }

  /// The same for a loop whose iterations are too cheap to ask the host in each.
  [[nodiscard]] SliceEnd check_slice(std::size_t iteration) const {
    return iteration % 32 == 0 ? check_slice() : SliceEnd{};
  }

  /// The compiler decides the size of a frame, so the heap takes one that exceeds the stack. The
  /// allocation tests show that none does with the supported compilers.
  [[nodiscard]] void* allocate_frame(std::size_t size);
  static void free_frame(void* frame);

 private:
  /// Precedes each frame, and is the unit of allocation.
  struct alignas(std::max_align_t) Header {
    /// Null on the heap.
    Slicer* slicer;
  };
  static constexpr std::size_t stack_bytes = sizeof(void*) == 4 ? 5120 : 8192;

  Platform* platform_;
  /// The elements of `stack_` that are in use.
  std::size_t used_count_ = 0;
  std::array<Header, stack_bytes / sizeof(Header)> stack_;
};

}  // namespace ridgeline::core
