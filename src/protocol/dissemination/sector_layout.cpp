#include "protocol/dissemination/sector_layout.hpp"

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <optional>
#include <span>
#include <utility>

namespace ridgeline::core::gossip {
namespace {

/// The centers are chosen among so many subjects, which bounds the time and omits most outliers.
constexpr std::size_t max_sample_count = 80;
constexpr std::uint32_t typical_range_cm = 200'000;

std::optional<Position> find_position(const SubjectTable& table, RadioId subject) {
  const Track& track = table[subject].track;
  return track.confirmed_time_s == no_time ? std::nullopt
                                           : std::optional(get_cell_center(track.cell));
}

std::uint32_t estimate_distance_cm(Position from, Position to) {
  return static_cast<std::uint32_t>(
      estimate_length(to.east_cm - from.east_cm, to.north_cm - from.north_cm));
}

template <typename Iterator>
Iterator find_nearest(Iterator begin, Iterator end, Position position) {
  Iterator nearest = begin;
  std::uint32_t nearest_cm = std::numeric_limits<std::uint32_t>::max();
  for (; begin != end; ++begin) {
    if (const std::uint32_t distance_cm = estimate_distance_cm(*begin, position);
        distance_cm < nearest_cm) {
      nearest = begin;
      nearest_cm = distance_cm;
    }
  }
  return nearest;
}

}  // namespace

SectorLayout::SectorLayout(const SubjectTable& table) : table_(table) {
  struct Sample {
    Cell cell;
    /// To the nearest center.
    std::uint32_t distance_cm = std::numeric_limits<std::uint32_t>::max();
  };
  std::size_t located_count = 0;
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    located_count += find_position(table, subject) ? 1 : 0;
  }
  std::array<Sample, max_sample_count> buffer{};
  const std::span samples = std::span(buffer).first(std::min(located_count, max_sample_count));
  std::size_t rank = 0;
  std::size_t last_index = samples.size();
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    if (find_position(table, subject)) {
      // A fixed stride would miss crews whose numbers are interleaved.
      const std::size_t index = rank++ * samples.size() / located_count;
      if (std::exchange(last_index, index) != index || mix_bits(subject) % 3 == 0) {
        samples[index].cell = table[subject].track.cell;
      }
    }
  }
  // Each center is the sample that is farthest from the earlier ones.
  const std::size_t max_center_count = sector_count - (located_count < table.get_size() ? 1 : 0);
  while (center_count_ < std::min(max_center_count, samples.size())) {
    const Position center = centers_[center_count_++] =
        get_cell_center(std::ranges::max_element(samples, {}, &Sample::distance_cm)->cell);
    for (Sample& sample : samples) {
      sample.distance_cm =
          std::min(sample.distance_cm, estimate_distance_cm(center, get_cell_center(sample.cell)));
    }
  }
  // The second center is at one end of the area. A tour from there visits the nearest one next.
  const std::span centers = std::span(centers_).first(center_count_);
  if (centers.size() > 1) {
    std::swap(centers[0], centers[1]);
  }
  for (auto center = centers.begin(); centers.end() - center > 2; ++center) {
    std::iter_swap(center + 1, find_nearest(center + 1, centers.end(), *center));
  }
}

std::size_t SectorLayout::find_sector(RadioId subject) const {
  const std::optional<Position> position = find_position(table_, subject);
  const std::span centers = std::span(centers_).first(center_count_);
  return position ? static_cast<std::size_t>(
                        find_nearest(centers.begin(), centers.end(), *position) - centers.begin())
                  : sector_count - 1;
}

float measure_dispersion(const SubjectTable& table, const SectorTable& sectors) {
  // In cells, of which the largest roster's sum fits.
  struct Sum {
    std::int32_t column = 0;
    std::int32_t row = 0;
    std::int32_t count = 0;
  };
  std::array<Sum, sector_count> sums{};
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    if (const Track& track = table[subject].track; track.confirmed_time_s != no_time) {
      Sum& sum = sums[sectors.get_sector(subject)];
      sum = {sum.column + track.cell.column, sum.row + track.cell.row, sum.count + 1};
    }
  }
  std::uint32_t total_cm = 0;
  for (RadioId subject = 0; subject < table.get_size(); ++subject) {
    if (const std::optional<Position> position = find_position(table, subject)) {
      const Sum& sum = sums[sectors.get_sector(subject)];
      const Cell centroid = make_cell(sum.column / sum.count, sum.row / sum.count);
      total_cm +=
          std::min(typical_range_cm, estimate_distance_cm(get_cell_center(centroid), *position));
    }
  }
  return static_cast<float>(total_cm) / typical_range_cm / static_cast<float>(table.get_size());
}

}  // namespace ridgeline::core::gossip
