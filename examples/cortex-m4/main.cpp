// Without an argument, runs the embedding example on a Cortex-M4, and reports the memory that one
// radio needs and the longest calls of its parity decoder. With the path of a trace, replays that.
#include <cstdio>
#include <memory>

#include "../embed/two_radios.hpp"
#include "decoder_load.hpp"
#include "measurement.hpp"
#include "replay.hpp"

namespace {

constexpr unsigned slice_limit_instructions = 150'000;

/// Runs the example. Returns true if its entry is live and one radio fits `ram_limit_bytes`.
bool check_node() {
  auto platform = std::make_unique<example::MemoryPlatform>();
  example::MemoryMeter memory;
  ridgeline::create_node(example::make_provisioning(0), {}, *platform)->handle_boot(0);
  memory.start_stack_measurement();
  platform.reset();
  const bool is_live = example::run_two_radios();
  return memory.print_ram_bytes() <= example::ram_limit_bytes && is_live;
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

int main(int argument_count, char** arguments) {
  if (argument_count > 1) {
    return example::replay_trace(arguments[1]) ? 0 : 1;
  }
  std::printf("flash_bytes=%u\n", example::get_flash_bytes());
  bool is_valid = check_node();
  is_valid &= check_decoder();
  return is_valid ? 0 : 1;
}
