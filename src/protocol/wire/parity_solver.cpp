#include "protocol/wire/parity_solver.hpp"

#include <algorithm>
#include <bit>
#include <limits>

namespace ridgeline::core {
namespace {

// Estimated Cortex-M4 instructions. The last step of a slice can exceed `slice_budget`.
constexpr int slice_budget = 80'000;
constexpr int scan_cost = 16;
constexpr int subset_cost = 20;
constexpr int hash_cost = 40;
constexpr int word_cost = 12;
constexpr int reset_cost = 4;
/// The allowance for one call of `CodewordStore::accept_codeword`.
constexpr int delivery_cost = 3000;

/// Rows beyond this surplus over a frame's unknown bits would only slow the elimination down.
constexpr int max_surplus_row_count = 24;
constexpr std::int32_t min_offset = std::numeric_limits<std::int32_t>::min();

/// Returns the subset of `mask` that follows `subset` in ascending order, or 0 after the last.
unsigned get_next_subset(unsigned subset, unsigned mask) { return (subset - mask) & mask; }

template <typename Visit>
void visit_frames(unsigned mask, Visit visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(std::countr_zero(mask));
  }
}

/// Calls `visit(word, first_row, row_count)` for each word of `frame` in the linear system.
template <typename Frame, typename Visit>
void visit_row_words(const Frame& frame, Visit visit) {
  for (int row = 0; row < frame.used_row_count; row += row_word_bits) {
    visit(row / row_word_bits, frame.first_row + row,
          std::min(frame.used_row_count - row, row_word_bits));
  }
}

}  // namespace

void ParitySolver::clear() {
  start_phase(Phase::idle);
  has_stored_unknown_ = false;
  unknown_count_ = 0;
  used_mask_ = 0;
  changed_masks_ = {};
}

void ParitySolver::add_frame(const Syndrome& syndrome, ReportSet missing) {
  const auto [first_index, offsets] = missing;
  if (used_mask_ == 0 || first_index - base_index_ <= min_offset ||
      first_index - base_index_ + offsets.back() > std::numeric_limits<std::int32_t>::max()) {
    clear();
    base_index_ = first_index;
  }
  if (!reserve_capacity(static_cast<int>(offsets.size()))) {
    return;
  }
  const int frame = std::countr_one(used_mask_);
  frames_[frame] = {syndrome, next_sequence_number_++};
  used_mask_ |= 1U << frame;

  // Merges from the end, into the reserved capacity. Shared unknowns leave a gap.
  Unknown* const begin = unknowns_.data();
  Unknown* source = begin + unknown_count_;
  Unknown* const end = source + offsets.size();
  Unknown* target = end;
  Unknown new_unknown;
  select_layer(new_unknown, 0);
  for (std::size_t entry = offsets.size(); entry-- > 0;) {
    new_unknown.offset = static_cast<std::int32_t>(first_index - base_index_ + offsets[entry]);
    while (source != begin && source[-1].offset > new_unknown.offset) {
      *--target = *--source;
    }
    const bool is_shared = source != begin && source[-1].offset == new_unknown.offset;
    *--target = is_shared ? *--source : new_unknown;
    target->frame_mask |= 1U << frame;
    if (target->codeword != 0) {
      frames_[frame].block.toggle_bits(get_hash(frame, *target), target->codeword);
    }
  }
  unknown_count_ =
      static_cast<int>((source == target ? end : std::copy(target, end, source)) - begin);
  mark_changed(1U << frame, 0);
  if (phase_ == Phase::idle) {
    phase_ = Phase::plan;
  }
}

void ParitySolver::notify_stored_codeword(ReportIndex index) {
  if (unknown_count_ == 0 || index < base_index_ + unknowns_[0].offset ||
      index > base_index_ + unknowns_[unknown_count_ - 1].offset) {
    return;
  }
  Unknown& unknown = get_unknowns_from(static_cast<std::int32_t>(index - base_index_)).front();
  if (base_index_ + unknown.offset == index && unknown.frame_mask != 0) {
    unknown.is_stored = has_stored_unknown_ = true;
    if (phase_ == Phase::idle) {
      phase_ = Phase::plan;
    }
  }
}

