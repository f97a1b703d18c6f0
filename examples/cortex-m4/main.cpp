// Runs the embedding example on a Cortex-M4 and reports the memory that one radio needs, and the
// longest calls of its parity decoder.
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <memory>

#include "../embed/two_radios.hpp"
#include "decoder_load.hpp"
#include "linker_symbols.hpp"

namespace {

constexpr unsigned ram_limit_bytes = 192 * 1024;
constexpr unsigned slice_limit_instructions = 150'000;
constexpr unsigned painted_stack_bytes = 64 * 1024;
constexpr std::uint8_t stack_paint = 0xa5;

unsigned get_address(const void* pointer) {
  return static_cast<unsigned>(reinterpret_cast<std::uintptr_t>(pointer));
}

/// Returns the growth of the heap for one node, with the allocator's overhead. Requires a heap
/// without free blocks.
unsigned measure_node_heap_bytes() {
  const auto platform = std::make_unique<example::MemoryPlatform>();
  const unsigned heap_end = get_address(sbrk(0));
  const auto node = ridgeline::create_node(example::make_provisioning(0), {}, *platform);
  node->handle_boot(0);
  return get_address(sbrk(0)) - heap_end;
}

/// Fills the unused stack below the caller's frame with `stack_paint` and returns its lowest byte.
[[gnu::noinline]] volatile std::uint8_t* paint_stack() {
  constexpr unsigned own_frame_bytes = 64;
  volatile std::uint8_t* const lowest =
      static_cast<std::uint8_t*>(__builtin_frame_address(0)) - painted_stack_bytes;
  for (unsigned index = 0; index < painted_stack_bytes - own_frame_bytes; ++index) {
    lowest[index] = stack_paint;
  }
  return lowest;
}

unsigned count_used_stack_bytes(const volatile std::uint8_t* lowest) {
  unsigned unused_bytes = 0;
  while (unused_bytes < painted_stack_bytes && lowest[unused_bytes] == stack_paint) {
    ++unused_bytes;
  }
  return painted_stack_bytes - unused_bytes;
}

/// Runs the example. Returns true if its entry is live and one radio fits `ram_limit_bytes`.
bool check_node(unsigned heap_bytes) {
  const volatile std::uint8_t* const painted_stack = paint_stack();
  const bool is_live = example::run_two_radios();
  const unsigned stack_bytes = count_used_stack_bytes(painted_stack);
  const unsigned static_bytes = get_address(static_ram_end) - get_address(data_begin);
  const unsigned ram_bytes = heap_bytes + stack_bytes + static_bytes;
  std::printf("ram_bytes=%u (heap %u, stack %u, static %u; limit %u)\n", ram_bytes, heap_bytes,
              stack_bytes, static_bytes, ram_limit_bytes);
  return is_live && ram_bytes <= ram_limit_bytes;
}

bool check_decoder() {
  const example::DecoderLoad load = example::measure_decoder_load();
  std::printf("decoder: %s, slice_instructions=%u (limit %u), add_frame_instructions=%u\n",
              load.is_correct ? "correct" : "not correct", load.max_slice_instructions,
              slice_limit_instructions, load.max_add_frame_instructions);
  // A count of 0 means that the timer did not run.
  return load.is_correct && load.max_slice_instructions > 0 &&
         load.max_slice_instructions <= slice_limit_instructions;
}

}  // namespace

int main() {
  const unsigned heap_bytes = measure_node_heap_bytes();
  std::printf("flash_bytes=%u\n", get_address(data_image_end));
  bool is_valid = check_node(heap_bytes);
  is_valid &= check_decoder();
  return is_valid ? 0 : 1;
}
