#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/tracking/lattice.hpp"
#include "protocol/wire/field_codec.hpp"

/// Codes for lattice cells. `Coder` is a range encoder or decoder.
namespace ridgeline::core {

/// Adaptive code for a small number, in unary, with an Elias gamma code from `size` upward.
template <std::size_t size>
struct UnaryModel {
  std::array<BitModel, size> is_larger;
  NumberModel excess;
};

template <typename Coder, std::size_t size>
void code_number(Coder& coder, UnaryModel<size>& model, std::uint32_t& value) {
  for (std::uint32_t index = 0; index < size; ++index) {
    bool is_larger = value > index;
    coder.code_bit(model.is_larger[index], is_larger);
    if (!is_larger) {
      value = index;
      return;
    }
  }
  std::uint32_t excess = Coder::is_encoder ? value - size : 0;
  code_number(coder, model.excess, excess);
  value = excess + size;
}

/// Codes a cell as its ring, then its index in the ring.
template <typename Coder, typename RingModel>
void code_cell(Coder& coder, RingModel& model, Cell& cell) {
  std::uint32_t ring = Coder::is_encoder ? get_ring(cell) : 0;
  code_number(coder, model, ring);
  if (ring == 0 || !require(coder, ring <= 1U << 16U)) {
    cell = {};
    return;
  }
  const std::uint32_t index = Coder::is_encoder ? get_ring_index(cell) : 0;
  std::uint32_t side = index / ring;
  std::uint32_t offset = index % ring;
  coder.code_uniform(6, side);
  if (ring > 1) {
    coder.code_uniform(ring, offset);
  }
  cell = get_ring_cell(ring, side, offset);
}

/// Codes cells of one message, each whole or relative to the mean of a cluster of earlier ones.
/// Members of a crew are close to each other, and in one vehicle they have almost the same
/// residual. With `spread`, a later cluster starts relative to the mean of the earlier starts, so
/// only the first cell pays for the distance from the origin.
class ClusteredCellModel {
 public:
  static constexpr std::size_t max_cluster_count = 48;

  constexpr ClusteredCellModel(const NumberModel& whole, const NumberModel& offset,
                               std::uint32_t max_offset_ring,
                               const std::optional<NumberModel>& spread = std::nullopt)
      : whole_(whole), offset_(offset), spread_(spread), max_offset_ring_(max_offset_ring) {}

  /// Returns the index of the cell's cluster, which is `max_cluster_count` if it has none.
  template <typename Coder>
  std::size_t code(Coder& coder, Cell& cell) {
    std::size_t index = Coder::is_encoder ? find_cluster(cell) : 0;
    bool has_cluster = index < cluster_count_;
    if (cluster_count_ > 0) {
      const std::size_t exponent = std::bit_width(member_count_) - 1;
      coder.code_bit(has_cluster_[std::min(exponent, has_cluster_.size() - 1)], has_cluster);
    }
    if (!has_cluster) {
      Cell offset = cell - center_;
      code_cell(coder, spread_ && cluster_count_ > 0 ? *spread_ : whole_, offset);
      cell = center_ + offset;
      if (spread_) {
        center_ = center_ + scale_cell(offset, 1, static_cast<std::uint32_t>(cluster_count_) + 1);
      }
      return add_cluster(cell);
    }
    code_cluster_index(coder, index);
    Cluster& cluster = clusters_[index];
    Cell offset = cell - cluster.mean;
    code_cell(coder, offset_, offset);
    cell = cluster.mean + offset;
    ++member_count_;
    cluster.mean = cluster.mean + scale_cell(offset, 1, ++cluster.member_count);
    return index;
  }

 private:
  struct Cluster {
    Cell mean;
    std::uint32_t member_count = 0;
  };

  /// Returns `cluster_count_` if no cluster is near enough.
  [[nodiscard]] std::size_t find_cluster(Cell cell) const {
    std::size_t nearest = cluster_count_;
    std::uint32_t nearest_ring = max_offset_ring_ + 1;
    for (std::size_t index = 0; index < cluster_count_; ++index) {
      if (const std::uint32_t ring = get_ring(cell - clusters_[index].mean); ring < nearest_ring) {
        nearest = index;
        nearest_ring = ring;
      }
    }
    return nearest;
  }

  std::size_t add_cluster(Cell cell) {
    if (cluster_count_ == max_cluster_count) {
      return max_cluster_count;
    }
    ++member_count_;
    clusters_[cluster_count_] = {cell, 1};
    return cluster_count_++;
  }

  /// A cluster's probability is proportional to its member count.
  template <typename Coder>
  void code_cluster_index(Coder& coder, std::size_t& index) const {
    std::uint32_t remaining_count = member_count_;
    std::size_t candidate = 0;
    for (; candidate + 1 < cluster_count_; ++candidate) {
      bool is_later = index > candidate;
      coder.code_fraction(clusters_[candidate].member_count, remaining_count, is_later);
      if (!is_later) {
        break;
      }
      remaining_count -= clusters_[candidate].member_count;
    }
    index = candidate;
  }

  NumberModel whole_;
  NumberModel offset_;
  std::optional<NumberModel> spread_;
  Cell center_{};
  /// Indexed by the exponent of `member_count_`: later cells are likelier to find a cluster.
  std::array<BitModel, 7> has_cluster_{{{10, 2}, {10, 4}, {8, 6}, {6, 6}, {5, 8}, {3, 8}, {2, 8}}};
  std::uint32_t max_offset_ring_;
  std::array<Cluster, max_cluster_count> clusters_{};
  std::size_t cluster_count_ = 0;
  std::uint32_t member_count_ = 0;
};

}  // namespace ridgeline::core
