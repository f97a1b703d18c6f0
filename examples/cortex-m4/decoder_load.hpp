#pragma once

namespace example {

struct DecoderLoad {
  unsigned max_slice_instructions = 0;
  unsigned max_add_frame_instructions = 0;
  /// The decoder recovered the reports of each solvable workload, and located each conflict.
  bool is_correct = true;
};

/// Runs the parity decoder on workloads up to the limits of its tables. The instruction counts are
/// valid in QEMU with `-icount shift=0`.
DecoderLoad measure_decoder_load();

}  // namespace example
