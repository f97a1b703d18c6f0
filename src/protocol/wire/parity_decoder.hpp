#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/platform/task.hpp"
#include "protocol/wire/parity_block.hpp"
#include "protocol/wire/parity_solver.hpp"

namespace ridgeline::core {

struct SliceResult {
  /// A sender and this radio hold different codewords for some report. The stored frames were
  /// discarded, and the following slices search for that report.
  bool has_conflict = false;
  /// The search found that this report's stored codeword differs from a sender's.
  std::optional<ReportIndex> conflict_index;
};

/// Recovers the reports that a radio lacks from the parity blocks that it receives. A codeword
/// reaches the store only after the 32-bit checksum of a frame that names it has matched.
///
/// The host calls `run_slice` while `has_pending_work`, and may make any other call in between.
class ParityDecoder {
 public:
  /// `widths` must outlive the decoder. Report `index` belongs to subject `index % radio_count`.
  /// The memory grows with `radio_count`: 34 KiB for 400 radios, and at most 259 KiB.
  ParityDecoder(const LayerWidths& widths, int radio_count);

  /// Cancels the reports that `store` holds, and stores the remainder. `named` has the
  /// reports that `block` covers. A frame is ignored if it is
  /// malformed, lacks more reports than one linear system has columns, or arrives during a conflict
  /// search.
  Task<> add_frame(Slicer& slicer, ParitySeed seed, const ParityBlock& block, ReportSet named,
                   const CodewordStore& store);
  /// Tells the decoder that the store has received report `index` by other means. It is cheap.
  void notify_stored_codeword(ReportIndex index) { solver_.notify_stored_codeword(index); }

  [[nodiscard]] bool has_pending_work() const {
    return has_unreported_conflict_ || is_searching_ || solver_.has_pending_work();
  }
  /// Works for at most about 150,000 Cortex-M4 instructions.
  SliceResult run_slice(CodewordStore& store);
  /// A simulator's decoders share one matrix. After `release_matrix`, each `run_slice` needs an
  /// `acquire_matrix` before it.
  void release_matrix(ParityEliminator::Matrix& spare) { solver_.release_matrix(spare); }
  void acquire_matrix(ParityEliminator::Matrix& spare) { solver_.acquire_matrix(spare); }

  /// Hides the cache misses of the next frame.
  void prefetch_state() const {
    prefetch_values(std::span(&latest_frame_, 1));
    prefetch_values(std::span(latest_frame_.missing_offsets).first(64));
    solver_.prefetch_state();
  }

  /// Discards all frames. Required after a clock step, which changes the meaning of the indexes.
  void clear();

 private:
  /// The search covers this many indexes at the end of a frame.
  static constexpr int search_window_size = 4096;

  /// The latest frame that was not redundant.
  struct LatestFrame {
    Syndrome syndrome;
    ReportIndex first_index = 0;
    int missing_count = 0;
    /// Relative to `first_index`, as is `window_offset`.
    std::vector<std::uint16_t> missing_offsets;
    std::int32_t window_offset = 0;
    /// Bit `i` is set if the report at `window_offset + i` was cancelled from `syndrome`.
    std::array<std::uint32_t, search_window_size / 32> cancelled_words{};
  };
  class ProbeStore;

  Task<bool> is_redundant(Slicer& slicer, ParitySeed seed, const ParityBlock& block,
                          ReportSet named, const CodewordStore& store);
  Task<bool> cancel_stored_reports(Slicer& slicer, ParitySeed seed, const ParityBlock& block,
                                   ReportSet named, const CodewordStore& store);
  /// Takes at most `ReportBatch::capacity` reports.
  bool cancel_batch(std::span<const std::uint16_t> offsets, const CodewordStore& store,
                    ReportBatch& batch);
  void start_search();
  void start_probe(const CodewordStore& store);
  std::optional<ReportIndex> continue_search(CodewordStore& store);

  int radio_count_;
  bool has_unreported_conflict_ = false;
  bool is_searching_ = false;
  bool has_latest_frame_ = false;
  /// A probe of the search has matched the checksum.
  bool is_probe_verified_ = false;
  int next_group_ = 0;
  std::optional<ReportIndex> conflict_index_;
  LatestFrame latest_frame_;
  ParitySolver solver_;
};

}  // namespace ridgeline::core
