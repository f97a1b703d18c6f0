#include "measurement.hpp"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace example {
namespace {

constexpr unsigned painted_stack_bytes = 64 * 1024;
constexpr std::uint8_t stack_paint = 0xa5;

unsigned allocation_count = 0;

unsigned get_address(const void* pointer) {
  return static_cast<unsigned>(reinterpret_cast<std::uintptr_t>(pointer));
}

}  // namespace

MemoryMeter::MemoryMeter() : heap_bytes_(get_address(sbrk(0))) {}

[[gnu::noinline]] void MemoryMeter::start_stack_measurement() {
  heap_bytes_ = get_address(sbrk(0)) - heap_bytes_;
  constexpr unsigned own_frame_bytes = 64;
  painted_stack_ = static_cast<std::uint8_t*>(__builtin_frame_address(0)) - painted_stack_bytes;
  for (unsigned index = 0; index < painted_stack_bytes - own_frame_bytes; ++index) {
    painted_stack_[index] = stack_paint;
  }
}

unsigned MemoryMeter::print_ram_bytes() const {
  unsigned stack_bytes = painted_stack_bytes;
  while (stack_bytes > 0 && painted_stack_[painted_stack_bytes - stack_bytes] == stack_paint) {
    --stack_bytes;
  }
  const unsigned static_bytes = get_address(static_ram_end) - get_address(data_begin);
  const unsigned ram_bytes = heap_bytes_ + stack_bytes + static_bytes;
  std::printf("ram_bytes=%u (heap %u, stack %u, static %u; limit %u for 400 radios)\n", ram_bytes,
              heap_bytes_, stack_bytes, static_bytes, ram_limit_bytes);
  return ram_bytes;
}

unsigned get_allocation_count() { return allocation_count; }

unsigned get_flash_bytes() { return get_address(data_image_end); }

}  // namespace example

void* operator new(std::size_t size) {
  ++example::allocation_count;
  void* const memory = std::malloc(size);
  if (memory == nullptr) {
    std::abort();
  }
  return memory;
}

void operator delete(void* memory) noexcept { std::free(memory); }

void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }
