#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/wire/parity_block.hpp"
#include "protocol/wire/parity_eliminator.hpp"
#include "protocol/wire/report_batch.hpp"

namespace ridgeline::core {

/// The reports `first_index + offsets[i]`. `offsets` is strictly ascending.
struct ReportSet {
  ReportIndex first_index = 0;
  std::span<const std::uint16_t> offsets;
};

/// The codewords that a radio holds.
class CodewordStore {
 public:
  virtual ~CodewordStore() = default;
  /// Returns null for a missing report. A `std::optional` would be returned through memory, which
  /// takes longer than the lookup.
  [[nodiscard]] virtual const Codeword* find_codeword(ReportIndex index) const = 0;
  /// Looks up at most `ReportBatch::capacity` reports.
  virtual void fill_batch(ReportSet reports, ReportBatch& batch) const {
    batch.fill_reports(reports.first_index, reports.offsets, *this);
  }
  /// Takes a verified codeword. It must ignore an `index` that is already stored or has expired.
  /// Of the decoder's methods, it may call only `notify_stored_codeword`.
  virtual void accept_codeword(ReportIndex index, Codeword codeword) = 0;
};

/// What is left of a parity block after a receiver has cancelled the reports that it holds.
struct Syndrome {
  ParitySeed seed = 0;
  ParityBlock block;
};

/// Solves stored syndromes jointly, layer by layer, in steps of bounded cost.
///
/// Safety invariant: only `deliver_codewords` passes a codeword on, and only for a frame whose
/// checksum has matched. All other code can lose reports, but cannot deliver a wrong one.
class ParitySolver {
 public:
  static constexpr int max_frame_count = 8;

  /// One linear system has up to `column_capacity` unknown bits, and all frames together lack up to
  /// twice as many reports.
  ParitySolver(const LayerWidths& widths, int column_capacity)
      : widths_(widths), unknowns_(2 * column_capacity), eliminator_(column_capacity) {}

  void clear();
  /// Stores a frame, and evicts the oldest ones if necessary. `missing` is not empty.
  void add_frame(const Syndrome& syndrome, ReportSet missing);
  void notify_stored_codeword(ReportIndex index);

  /// See `ParityEliminator`. The solver keeps a matrix that has an unfinished system.
  void release_matrix(ParityEliminator::Matrix& spare) {
    if (phase_ != Phase::fill && phase_ != Phase::eliminate && phase_ != Phase::assign) {
      eliminator_.release_matrix(spare);
    }
  }
  void acquire_matrix(ParityEliminator::Matrix& spare) { eliminator_.acquire_matrix(spare); }

  /// Hides the cache misses of the next frame.
  void prefetch_state() const {
    prefetch_values(std::span(frames_).first(2));
    prefetch_values(std::span(unknowns_).first(48));
    eliminator_.prefetch_pivots();
  }

  [[nodiscard]] bool has_pending_work() const { return phase_ != Phase::idle; }
  /// Works until nothing is pending or the budget of a slice is spent. Returns false, with all
  /// frames discarded, if they contradict each other or `store`.
  [[nodiscard]] bool run_slice(CodewordStore& store);

 private:
  /// Bit `f` stands for `frames_[f]`.
  using FrameMask = unsigned;
  enum class Phase : std::uint8_t {
    idle,
    plan,
    substitute,
    select,
    fill,
    eliminate,
    assign,
    deliver,
    conflict
  };

  struct Unknown {
    /// The layers below `layer`. They are unverified, and cancelled in the rows of each frame.
    Codeword codeword = 0;
    /// The report index minus `base_index_`.
    std::int32_t offset = 0;
    std::uint8_t frame_mask = 0;
    /// The lowest unsolved layer, or `layer_count`.
    std::uint8_t layer = 0;
    std::uint8_t layer_width = 0;
    bool is_stored = false;
  };
  struct Frame : Syndrome {
    std::uint32_t sequence_number = 0;
    /// The rows that the current linear system takes from this frame, and their position in it.
    std::uint16_t used_row_count = 0;
    std::uint16_t first_row = 0;
  };

  std::span<Unknown> get_unknowns() { return std::span(unknowns_).first(unknown_count_); }
  std::span<Unknown> get_unknowns_from(std::int32_t offset);
  [[nodiscard]] ReportHash get_hash(int frame, const Unknown& unknown) const {
    return {frames_[frame].seed, base_index_ + unknown.offset};
  }
  [[nodiscard]] bool is_selected(const Unknown& unknown) const {
    return unknown.layer == layer_ && (unknown.frame_mask & locked_mask_) != 0;
  }
  /// Calls `visit` on the unknowns from `cursor_` on, while `budget_` lasts and `phase_` stays.
  /// Returns true after the last one.
  template <typename Visit>
  bool visit_unknowns(Visit visit);
  void start_phase(Phase phase, FrameMask locked_mask = 0);

  bool reserve_capacity(int unknown_count);
  void remove_frames(FrameMask mask);
  void mark_changed(FrameMask mask, int first_layer);
  void select_layer(Unknown& unknown, int first_layer) const;
  void toggle_bits(const Unknown& unknown, Codeword bits);
  void cancel_unknown(Unknown& unknown, Codeword codeword);

  void plan_next_phase();
  void substitute_codewords(const CodewordStore& store);
  void count_bits();
  [[nodiscard]] int get_column_count(FrameMask mask) const;
  bool has_enough_rows(FrameMask mask);
  void select_subset();
  void start_elimination();
  void fill_matrix();
  void eliminate_columns();
  void assign_solution();
  void verify_checksum(int frame);
  void deliver_codewords(CodewordStore& store);

  const LayerWidths& widths_;
  Phase phase_ = Phase::idle;
  bool has_stored_unknown_ = false;
  /// What is left of the current slice, in estimated Cortex-M4 instructions.
  int budget_ = 0;
  int unknown_count_ = 0;
  ReportIndex base_index_ = 0;
  std::uint32_t next_sequence_number_ = 0;
  FrameMask used_mask_ = 0;
  /// The frames that the current phase reads. They are not evicted, so each phase terminates.
  FrameMask locked_mask_ = 0;
  /// For each layer, the frames that have changed since its last search for a solvable subset.
  std::array<std::uint8_t, layer_count> changed_masks_{};
  /// The `offset` at which `visit_unknowns` resumes.
  std::int32_t cursor_ = 0;

  // The search for a subset of `candidate_mask_` that determines `layer_`.
  int layer_ = 0;
  FrameMask candidate_mask_ = 0;
  FrameMask changed_candidate_mask_ = 0;
  FrameMask evicted_mask_ = 0;
  FrameMask subset_mask_ = 0;
  int next_column_ = 0;

  /// Each holds the syndrome of its unsolved bits, and the checksum of its undelivered reports.
  std::array<Frame, max_frame_count> frames_{};
  /// `bit_counts_[mask]` counts the unknown bits of `layer_` that no candidate outside `mask`
  /// names.
  std::array<std::uint32_t, 1U << max_frame_count> bit_counts_{};
  std::array<std::uint16_t, 1U << max_frame_count> row_sums_{};
  /// The first `unknown_count_` are in use, ascending by `offset`.
  std::vector<Unknown> unknowns_;
  ParityEliminator eliminator_;
};

}  // namespace ridgeline::core