bool ParitySolver::run_slice(CodewordStore& store) {
  budget_ = slice_budget;
  while (budget_ > 0 && phase_ != Phase::idle && phase_ != Phase::conflict) {
    switch (phase_) {
      case Phase::substitute:
        substitute_codewords(store);
        break;
      case Phase::select:
        select_subset();
        break;
      case Phase::fill:
        fill_matrix();
        break;
      case Phase::eliminate:
        eliminate_columns();
        break;
      case Phase::assign:
        assign_solution();
        break;
      case Phase::deliver:
        deliver_codewords(store);
        break;
      default:
        plan_next_phase();
    }
  }
  if (phase_ == Phase::conflict) {
    clear();
    return false;
  }
  return true;
}

std::span<ParitySolver::Unknown> ParitySolver::get_unknowns_from(std::int32_t offset) {
  const std::span<Unknown> unknowns = get_unknowns();
  if (offset == min_offset) {
    return unknowns;
  }
  return {std::ranges::lower_bound(unknowns, offset, {}, &Unknown::offset), unknowns.end()};
}

template <typename Visit>
bool ParitySolver::visit_unknowns(Visit visit) {
  const Phase phase = phase_;
  for (Unknown& unknown : get_unknowns_from(cursor_)) {
    if (budget_ <= 0) {
      cursor_ = unknown.offset;
      return false;
    }
    budget_ -= scan_cost;
    visit(unknown);
    if (phase_ != phase) {
      return false;
    }
  }
  return true;
}

void ParitySolver::start_phase(Phase phase, FrameMask locked_mask) {
  phase_ = phase;
  locked_mask_ = locked_mask;
  cursor_ = min_offset;
}

bool ParitySolver::reserve_capacity(int unknown_count) {
  while (used_mask_ == (1U << max_frame_count) - 1 ||
         unknown_count_ + unknown_count > std::ssize(unknowns_)) {
    int oldest_frame = -1;
    std::uint32_t max_age = 0;
    visit_frames(used_mask_ & ~locked_mask_, [&](int frame) {
      if (const auto age = next_sequence_number_ - frames_[frame].sequence_number; age >= max_age) {
        max_age = age;
        oldest_frame = frame;
      }
    });
    if (oldest_frame < 0) {
      return false;
    }
    remove_frames(1U << oldest_frame);
  }
  return true;
}

void ParitySolver::remove_frames(FrameMask mask) {
  used_mask_ &= ~mask;
  evicted_mask_ |= mask;
  int count = 0;
  for (Unknown unknown : get_unknowns()) {
    unknown.frame_mask &= ~mask;
    unknowns_[count] = unknown;
    count += unknown.frame_mask != 0 ? 1 : 0;
  }
  budget_ -= scan_cost * unknown_count_;
  unknown_count_ = count;
}

void ParitySolver::mark_changed(FrameMask mask, int first_layer) {
  for (int layer = first_layer; layer < layer_count; ++layer) {
    changed_masks_[layer] |= mask;
  }
}

/// Moves `unknown` to its lowest layer from `first_layer` on that has any bits.
void ParitySolver::select_layer(Unknown& unknown, int first_layer) const {
  int layer = first_layer;
  int width = 0;
  while (layer < layer_count && (width = widths_.get_width(unknown.codeword, layer)) == 0) {
    ++layer;
  }
  unknown.layer = layer;
  unknown.layer_width = width;
}

/// Toggles `bits` in the rows of each frame that names `unknown`.
void ParitySolver::toggle_bits(const Unknown& unknown, Codeword bits) {
  if (bits == 0) {
    return;
  }
  const int cost = hash_cost * (1 + std::popcount(bits) * max_row_count / row_word_bits);
  visit_frames(unknown.frame_mask, [&](int frame) {
    frames_[frame].block.toggle_bits(get_hash(frame, unknown), bits);
    budget_ -= cost;
  });
}

/// Removes `unknown`, whose value is `codeword`, from all frames.
void ParitySolver::cancel_unknown(Unknown& unknown, Codeword codeword) {
  toggle_bits(unknown, codeword ^ unknown.codeword);
  visit_frames(unknown.frame_mask, [&](int frame) {
    frames_[frame].block.checksum ^= get_hash(frame, unknown).get_checksum(codeword);
    budget_ -= 2 * hash_cost;
  });
  unknown = {.offset = unknown.offset};
  select_layer(unknown, 0);
}

