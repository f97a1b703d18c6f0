#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "protocol/wire/parity_decoder.hpp"

/// A sender and a receiver of parity blocks, without a node around them.
namespace ridgeline::core::parity_fixture {

using CodewordMap = std::map<ReportIndex, Codeword>;
using LayerBits = std::array<int, layer_count>;

/// Large enough for the decoder's full capacity.
inline constexpr int radio_count = 800;
/// A round of the year 2027, so that the indexes need more than 32 bits.
inline constexpr ReportIndex base_index = 120'000'000LL * radio_count;

/// Prefixes 0 to 10 have no extension, and prefix 15 fills all layers.
inline constexpr LayerWidths widths = [] {
  LayerWidths result(4);
  result.set_extension_widths(11, {4, 0, 0});
  result.set_extension_widths(12, {7, 0, 0});
  result.set_extension_widths(13, {15, 0, 0});
  result.set_extension_widths(14, {21, 9, 0});
  result.set_extension_widths(15, {24, 16, 15});
  return result;
}();

/// Returns `count` consecutive reports from `base_index` on. Half are plain confirmations.
inline CodewordMap make_reports(std::mt19937_64& random, int count) {
  CodewordMap reports;
  for (int offset = 0; offset < count; ++offset) {
    reports[base_index + offset] = widths.clear_unused_bits(random());
  }
  return reports;
}

struct Frame {
  ParitySeed seed = 0;
  ParityBlock block;
  ReportIndex first_index = 0;
  std::vector<std::uint16_t> offsets;
};

inline Frame make_frame(ParitySeed seed, const CodewordMap& reports, const RowCounts& row_counts) {
  Frame frame{.seed = seed,
              .block = {.row_counts = row_counts},
              .first_index = reports.empty() ? 0 : reports.begin()->first,
              .offsets = {}};
  for (const auto& [index, codeword] : reports) {
    frame.block.toggle_report(seed, index, codeword);
    frame.offsets.push_back(index - frame.first_index);
  }
  return frame;
}

class Receiver final : public CodewordStore {
 public:
  explicit Receiver(int roster_size = radio_count) : decoder(widths, roster_size) {}

  [[nodiscard]] const Codeword* find_codeword(ReportIndex index) const override {
    const auto entry = codewords.find(index);
    return entry == codewords.end() ? nullptr : &entry->second;
  }
  void accept_codeword(ReportIndex index, Codeword codeword) override {
    accepted.emplace_back(index, codeword);
    store_codeword(index, codeword);
  }

  void store_codeword(ReportIndex index, Codeword codeword) {
    codewords.emplace(index, codeword);
    decoder.notify_stored_codeword(index);
  }
  void add_frame(const Frame& frame) {
    Slicer slicer;
    decoder.add_frame(slicer, frame.seed, frame.block, {frame.first_index, frame.offsets}, *this)
        .finish();
  }
  void run_slice() {
    const SliceResult result = decoder.run_slice(*this);
    ++slice_count;
    conflict_count += result.has_conflict ? 1 : 0;
    if (result.conflict_index) {
      conflict_indexes.push_back(*result.conflict_index);
    }
  }
  void run_until_idle() {
    while (decoder.has_pending_work()) {
      run_slice();
    }
  }
  void decode_frame(const Frame& frame) {
    add_frame(frame);
    run_until_idle();
  }

  /// Returns the bits of `reports` that are not stored.
  [[nodiscard]] LayerBits count_missing_bits(const CodewordMap& reports) const {
    LayerBits bits{};
    for (const auto& [index, codeword] : reports) {
      for (int layer = 0; layer < layer_count && !codewords.contains(index); ++layer) {
        bits[layer] += widths.get_width(codeword, layer);
      }
    }
    return bits;
  }

  CodewordMap codewords;
  std::vector<std::pair<ReportIndex, Codeword>> accepted;
  std::vector<ReportIndex> conflict_indexes;
  int conflict_count = 0;
  int slice_count = 0;
  ParityDecoder decoder;
};

/// Returns `reports`, without each one with a probability of `loss_percent`.
inline CodewordMap drop_reports(std::mt19937_64& random, CodewordMap reports, int loss_percent) {
  std::erase_if(reports,
                [&](const auto&) { return static_cast<int>(random() % 100) < loss_percent; });
  return reports;
}

/// Returns the rows of one of `frame_count` frames that share `bits`, with `surplus` more in each.
inline RowCounts split_rows(const LayerBits& bits, int frame_count, int surplus) {
  RowCounts row_counts{};
  for (int layer = 0; layer < layer_count; ++layer) {
    row_counts[layer] = std::min(max_row_count, bits[layer] / frame_count + surplus);
  }
  return row_counts;
}

}  // namespace ridgeline::core::parity_fixture
