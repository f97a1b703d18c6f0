#pragma once

#include <cstdint>

/// The registers of the SysTick timer, which counts down.
struct SystemTick {
  std::uint32_t control;
  std::uint32_t reload_value;
  std::uint32_t current_value;
};

// Addresses that memory.ld defines.
extern "C" {
extern char data_begin[];
extern const char data_image_begin[];
/// End of the flash image, which starts at address 0.
extern const char data_image_end[];
/// End of the statically allocated RAM, which starts at `data_begin`.
extern char static_ram_end[] asm("end");
extern volatile std::uint32_t coprocessor_access_control;
extern volatile SystemTick system_tick;
}
