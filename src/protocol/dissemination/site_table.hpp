#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "protocol/dissemination/gossip_context.hpp"
#include "protocol/platform/task.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/wire/gossip_message.hpp"

namespace ridgeline::core::gossip {

struct Point {
  float east_m = 0;
  float north_m = 0;
};

inline constexpr std::size_t site_count = 32;
inline constexpr std::size_t column_count = 64;
inline constexpr ColumnMask site_columns = (ColumnMask{1} << site_count) - 1;

/// The neighbors, and the *columns* by which demand is tracked. The first `site_count` are *sites*:
/// clusters of neighbors, whose demand is inferred from geometry. The others hold the explicit
/// requests of the radios whose numbers are congruent to them.
class SiteTable {
 public:
  SiteTable(const GossipContext& context, const SubjectTable& table);

  void clear();
  /// Clusters the neighbors again if that is due. Call once a second. Returns the sites that are
  /// the first in their direction.
  Task<ColumnMask> update_sites(Slicer& slicer);
  void record_frame(RadioId sender, float margin_db);
  /// The sender has offered a report before any other neighbor.
  void record_supply(RadioId sender) { neighbors_[sender].supply += 1; }
  /// Gives the sender's request column its position and population, and returns that column.
  ColumnMask record_requester(RadioId sender);

  [[nodiscard]] ColumnMask get_sites() const { return sites_; }
  /// Returns the sites that have been neighbors for so long that they lack what this radio lacks.
  [[nodiscard]] ColumnMask get_established_sites() const { return established_sites_; }
  /// Returns the site of a neighbor, or none.
  [[nodiscard]] ColumnMask get_site(RadioId neighbor) const {
    return ColumnMask{1} << neighbors_[neighbor].site & sites_;
  }
  [[nodiscard]] int get_neighbor_count() const { return static_cast<int>(neighbor_ids_.size()); }
  /// See `Digest::is_hub`.
  [[nodiscard]] bool is_hub() const;
  void record_hub() { hub_cs_ = context_.now_cs; }
  [[nodiscard]] bool has_hub_neighbor() const;
  void prefetch_neighbor(RadioId radio) const { prefetch_line(&neighbors_[radio]); }
  [[nodiscard]] bool is_neighbor(RadioId radio) const { return neighbors_[radio].is_listed; }
  [[nodiscard]] float get_margin_db(RadioId neighbor) const {
    return neighbors_[neighbor].margin_db;
  }
  /// Returns a weight that is proportional to the share of the roster that depends on `columns`. A
  /// neighbor also counts for the radios whose reports it supplies first, which depend on it in
  /// turn.
  [[nodiscard]] float get_weight(ColumnMask columns) const;
  /// Returns the distance between the tracks of `radio` and this radio, if both exist.
  [[nodiscard]] std::optional<float> find_distance_m(RadioId radio) const {
    const float distance_m = measure_distance_m(radio);
    return distance_m >= 0 ? std::optional(distance_m) : std::nullopt;
  }
  /// True if this radio is within one of its sites.
  [[nodiscard]] bool has_crew() const;
  /// Returns the distance of the farthest neighbor with a usable margin.
  [[nodiscard]] float get_reach_m() const { return std::ranges::max(reach_m_); }
  /// Returns the value for `Digest::reach_levels`.
  [[nodiscard]] std::optional<ReachLevels> get_reach_levels() const;
  /// Returns those of `columns` that a frame of `sender` probably did not reach.
  [[nodiscard]] ColumnMask find_unreached(RadioId sender, ColumnMask columns,
                                          const std::optional<ReachLevels>& reach_levels) const;

 private:
  struct Neighbor {
    TimeCs first_heard_cs = long_ago_cs;
    TimeCs heard_cs = long_ago_cs;
    float margin_db = 0;
    /// A decaying count of the reports that it offered first.
    float supply = 0;
    /// `site_count` before it has one.
    std::uint8_t site = site_count;
    bool is_listed = false;
  };
  struct Column {
    Point point;
    float population = 0;
    /// From this radio.
    float distance_m = 0;
  };
  struct SiteSum {
    Point point;
    float population = 0;
    int member_count = 0;
  };
  using SiteSums = std::array<SiteSum, site_count>;
  /// By quadrant: the bits of the nearest distant neighbor's distance, above its number.
  using NearestKeys = std::array<std::uint64_t, quadrant_count>;
  /// The live radios that are no neighbors, and those of them in `silent_distances_m_`.
  struct SilentCounts {
    std::size_t total_count = 0;
    std::size_t near_count = 0;
  };

  [[nodiscard]] std::optional<Point> find_point(RadioId radio) const;
  /// Returns -1 for no distance. A `std::optional<float>` is returned through memory, which stalls.
  [[nodiscard]] float measure_distance_m(RadioId radio) const;
  /// Returns the margin from which a neighbor forms a site.
  void set_column(std::size_t column, Point point, float population);
  void add_member(RadioId radio, Point point, SiteSums& sums);
  /// Each of these two takes one batch of radios.
  void add_neighbors(std::span<const RadioId> radios, NearestKeys& nearest, SiteSums& sums);
  void add_silent_radios(RadioId first_radio, float reach_m, SilentCounts& counts);
  /// Returns the nearest site, or a free one if the nearest is too far.
  std::uint8_t assign_site(Point point);
  Task<> update_range(Slicer& slicer);

  const GossipContext& context_;
  const SubjectTable& table_;
  /// Indexed by radio.
  std::vector<Neighbor> neighbors_;
  /// Those with `is_listed`. It never grows beyond its initial capacity.
  std::vector<RadioId> neighbor_ids_;
  std::vector<float> silent_distances_m_;
  std::array<Column, column_count> columns_{};
  ColumnMask sites_ = 0;
  ColumnMask established_sites_ = 0;
  /// The columns that have a position.
  ColumnMask located_ = 0;
  std::optional<Point> own_point_;
  std::array<float, quadrant_count> reach_m_{};
  std::array<bool, quadrant_count> has_distant_neighbor_{};
  /// Most radios within this distance are neighbors.
  float range_m_ = 0;
  TimeCs range_cs_ = long_ago_cs;
  TimeCs update_cs_ = long_ago_cs;
  TimeCs hub_cs_ = long_ago_cs;
  bool has_new_neighbor_ = false;
};

}  // namespace ridgeline::core::gossip
