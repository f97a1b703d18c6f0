#pragma once

#include <array>
#include <cstdint>

#include "protocol/state/subject_table.hpp"
#include "protocol/wire/sector_table.hpp"

namespace ridgeline::core::gossip {

/// Divides the subjects into sectors by their tracks. Sectors with adjacent numbers are mostly
/// adjacent on the ground. If some subjects have no track, they form the last one.
class SectorLayout {
 public:
  explicit SectorLayout(const SubjectTable& table);

  [[nodiscard]] std::size_t find_sector(RadioId subject) const;

 private:
  const SubjectTable& table_;
  std::array<Position, sector_count> centers_{};
  std::size_t center_count_ = 0;
};

/// Returns the mean over the roster of each subject's distance from the centroid of its sector, as
/// a share of a typical range and at most 1.
[[nodiscard]] float measure_dispersion(const SubjectTable& table, const SectorTable& sectors);

}  // namespace ridgeline::core::gossip
