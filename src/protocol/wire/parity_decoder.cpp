#include "protocol/wire/parity_decoder.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace ridgeline::core {
namespace {

/// The search decodes the latest frame once for each group of subjects, with that group's reports
/// treated as missing. The checksum matches if the group has all conflicting reports.
constexpr int probe_group_count = 32;
/// Bounds the slice that starts a probe. Few frames have the rows for a larger group.
constexpr int max_group_size = 32;

/// Among 400 radios over ridges, one linear system in 30,000 needs more than 320 columns.
int get_column_capacity(int radio_count) {
  return std::clamp(radio_count * 4 / 5, get_row_limit(0), ParityEliminator::max_column_count);
}

bool is_ascending(std::span<const std::uint16_t> offsets) {
  // Without an early exit, the loop is vectorized.
  std::uint16_t violations = 0;
  for (std::size_t index = 1; index < offsets.size(); ++index) {
    violations |= offsets[index - 1] >= offsets[index] ? 1U : 0U;
  }
  return violations == 0;
}

bool is_well_formed(const ParityBlock& block, ReportSet named) {
  return !named.offsets.empty() && named.first_index >= 0 && is_ascending(named.offsets) &&
         std::ranges::max(block.row_counts) <= max_row_count;
}

}  // namespace

/// Compares the verified codewords of a probe with the stored ones, and passes on the new ones.
class ParityDecoder::ProbeStore final : public CodewordStore {
 public:
  ProbeStore(ParityDecoder& decoder, CodewordStore& store) : decoder_(decoder), store_(store) {}

  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const override {
    return store_.find_codeword(index);
  }
  void accept_codeword(ReportIndex index, Codeword codeword) override {
    decoder_.is_probe_verified_ = true;
    if (const Codeword* stored = store_.find_codeword(index); stored == nullptr) {
      store_.accept_codeword(index, codeword);
    } else if (*stored != codeword) {
      decoder_.conflict_index_ = index;
    }
  }

 private:
  ParityDecoder& decoder_;
  CodewordStore& store_;
};

ParityDecoder::ParityDecoder(const LayerWidths& widths, int radio_count)
    : radio_count_(radio_count), solver_(widths, get_column_capacity(radio_count)) {
  latest_frame_.missing_offsets.resize(get_column_capacity(radio_count));
}

Task<> ParityDecoder::add_frame(Slicer& slicer, ParitySeed seed, const ParityBlock& block,
                                ReportSet named, const CodewordStore& store) {
  if (is_searching_ || !is_well_formed(block, named)) {
    co_return;
  }
  const bool has_nothing_new = co_await is_redundant(slicer, seed, block, named, store);
  if (has_nothing_new) {
    co_return;
  }
  has_latest_frame_ = co_await cancel_stored_reports(slicer, seed, block, named, store);
  if (!has_latest_frame_) {
    co_return;
  }
  const LatestFrame& frame = latest_frame_;
  if (frame.missing_count == 0) {
    start_search();
    co_return;
  }
  solver_.add_frame(frame.syndrome, {frame.first_index,
                                     std::span(frame.missing_offsets).first(frame.missing_count)});
}

/// Returns whether `store` has all named reports, and they match the checksum.
Task<bool> ParityDecoder::is_redundant(Slicer& slicer, ParitySeed seed, const ParityBlock& block,
                                       ReportSet named, const CodewordStore& store) {
  std::uint32_t checksum = block.checksum;
  // The newest reports are the most likely to be missing.
  ReportBatch batch;
  for (std::size_t end = named.offsets.size(); end > 0;) {
    const std::size_t count = std::min(end, ReportBatch::capacity);
    end -= count;
    store.fill_batch({named.first_index, named.offsets.subspan(end, count)}, batch);
    if (batch.missing_mask != 0) {
      co_return false;
    }
    checksum ^= batch.sum_checksums(seed);
    co_await slicer.check_slice();
  }
  co_return checksum == 0;
}

/// Fills `latest_frame_`. Returns false if the missing reports exceed its capacity.
Task<bool> ParityDecoder::cancel_stored_reports(Slicer& slicer, ParitySeed seed,
                                                const ParityBlock& block, ReportSet named,
                                                const CodewordStore& store) {
  LatestFrame& frame = latest_frame_;
  frame.syndrome = {seed, block};
  frame.first_index = named.first_index;
  frame.missing_count = 0;
  frame.window_offset = std::max(0, named.offsets.back() - search_window_size + 1);
  frame.cancelled_words = {};
  ReportBatch batch;
  for (std::span rest = named.offsets; !rest.empty();) {
    const std::span offsets = rest.first(std::min(rest.size(), ReportBatch::capacity));
    rest = rest.subspan(offsets.size());
    if (!cancel_batch(offsets, store, batch)) {
      co_return false;
    }
    co_await slicer.check_slice();
  }
  co_return true;
}