void ParitySolver::plan_next_phase() {
  if (has_stored_unknown_) {
    has_stored_unknown_ = false;
    start_phase(Phase::substitute);
    return;
  }
  std::array<FrameMask, layer_count + 1> masks_by_layer{};
  for (const Unknown& unknown : get_unknowns()) {
    masks_by_layer[unknown.layer] |= unknown.frame_mask;
  }
  budget_ -= scan_cost * (unknown_count_ + layer_count);
  // A frame is a candidate for its lowest unsolved layer.
  FrameMask solved_mask = used_mask_;
  for (int layer = 0; layer < layer_count; ++layer) {
    masks_by_layer[layer] &= solved_mask;
    solved_mask &= ~masks_by_layer[layer];
  }
  if (solved_mask != 0) {
    verify_checksum(std::countr_zero(solved_mask));
    return;
  }
  for (layer_ = 0; layer_ < layer_count; ++layer_) {
    candidate_mask_ = masks_by_layer[layer_];
    changed_candidate_mask_ = changed_masks_[layer_] & candidate_mask_;
    changed_masks_[layer_] = 0;
    if (changed_candidate_mask_ != 0) {
      count_bits();
      subset_mask_ = evicted_mask_ = 0;
      start_phase(Phase::select);
      return;
    }
  }
  start_phase(Phase::idle);
}

void ParitySolver::substitute_codewords(const CodewordStore& store) {
  const bool is_complete = visit_unknowns([&](Unknown& unknown) {
    if (!unknown.is_stored) {
      return;
    }
    unknown.is_stored = false;
    budget_ -= 2 * hash_cost;
    if (const Codeword* codeword = store.find_codeword(base_index_ + unknown.offset)) {
      mark_changed(unknown.frame_mask, 0);
      cancel_unknown(unknown, *codeword);
    }
  });
  if (is_complete) {
    remove_frames(0);
    start_phase(Phase::plan);
  }
}

/// Fills `bit_counts_` and `row_sums_` for the subsets of `candidate_mask_`.
void ParitySolver::count_bits() {
  const FrameMask all_mask = candidate_mask_;
  bit_counts_[0] = row_sums_[0] = 0;
  for (FrameMask mask = 0; (mask = get_next_subset(mask, all_mask)) != 0;) {
    bit_counts_[mask] = 0;
    row_sums_[mask] =
        row_sums_[mask & (mask - 1)] + frames_[std::countr_zero(mask)].block.row_counts[layer_];
  }
  for (const Unknown& unknown : get_unknowns()) {
    bit_counts_[unknown.frame_mask & all_mask] += unknown.layer == layer_ ? unknown.layer_width : 0;
  }
  // The subset-sum transform.
  visit_frames(all_mask, [&](int frame) {
    const FrameMask other_mask = all_mask & ~(1U << frame);
    FrameMask mask = 0;
    do {
      bit_counts_[mask | 1U << frame] += bit_counts_[mask];
    } while ((mask = get_next_subset(mask, other_mask)) != 0);
  });
  budget_ -= scan_cost * unknown_count_ + (4 * subset_cost << std::popcount(all_mask));
}

int ParitySolver::get_column_count(FrameMask mask) const {
  return bit_counts_[candidate_mask_] - bit_counts_[candidate_mask_ & ~mask];
}

/// Tests Hall's condition, which full rank requires: each part of `mask` has as many rows as there
/// are bits that no other frame of `mask` names.
bool ParitySolver::has_enough_rows(FrameMask mask) {
  const FrameMask other_mask = candidate_mask_ & ~mask;
  for (FrameMask part = mask; part != 0; part = (part - 1) & mask) {
    budget_ -= subset_cost;
    if (row_sums_[part] < bit_counts_[other_mask | part] - bit_counts_[other_mask]) {
      return false;
    }
  }
  return true;
}

/// Advances `subset_mask_` to the next subset that may be solvable. A subset precedes its
/// supersets.
void ParitySolver::select_subset() {
  while (budget_ > 0) {
    budget_ -= subset_cost;
    subset_mask_ = get_next_subset(subset_mask_, candidate_mask_);
    if (subset_mask_ == 0) {
      start_phase(Phase::plan);
      return;
    }
    if ((subset_mask_ & changed_candidate_mask_) != 0 && (subset_mask_ & evicted_mask_) == 0 &&
        get_column_count(subset_mask_) <= eliminator_.get_column_capacity() &&
        has_enough_rows(subset_mask_)) {
      start_elimination();
      return;
    }
  }
}

