#include "decoder_load.hpp"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <vector>

#include "measurement.hpp"
#include "protocol/wire/parity_decoder.hpp"

namespace example {
namespace {

using ridgeline::core::Codeword;
using ridgeline::core::ReportIndex;
namespace core = ridgeline::core;

struct Workload {
  int report_count;
  /// The first `missing_count` reports are missing.
  int missing_count;
  /// Masks the random codewords.
  Codeword codeword_mask;
  Codeword set_bits;
  int frame_count;
  std::uint16_t row_count;
  bool is_solvable = true;
  bool has_conflict = false;
};

constexpr Codeword all_bits = ~Codeword{0};
constexpr Codeword longest_prefix = 0x1f;
constexpr std::array<Workload, 8> workloads = {{
    {100, 15, all_bits, 0, 1, 80},
    // The largest matrix, with the most unknowns, and then with the widest layers.
    {1024, 512, 0, 0, 8, 68},
    {1024, 21, all_bits, longest_prefix, 8, 68},
    {1024, 21, all_bits, longest_prefix, 3, 256},
    {400, 200, all_bits, 0, 8, 64},
    {1024, 512, all_bits, 0, 8, 64, /*is_solvable=*/false},
    {100, 10, all_bits, 0, 1, 256, /*is_solvable=*/true, /*has_conflict=*/true},
    {1024, 200, all_bits, 0, 1, 256, /*is_solvable=*/false, /*has_conflict=*/true},
}};

constexpr core::LayerWidths widths = [] {
  core::LayerWidths result(4);
  result.set_extension_widths(15, {24, 16, 15});
  return result;
}();

struct ArrayStore final : core::CodewordStore {
  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const override {
    const std::optional<Codeword>& codeword = codewords[static_cast<std::size_t>(index)];
    return codeword ? &*codeword : nullptr;
  }
  void accept_codeword(ReportIndex index, Codeword codeword) override {
    codewords[static_cast<std::size_t>(index)] = codeword;
  }

  std::vector<std::optional<Codeword>> codewords;
};

/// Calls `function`, and raises `max_count` to its instructions.
template <typename Function>
void update_max_instructions(unsigned& max_count, Function function) {
  max_count = std::max(max_count, count_instructions(function));
}

void run_workload(const Workload& workload, DecoderLoad& load) {
  std::vector<std::uint16_t> indexes(workload.report_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  ArrayStore sender;
  for (const ReportIndex index : indexes) {
    sender.codewords.emplace_back(widths.clear_unused_bits(
        (core::mix_bits(index) & workload.codeword_mask) | workload.set_bits));
  }
  ArrayStore receiver = sender;
  std::fill_n(receiver.codewords.begin(), workload.missing_count, std::nullopt);
  if (workload.has_conflict) {
    receiver.codewords.back() = receiver.codewords.back() == 0U ? 1 : 0;
  }

  const auto decoder = std::make_unique<core::ParityDecoder>(widths, /*radio_count=*/800);
  for (int frame = 0; frame < workload.frame_count; ++frame) {
    const core::ParitySeed seed = core::make_parity_seed(frame, 0);
    core::ParityBlock block;
    block.row_counts.fill(workload.row_count);
    for (const ReportIndex index : indexes) {
      block.toggle_report(seed, index, *sender.find_codeword(index));
    }
    update_max_instructions(load.max_add_frame_instructions, [&] {
      core::Slicer slicer;
      decoder->add_frame(slicer, seed, block, {0, indexes}, receiver).finish();
    });
    while (decoder->has_pending_work()) {
      core::SliceResult result;
      update_max_instructions(load.max_slice_instructions,
                              [&] { result = decoder->run_slice(receiver); });
      if (result.conflict_index == indexes.back()) {
        receiver.codewords.back() = sender.codewords.back();
      }
    }
  }
  load.is_correct &= (receiver.codewords == sender.codewords) == workload.is_solvable;
}

}  // namespace

DecoderLoad measure_decoder_load() {
  DecoderLoad load;
  for (const Workload& workload : workloads) {
    run_workload(workload, load);
  }
  return load;
}

}  // namespace example