/// A coroutine would keep the variables of these loops in memory.
[[gnu::noinline]] bool ParityDecoder::cancel_batch(std::span<const std::uint16_t> offsets,
                                                   const CodewordStore& store, ReportBatch& batch) {
  LatestFrame& frame = latest_frame_;
  store.fill_batch({frame.first_index, offsets}, batch);
  for (ReportBatch::Mask mask = batch.missing_mask; mask != 0; mask &= mask - 1) {
    if (frame.missing_count == std::ssize(frame.missing_offsets)) {
      return false;
    }
    frame.missing_offsets[frame.missing_count++] = offsets[std::countr_zero(mask)];
  }
  batch.toggle_reports(frame.syndrome.seed, frame.syndrome.block);
  // Loading a word of `cancelled_words` for each bit would wait for the previous store.
  const int window_offset = frame.window_offset;
  unsigned word = static_cast<unsigned>(std::max(0, offsets.front() - window_offset)) / 32;
  std::uint32_t bits = frame.cancelled_words[word];
  for (ReportBatch::Mask mask = batch.held_mask; mask != 0; mask &= mask - 1) {
    if (const int offset = offsets[std::countr_zero(mask)]; offset >= window_offset) {
      const unsigned bit = offset - window_offset;
      bits = (bit / 32 == word ? bits : 0) | 1U << bit % 32;
      frame.cancelled_words[word = bit / 32] = bits;
    }
  }
  return true;
}

SliceResult ParityDecoder::run_slice(CodewordStore& store) {
  SliceResult result;
  if (is_searching_) {
    result.conflict_index = continue_search(store);
  } else if (!solver_.run_slice(store)) {
    start_search();
  }
  result.has_conflict = std::exchange(has_unreported_conflict_, false);
  return result;
}

void ParityDecoder::clear() {
  solver_.clear();
  has_unreported_conflict_ = is_searching_ = has_latest_frame_ = false;
}

void ParityDecoder::start_search() {
  solver_.clear();
  has_unreported_conflict_ = true;
  is_searching_ = std::exchange(has_latest_frame_, false);
  is_probe_verified_ = false;
  next_group_ = 0;
  conflict_index_.reset();
}

/// Loads the latest frame into the solver, with the reports of `next_group_` treated as missing.
void ParityDecoder::start_probe(const CodewordStore& store) {
  const LatestFrame& frame = latest_frame_;
  const int group = next_group_++;
  const auto first_subject = (frame.first_index + frame.window_offset) % radio_count_;
  const std::span missing_offsets = std::span(frame.missing_offsets).first(frame.missing_count);
  auto next_missing = missing_offsets.begin();
  Syndrome syndrome = frame.syndrome;
  std::array<std::uint16_t, ParityEliminator::max_column_count> offsets;
  auto* end = offsets.data();
  int free_count =
      std::min(max_group_size, get_column_capacity(radio_count_) - frame.missing_count);
  for (unsigned word = 0; word < frame.cancelled_words.size(); ++word) {
    for (std::uint32_t bits = frame.cancelled_words[word]; bits != 0; bits &= bits - 1) {
      const int bit = static_cast<int>(32 * word) + std::countr_zero(bits);
      if ((static_cast<int>(first_subject) + bit) % radio_count_ % probe_group_count != group) {
        continue;
      }
      const std::int32_t offset = frame.window_offset + bit;
      const Codeword* codeword = store.find_codeword(frame.first_index + offset);
      if (codeword == nullptr || free_count-- <= 0) {
        continue;
      }
      syndrome.block.toggle_report(syndrome.seed, frame.first_index + offset, *codeword);
      while (next_missing != missing_offsets.end() && *next_missing < offset) {
        *end++ = *next_missing++;
      }
      *end++ = offset;
    }
  }
  if (end != offsets.data()) {
    end = std::copy(next_missing, missing_offsets.end(), end);
    solver_.clear();
    solver_.add_frame(syndrome, {frame.first_index, {offsets.data(), end}});
  }
}

std::optional<ReportIndex> ParityDecoder::continue_search(CodewordStore& store) {
  if (solver_.has_pending_work()) {
    ProbeStore probe_store(*this, store);
    // A probe of the wrong group ends in a conflict.
    static_cast<void>(solver_.run_slice(probe_store));
  } else if (is_probe_verified_ || next_group_ == probe_group_count) {
    solver_.clear();
    is_searching_ = false;
    return conflict_index_;
  } else {
    start_probe(store);
  }
  return std::nullopt;
}

}  // namespace ridgeline::core
