// Measures the parity encoder and decoder alone, on frames like those among 400 radios.

#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "protocol/dissemination/parity_fixture.hpp"

namespace ridgeline::core::parity_fixture {
namespace {

/// The reports from `base_index` on.
struct ArrayStore final : CodewordStore {
  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const override {
    const std::optional<Codeword>& codeword = codewords[index - base_index];
    return codeword ? &*codeword : nullptr;
  }
  void accept_codeword(ReportIndex index, Codeword codeword) override {
    codewords[index - base_index] = codeword;
    ++accepted_count;
  }

  std::vector<std::optional<Codeword>> codewords;
  std::int64_t accepted_count = 0;
};

struct Workload {
  CodewordMap reports;
  ArrayStore store;
  std::vector<Frame> frames;
};

/// The arguments are the named reports, the lost percentage, and the frames that share the rows.
/// There are enough workloads that a branch predictor cannot learn them.
std::vector<Workload> make_workloads(const benchmark::State& state) {
  std::mt19937_64 random(1);
  std::vector<Workload> workloads(500);
  const auto frame_count = static_cast<int>(state.range(2));
  for (Workload& workload : workloads) {
    workload.reports = make_reports(random, static_cast<int>(state.range(0)));
    Receiver receiver;
    receiver.codewords = drop_reports(random, workload.reports, static_cast<int>(state.range(1)));
    for (const auto& [index, codeword] : workload.reports) {
      workload.store.codewords.push_back(
          receiver.codewords.contains(index) ? std::optional(codeword) : std::nullopt);
    }
    const RowCounts row_counts =
        split_rows(receiver.count_missing_bits(workload.reports), frame_count, 8);
    for (int frame = 0; frame < frame_count; ++frame) {
      workload.frames.push_back(make_frame(random(), workload.reports, row_counts));
    }
  }
  return workloads;
}

void encode_block(benchmark::State& state) {
  const std::vector<Workload> workloads = make_workloads(state);
  for (std::size_t iteration = 0; state.KeepRunning(); ++iteration) {
    const Workload& workload = workloads[iteration % workloads.size()];
    ParityBlock block{.row_counts = workload.frames[0].block.row_counts};
    for (const auto& [index, codeword] : workload.reports) {
      block.toggle_report(iteration, index, codeword);
    }
    benchmark::DoNotOptimize(block);
  }
}

void decode_frames(benchmark::State& state) {
  const std::vector<Workload> workloads = make_workloads(state);
  ParityDecoder decoder(widths, radio_count);
  ArrayStore store;
  for (std::size_t iteration = 0; state.KeepRunning(); ++iteration) {
    const Workload& workload = workloads[iteration % workloads.size()];
    store.codewords = workload.store.codewords;
    decoder.clear();
    for (const Frame& frame : workload.frames) {
      Slicer slicer;
      decoder.add_frame(slicer, frame.seed, frame.block, {frame.first_index, frame.offsets}, store)
          .finish();
      while (decoder.has_pending_work()) {
        decoder.run_slice(store);
      }
    }
  }
  state.counters["recovered_reports"] = {static_cast<double>(store.accepted_count),
                                         benchmark::Counter::kAvgIterations};
}

BENCHMARK(encode_block)->Args({100, 15, 1});
BENCHMARK(decode_frames)
    ->ArgNames({"reports", "loss_percent", "frames"})
    ->Args({100, 0, 1})
    ->Args({100, 15, 1})
    ->Args({100, 50, 2})
    ->Args({400, 35, 8});

}  // namespace
}  // namespace ridgeline::core::parity_fixture

BENCHMARK_MAIN();
