#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "protocol/platform/hash.hpp"
#include "protocol/types.hpp"
#include "protocol/wire/codeword.hpp"

/// A *sector table* assigns each subject to one of a few areas. Reports from one area reach a radio
/// together, so the table is the context of a bitmap's code. See journal/sector-table.md.
namespace ridgeline::core::gossip {

inline constexpr std::size_t sector_count = 16;
inline constexpr int chunk_subject_count = 64;
/// Two subjects per byte, the first one in the low half.
using SectorChunk = std::array<std::uint8_t, chunk_subject_count / 2>;
/// Bit `i` stands for chunk `i`.
using ChunkMask = std::uint32_t;

/// A smaller roster's bitmaps are too short to pay for a table. A larger one mostly has a backlog,
/// whose batches do not use it.
inline constexpr int min_sector_radio_count = 150;
inline constexpr int max_sector_radio_count = 1000;
/// Returns 0 for a roster that has no sector table.
constexpr int count_chunks(int radio_count) {
  return radio_count >= min_sector_radio_count && radio_count <= max_sector_radio_count
             ? (radio_count + chunk_subject_count - 1) / chunk_subject_count
             : 0;
}

/// One radio may publish a table at the start of each *epoch*, so the epoch identifies the table.
/// A digest can refer to those of its own *cycle* of epochs and of the previous one.
using Epoch = std::int32_t;
inline constexpr Epoch cycle_epoch_count = 64;
/// Returns the epoch of a window's end. It is negative while a cold start lasts.
constexpr Epoch get_epoch(ReportIndex end_index, int radio_count) {
  constexpr int epoch_round_count = 4;
  constexpr Epoch startup_epoch_count = 2;
  return static_cast<Epoch>(end_index / (epoch_round_count * radio_count)) - startup_epoch_count;
}
constexpr RadioId select_author(Epoch epoch, int radio_count) {
  return static_cast<RadioId>(mix_bits(static_cast<std::uint64_t>(epoch)) %
                              static_cast<std::uint64_t>(radio_count));
}
constexpr bool is_epoch_valid(Epoch epoch, Epoch current) {
  return epoch >= 0 && epoch <= current &&
         epoch / cycle_epoch_count + 1 >= current / cycle_epoch_count;
}

/// Only a duplicate radio number gives an epoch two tables.
struct SectorTableId {
  Epoch epoch = -1;
  std::uint16_t hash = 0;
  friend bool operator==(const SectorTableId&, const SectorTableId&) = default;
  [[nodiscard]] bool supersedes(SectorTableId other) const {
    return std::pair(epoch, hash) > std::pair(other.epoch, other.hash);
  }
};

class SectorTable {
 public:
  explicit SectorTable(int radio_count)
      : chunks_(static_cast<std::size_t>(count_chunks(radio_count))) {}

  [[nodiscard]] SectorTableId get_id() const { return id_; }
  [[nodiscard]] bool is_complete() const { return id_.epoch >= 0 && missing_chunks_ == 0; }
  [[nodiscard]] ChunkMask get_all_chunks() const {
    return static_cast<ChunkMask>((std::uint64_t{1} << chunks_.size()) - 1);
  }
  [[nodiscard]] ChunkMask get_missing_chunks() const { return missing_chunks_; }
  [[nodiscard]] const SectorChunk& get_chunk(std::size_t index) const { return chunks_[index]; }
  [[nodiscard]] std::size_t get_sector(std::size_t subject) const {
    return chunks_[subject / chunk_subject_count][subject % chunk_subject_count / 2] >>
               (subject % 2 * 4) &
           0xFU;
  }

  /// Discards the content, and awaits that of `id`.
  void reset(SectorTableId id) {
    id_ = id;
    missing_chunks_ = get_all_chunks();
  }
  /// The last chunk discards all of them unless they have the hash of the id.
  void store_chunk(std::size_t index, const SectorChunk& chunk) {
    chunks_[index] = chunk;
    missing_chunks_ &= ~(ChunkMask{1} << index);
    if (missing_chunks_ == 0 && compute_hash() != id_.hash) {
      reset(id_);
    }
  }
  /// The author sets each subject's `sector`, which is below `sector_count`, and then the epoch.
  void set_sector(std::size_t subject, std::size_t sector) {
    std::uint8_t& byte = chunks_[subject / chunk_subject_count][subject % chunk_subject_count / 2];
    const std::size_t shift = subject % 2 * 4;
    byte = static_cast<std::uint8_t>((byte & ~(0xFU << shift)) | sector << shift);
  }
  void complete_table(Epoch epoch) {
    id_ = {epoch, compute_hash()};
    missing_chunks_ = 0;
  }

 private:
  [[nodiscard]] std::uint16_t compute_hash() const {
    std::uint64_t hash = 0;
    for (const SectorChunk& chunk : chunks_) {
      for (const std::uint8_t byte : chunk) {
        hash = mix_bits(hash ^ byte);
      }
    }
    return static_cast<std::uint16_t>(hash);
  }

  std::vector<SectorChunk> chunks_;
  SectorTableId id_;
  ChunkMask missing_chunks_ = 0;
};

/// Returns the first complete one of `tables` that has `epoch`, or null.
inline const SectorTable* find_sector_table(std::span<const SectorTable> tables, Epoch epoch) {
  const auto table = std::ranges::find_if(tables, [&](const SectorTable& candidate) {
    return candidate.is_complete() && candidate.get_id().epoch == epoch;
  });
  return table == tables.end() ? nullptr : &*table;
}

}  // namespace ridgeline::core::gossip
