#pragma once

#include <cstdint>

#include "linker_symbols.hpp"

namespace example {

inline constexpr unsigned ram_limit_bytes = 192 * 1024;

/// Counts the instructions since its construction. That is valid in QEMU with `-icount shift=0`.
class InstructionCounter {
 public:
  InstructionCounter() {
    constexpr std::uint32_t enable_with_processor_clock = 0x5;
    if (system_tick.reload_value != max_tick_count) {
      system_tick.reload_value = max_tick_count;
      system_tick.control = enable_with_processor_clock;
    }
    start_ = system_tick.current_value;
  }

  [[nodiscard]] unsigned get_count() const {
    // QEMU executes one instruction per nanosecond, and the board's clock has 25 MHz.
    constexpr unsigned instructions_per_tick = 40;
    return ((start_ - system_tick.current_value) & max_tick_count) * instructions_per_tick;
  }

 private:
  static constexpr std::uint32_t max_tick_count = 0xff'ffff;

  std::uint32_t start_;
};

/// Calls `function`, and returns its instructions.
template <typename Function>
unsigned count_instructions(Function function) {
  const InstructionCounter counter;
  function();
  return counter.get_count();
}

/// Measures the RAM that the code after its construction uses, with the allocator's overhead.
class MemoryMeter {
 public:
  /// Requires a heap without large free blocks.
  MemoryMeter();
  /// Ends the heap's measurement, and starts that of the stack below the caller's frame.
  void start_stack_measurement();
  /// Prints the RAM, and returns its total.
  [[nodiscard]] unsigned print_ram_bytes() const;

 private:
  unsigned heap_bytes_;
  volatile std::uint8_t* painted_stack_ = nullptr;
};

/// Counts the calls of `operator new`.
unsigned get_allocation_count();
/// Returns the size of the whole image.
unsigned get_flash_bytes();

}  // namespace example