/// Stacks the rows of the frames in `subset_mask_` until the matrix is full.
void ParitySolver::start_elimination() {
  const int column_count = get_column_count(subset_mask_);
  int row_count = 0;
  visit_frames(subset_mask_, [&](int index) {
    Frame& frame = frames_[index];
    frame.first_row = row_count;
    frame.used_row_count =
        std::min({int{frame.block.row_counts[layer_]}, eliminator_.get_row_capacity() - row_count,
                  get_column_count(1U << index) + max_surplus_row_count});
    row_count += frame.used_row_count;
  });
  eliminator_.reset(row_count, column_count);
  budget_ -= reset_cost * eliminator_.get_word_count() * column_count;
  visit_frames(subset_mask_, [&](int frame) {
    visit_row_words(frames_[frame], [&](int word, int first_row, int word_row_count) {
      eliminator_.set_rows(column_count, 1, first_row, word_row_count,
                           frames_[frame].block.rows[layer_][word]);
      budget_ -= 2 * hash_cost;
    });
  });
  next_column_ = 0;
  start_phase(Phase::fill, subset_mask_);
}

void ParitySolver::fill_matrix() {
  const bool is_complete = visit_unknowns([&](const Unknown& unknown) {
    if (!is_selected(unknown)) {
      return;
    }
    const int width = unknown.layer_width;
    const int first_column = next_column_;
    visit_frames(unknown.frame_mask & locked_mask_, [&](int frame) {
      const ReportHash hash = get_hash(frame, unknown);
      visit_row_words(frames_[frame], [&](int word, int first_row, int row_count) {
        eliminator_.set_rows(first_column, width, first_row, row_count,
                             std::rotl(hash.get_coefficients(word), layer_offsets[layer_]));
        budget_ -= 2 * hash_cost * (width + 2);
      });
    });
    next_column_ += width;
  });
  if (is_complete) {
    start_phase(Phase::eliminate, locked_mask_);
  }
}

void ParitySolver::eliminate_columns() {
  using Status = ParityEliminator::Status;
  const Status status = eliminator_.eliminate_columns(budget_, word_cost);
  if (status == Status::singular) {
    start_phase(Phase::select);
  } else if (status != Status::pending) {
    next_column_ = 0;
    start_phase(status == Status::solved ? Phase::assign : Phase::conflict, locked_mask_);
  }
}

void ParitySolver::assign_solution() {
  const bool is_complete = visit_unknowns([&](Unknown& unknown) {
    if (!is_selected(unknown)) {
      return;
    }
    Codeword bits = eliminator_.get_solution(next_column_, unknown.layer_width);
    next_column_ += unknown.layer_width;
    budget_ -= hash_cost * (unknown.layer_width + 3);
    bits <<= layer_offsets[layer_];
    toggle_bits(unknown, bits);
    unknown.codeword |= bits;
    select_layer(unknown, layer_ + 1);
    changed_candidate_mask_ |= unknown.frame_mask;
  });
  if (is_complete) {
    mark_changed(changed_candidate_mask_, layer_);
    start_phase(Phase::plan);
  }
}

void ParitySolver::verify_checksum(int frame) {
  std::uint32_t checksum = frames_[frame].block.checksum;
  for (const Unknown& unknown : get_unknowns()) {
    if ((unknown.frame_mask >> frame & 1U) != 0) {
      checksum ^= get_hash(frame, unknown).get_checksum(unknown.codeword);
      budget_ -= 2 * hash_cost;
    }
  }
  budget_ -= scan_cost * unknown_count_;
  start_phase(checksum == 0 ? Phase::deliver : Phase::conflict, 1U << frame);
}

void ParitySolver::deliver_codewords(CodewordStore& store) {
  const bool is_complete = visit_unknowns([&](Unknown& unknown) {
    if ((unknown.frame_mask & locked_mask_) != 0) {
      const Codeword codeword = unknown.codeword;
      unknown.frame_mask &= ~locked_mask_;
      cancel_unknown(unknown, codeword);
      store.accept_codeword(base_index_ + unknown.offset, codeword);
      budget_ -= delivery_cost;
    }
  });
  if (is_complete) {
    remove_frames(locked_mask_);
    start_phase(Phase::plan);
  }
}

}  // namespace ridgeline::core
