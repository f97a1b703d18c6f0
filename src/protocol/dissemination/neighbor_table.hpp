#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/subject_table.hpp"
#include "protocol/wire/flood_message.hpp"

namespace ridgeline::core {

struct Point {
  float east_m = 0;
  float north_m = 0;
};
inline Point get_point(Cell cell) {
  return {6.9F * cell.column + 3.45F * cell.row, 5.976F * cell.row};
}
inline float get_squared_distance(Point a, Point b) {
  return (a.east_m - b.east_m) * (a.east_m - b.east_m) + (a.north_m - b.north_m) * (a.north_m - b.north_m);
}

/// Has a bit for each site.
using SiteSet = std::uint32_t;
inline constexpr int max_site_count = 32;
inline constexpr int own_site = 0;
inline constexpr int unlocated_site = 1;
constexpr SiteSet get_site_bit(int site) { return 1U << static_cast<unsigned>(site); }
template <typename Visit>
void visit_sites(SiteSet sites, Visit visit) {
  for (; sites != 0; sites &= sites - 1) {
    visit(std::countr_zero(sites));
  }
}

struct NeighborEntry {
  Cycle heard_cycle = never;
  std::int8_t margin_db = 0;
  std::uint8_t site = unlocated_site;
  bool is_uncarried = false;
};

struct Site {
  Point center;
  int member_count = 0;
  RadioId best_member = 0;
  int margin_db = 0;
  /// The smoothed share of its members' uplinks that have had a block need.
  float need_share = 0;
  Cycle complete_cycle = never;
  float absence_share = 0;
  Cycle lease_end_cycle = never;
};

class NeighborTable {
 public:
  NeighborTable(const Context& context, const SubjectTable& table)
      : context_(context), table_(table), neighbors_(table.get_size()) {}

  void start_cycle(Cycle cycle);
  void record_sender(RadioId sender, float margin_db);
  void record_carried(RadioId subject, RadioId sender) { neighbors_[subject].is_uncarried &= neighbors_[subject].site == neighbors_[sender].site; }
  [[nodiscard]] SiteSet get_strong_sites() const { return strong_sites_; }
  void record_evidence(int site, float& share, bool is_positive);
  void record_block_needs(RadioId sender, bool has_needs, bool is_answerable);

  const NeighborEntry& operator[](RadioId radio) const { return neighbors_[radio]; }
  [[nodiscard]] const Site& get_site(int site) const { return sites_[site]; }
  [[nodiscard]] SiteSet get_site_of(RadioId radio) const { return get_site_bit(neighbors_[radio].site); }
  [[nodiscard]] SiteSet get_active_sites() const { return active_sites_; }
  [[nodiscard]] SiteSet get_adjacent_sites() const { return adjacent_sites_ | dependent_sites_; }
  [[nodiscard]] SiteSet get_dependent_sites() const { return dependent_sites_; }
  [[nodiscard]] SiteSet find_complete_sites(Cycle cycle) const;
  [[nodiscard]] SiteSet find_covered_sites(RadioId sender, const Coverage& coverage) const;
  [[nodiscard]] Coverage get_coverage() const;
  [[nodiscard]] RadioId get_leader() const { return leader_; }
  [[nodiscard]] int get_rank() const { return rank_; }
  [[nodiscard]] std::uint8_t get_local_power_index() const;
  [[nodiscard]] std::optional<Point> find_point(RadioId radio) const;
  template <typename Predicate>
  [[nodiscard]] SiteSet select_sites(Predicate is_selected) const {
    SiteSet selected = 0;
    visit_sites(active_sites_ & ~3U, [&](int site) { selected |= is_selected(sites_[site]) ? get_site_bit(site) : 0; });
    return selected;
  }

 private:
  [[nodiscard]] int assign_site(RadioId radio);
  [[nodiscard]] float find_cover_radius_m() const;

  const Context& context_;
  const SubjectTable& table_;
  std::vector<NeighborEntry> neighbors_;
  std::array<Site, max_site_count> sites_{};
  SiteSet active_sites_ = 0;
  SiteSet adjacent_sites_ = 0;
  SiteSet dependent_sites_ = 0;
  SiteSet strong_sites_ = 0;
  SiteSet served_sites_ = 0;
  Cycle cycle_ = 0;
  float cover_radius_m_ = 0;
  int rank_ = 0;
  RadioId leader_ = 0;
  int local_margin_db_ = 0;
};

}  // namespace ridgeline::core
