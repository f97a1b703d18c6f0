#include "protocol/dissemination/site_table.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "protocol/tracking/predictor.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr float neighbor_timeout_round_count = 4;
constexpr float established_round_count = 2.5;
constexpr float update_interval_s = 2.5;
constexpr float site_radius_m = 220;
/// A weaker neighbor forms a site only if it is the nearest one in its quadrant.
constexpr float min_site_margin_db = 4.5;
/// A hub hears this share of the roster.
constexpr float min_hub_share = 0.25;
constexpr float hub_timeout_round_count = 2;
constexpr float min_reach_margin_db = 4;
/// A frame has probably reached a site that is at most this much farther from its sender than this
/// radio is from either.
constexpr float reach_tolerance_m = 400;
/// The range is this quantile, relative to the neighbor count, of the distances of unheard radios.
constexpr float range_quantile = 0.3;
constexpr float range_factor = 0.9;
constexpr float range_interval_s = 4;
/// The ground is open if the range exceeds this share of the reach, and the next constant.
constexpr float open_ground_share = 0.8;
constexpr float min_open_range_m = 800;
constexpr float supply_weight = 24;
constexpr float roster_weight = 9.3;
constexpr std::array<float, reach_level_count> level_reaches_m = {
    400, 600, 900, 1350, 2025, 3040, 4560, 6830, std::numeric_limits<float>::max()};
/// The radios that one step of an update takes.
constexpr std::size_t batch_size = 32;
constexpr std::uint64_t no_nearest_key = UINT64_MAX;

float get_distance_m(Point from, Point to) {
  const float east_m = to.east_m - from.east_m;
  const float north_m = to.north_m - from.north_m;
  return std::sqrt(east_m * east_m + north_m * north_m);
}

std::size_t get_quadrant(Point from, Point to) {
  const float east_m = to.east_m - from.east_m;
  const float north_m = to.north_m - from.north_m;
  return (east_m > north_m ? 1U : 0U) + (east_m > -north_m ? 2U : 0U);
}

}  // namespace

SiteTable::SiteTable(const GossipContext& context, const SubjectTable& table)
    : context_(context), table_(table), neighbors_(static_cast<std::size_t>(context.radio_count)) {
  neighbor_ids_.reserve(neighbors_.size());
  silent_distances_m_.resize(neighbors_.size());
}

void SiteTable::clear() {
  std::ranges::fill(neighbors_, Neighbor{});
  neighbor_ids_.clear();
  sites_ = established_sites_ = located_ = 0;
  has_distant_neighbor_ = {};
  range_cs_ = update_cs_ = hub_cs_ = long_ago_cs;
}

inline std::optional<Point> SiteTable::find_point(RadioId radio) const {
  const Track& track = table_[radio].track;
  if (track.confirmed_time_s == no_time) {
    return std::nullopt;
  }
  const Position position =
      is_driving(track.motion)
          ? extrapolate_fix(context_.node.model.get_fix(track), track.confirmed_time_s)
          : get_cell_center(track.cell);
  return Point{static_cast<float>(position.east_cm) * 0.01F,
               static_cast<float>(position.north_cm) * 0.01F};
}

float SiteTable::measure_distance_m(RadioId radio) const {
  const std::optional<Point> point = find_point(radio);
  return point && own_point_ ? get_distance_m(*own_point_, *point) : -1;
}

void SiteTable::record_frame(RadioId sender, float margin_db) {
  Neighbor& neighbor = neighbors_[sender];
  if (!neighbor.is_listed) {
    neighbor = {.first_heard_cs = context_.now_cs, .margin_db = margin_db, .is_listed = true};
    has_new_neighbor_ |= margin_db >= min_site_margin_db;
    neighbor_ids_.push_back(sender);
  }
  neighbor.margin_db = (neighbor.margin_db + margin_db) / 2;
  neighbor.heard_cs = context_.now_cs;
}

bool SiteTable::has_crew() const {
  bool is_within = false;
  visit_columns(sites_, [&](std::size_t column) {
    is_within = is_within || columns_[column].distance_m <= site_radius_m;
  });
  return is_within;
}

bool SiteTable::is_hub() const {
  return static_cast<float>(get_neighbor_count()) >=
         min_hub_share * static_cast<float>(context_.radio_count);
}

bool SiteTable::has_hub_neighbor() const {
  return context_.get_elapsed_s(hub_cs_) <
         hub_timeout_round_count * static_cast<float>(context_.round_s);
}

void SiteTable::set_column(std::size_t column, Point point, float population) {
  columns_[column] = {point, population, own_point_ ? get_distance_m(*own_point_, point) : 0};
  located_ |= ColumnMask{1} << column;
}

ColumnMask SiteTable::record_requester(RadioId sender) {
  const std::size_t column = site_count + sender % (column_count - site_count);
  const std::optional<Point> point = find_point(sender);
  set_column(column, point.value_or(Point{}), 1 + supply_weight * neighbors_[sender].supply);
  const ColumnMask bit = ColumnMask{1} << column;
  located_ &= point ? ~ColumnMask{0} : ~bit;
  return bit;
}

float SiteTable::get_weight(ColumnMask columns) const {
  float population = 0;
  visit_columns(columns, [&](std::size_t column) { population += columns_[column].population; });
  return population * roster_weight / (reference_radio_count * context_.active_scale);
}

std::uint8_t SiteTable::assign_site(Point point) {
  std::size_t site = 0;
  float nearest_m = std::numeric_limits<float>::max();
  visit_columns(located_ & site_columns, [&](std::size_t column) {
    if (const float distance_m = get_distance_m(point, columns_[column].point);
        distance_m < nearest_m) {
      site = column;
      nearest_m = distance_m;
    }
  });
  if (const ColumnMask free_sites = site_columns & ~located_;
      nearest_m > site_radius_m && free_sites != 0) {
    site = static_cast<std::size_t>(std::countr_zero(free_sites));
    set_column(site, point, 1);
  }
  return static_cast<std::uint8_t>(site);
}

inline void SiteTable::add_member(RadioId radio, Point point, SiteSums& sums) {
  Neighbor& neighbor = neighbors_[radio];
  if (neighbor.site == site_count || (located_ >> neighbor.site & 1U) == 0 ||
      get_distance_m(point, columns_[neighbor.site].point) > site_radius_m) {
    neighbor.site = assign_site(point);
  }
  SiteSum& sum = sums[neighbor.site];
  sum.point = {sum.point.east_m + point.east_m, sum.point.north_m + point.north_m};
  sum.population += 1 + supply_weight * neighbor.supply;
  ++sum.member_count;
  if (context_.get_elapsed_s(neighbor.first_heard_cs) >=
      established_round_count * static_cast<float>(context_.round_s)) {
    established_sites_ |= ColumnMask{1} << neighbor.site;
  }
}

/// The neighbors' distances and margins are unpredictable, so the first loop has no branch on them.
[[gnu::noinline]] void SiteTable::add_neighbors(std::span<const RadioId> radios,
                                                NearestKeys& nearest, SiteSums& sums) {
  std::array<std::pair<RadioId, Point>, batch_size> members;
  std::size_t member_count = 0;
  const Point own_point = *own_point_;
  for (const RadioId radio : radios) {
    const std::optional<Point> point = find_point(radio);
    if (!point) {
      continue;
    }
    const float distance_m = get_distance_m(own_point, *point);
    const std::size_t quadrant = get_quadrant(own_point, *point);
    const std::uint64_t key =
        std::uint64_t{std::bit_cast<std::uint32_t>(distance_m)} << 32U | radio;
    nearest[quadrant] = std::min(
        nearest[quadrant], key | -static_cast<std::uint64_t>(distance_m <= level_reaches_m[0]));
    const float margin_db = neighbors_[radio].margin_db;
    const std::uint32_t reach_bits = std::bit_cast<std::uint32_t>(distance_m) &
                                     -static_cast<std::uint32_t>(margin_db >= min_reach_margin_db);
    reach_m_[quadrant] = std::max(reach_m_[quadrant], std::bit_cast<float>(reach_bits));
    members[member_count] = {radio, *point};
    member_count += margin_db >= min_site_margin_db ? 1 : 0;
  }
  for (const auto& [radio, point] : std::span(members).first(member_count)) {
    add_member(radio, point, sums);
  }
}

Task<ColumnMask> SiteTable::update_sites(Slicer& slicer) {
  const float elapsed_s = context_.get_elapsed_s(update_cs_);
  if (elapsed_s < update_interval_s && !has_new_neighbor_ && own_point_) {
    co_return 0;
  }
  update_cs_ = context_.now_cs;
  has_new_neighbor_ = false;
  const float supply_decay = std::exp(-0.5F * elapsed_s / static_cast<float>(context_.round_s));
  const float timeout_s = neighbor_timeout_round_count * static_cast<float>(context_.round_s);
  for (const RadioId radio : neighbor_ids_) {
    prefetch_neighbor(radio);
    table_.prefetch(radio);
  }
  std::erase_if(neighbor_ids_, [&](RadioId radio) {
    Neighbor& neighbor = neighbors_[radio];
    neighbor.supply *= supply_decay;
    neighbor.is_listed = context_.get_elapsed_s(neighbor.heard_cs) <= timeout_s;
    return !neighbor.is_listed;
  });
  own_point_ = find_point(context_.own_id);
  if (!own_point_) {
    co_return 0;
  }
  SiteSums sums{};
  NearestKeys nearest;
  nearest.fill(no_nearest_key);
  reach_m_ = {};
  established_sites_ = 0;
  for (std::size_t first = 0; first < neighbor_ids_.size(); first += batch_size) {
    co_await slicer.check_slice();
    add_neighbors(
        std::span(neighbor_ids_).subspan(first, std::min(batch_size, neighbor_ids_.size() - first)),
        nearest, sums);
  }
  ColumnMask first_sites = 0;
  for (std::size_t quadrant = 0; quadrant < quadrant_count; ++quadrant) {
    const bool had_neighbor =
        std::exchange(has_distant_neighbor_[quadrant], nearest[quadrant] != no_nearest_key);
    if (nearest[quadrant] == no_nearest_key) {
      continue;
    }
    const auto distance_m =
        std::bit_cast<float>(static_cast<std::uint32_t>(nearest[quadrant] >> 32U));
    const auto radio = static_cast<RadioId>(nearest[quadrant]);
    if (neighbors_[radio].margin_db < min_site_margin_db) {
      add_member(radio, *find_point(radio), sums);
    }
    reach_m_[quadrant] = std::max(reach_m_[quadrant], distance_m);
    first_sites |= had_neighbor ? 0 : ColumnMask{1} << neighbors_[radio].site;
  }
  located_ &= ~site_columns;
  for (std::size_t site = 0; site < site_count; ++site) {
    const SiteSum& sum = sums[site];
    const auto count = static_cast<float>(sum.member_count);
    columns_[site].population = 0;
    if (sum.member_count > 0) {
      set_column(site, {sum.point.east_m / count, sum.point.north_m / count}, sum.population);
    }
  }
  sites_ = located_ & site_columns;
  co_await update_range(slicer);
  co_return first_sites;
}

[[gnu::noinline]] void SiteTable::add_silent_radios(RadioId first_radio, float reach_m,
                                                    SilentCounts& counts) {
  const IncidentTimeS oldest_live_s =
      std::max<IncidentTimeS>(0, context_.now_cs / 100 - stale_age_ms / 1000);
  const auto end = static_cast<RadioId>(std::min(first_radio + batch_size, neighbors_.size()));
  std::array<RadioId, batch_size> radios;
  std::size_t count = 0;
  for (RadioId radio = first_radio; radio < end; ++radio) {
    radios[count] = radio;
    count += static_cast<std::size_t>(!neighbors_[radio].is_listed) &
             static_cast<std::size_t>(radio != context_.own_id) &
             static_cast<std::size_t>(table_[radio].track.confirmed_time_s >= oldest_live_s);
  }
  const Point own_point = *own_point_;
  for (const RadioId radio : std::span(radios).first(count)) {
    // Only the distances that can limit the range are kept, which shortens the selection.
    const float distance_m = range_factor * get_distance_m(own_point, *find_point(radio));
    silent_distances_m_[counts.near_count] = distance_m;
    counts.near_count += distance_m < reach_m ? 1 : 0;
  }
  counts.total_count += count;
}

Task<> SiteTable::update_range(Slicer& slicer) {
  if (context_.get_elapsed_s(range_cs_) < range_interval_s * context_.time_scale) {
    co_return;
  }
  range_cs_ = context_.now_cs;
  const float reach_m = get_reach_m();
  SilentCounts counts;
  for (std::size_t first = 0; first < neighbors_.size(); first += batch_size) {
    co_await slicer.check_slice();
    add_silent_radios(static_cast<RadioId>(first), reach_m, counts);
  }
  const auto end = silent_distances_m_.begin() + static_cast<std::ptrdiff_t>(counts.near_count);
  const auto rank = static_cast<std::ptrdiff_t>(range_quantile * get_neighbor_count());
  range_m_ = std::cmp_less(rank, counts.total_count) ? reach_m : 0;
  if (rank < end - silent_distances_m_.begin()) {
    const auto quantile = silent_distances_m_.begin() + rank;
    std::nth_element(silent_distances_m_.begin(), quantile, end);
    range_m_ = *quantile;
  }
}

std::optional<ReachLevels> SiteTable::get_reach_levels() const {
  if (range_m_ > std::max(open_ground_share * get_reach_m(), min_open_range_m)) {
    return std::nullopt;
  }
  ReachLevels levels{};
  std::ranges::transform(reach_m_, levels.begin(), [](float reach_m) {
    return static_cast<std::uint8_t>(std::ranges::lower_bound(level_reaches_m, reach_m) -
                                     level_reaches_m.begin());
  });
  return levels;
}

ColumnMask SiteTable::find_unreached(RadioId sender, ColumnMask columns,
                                     const std::optional<ReachLevels>& reach_levels) const {
  const std::optional<Point> point = find_point(sender);
  if (!point || !own_point_) {
    return 0;
  }
  const float sender_m = get_distance_m(*own_point_, *point);
  const float min_limit_m = std::max(range_m_, sender_m + reach_tolerance_m);
  ColumnMask unreached = 0;
  visit_columns(columns & located_, [&](std::size_t column) {
    const Column& target = columns_[column];
    const float distance_m = get_distance_m(*point, target.point);
    const float column_limit_m = target.distance_m + reach_tolerance_m;
    const bool is_too_far =
        distance_m > (column_limit_m > min_limit_m ? column_limit_m : min_limit_m);
    const bool is_hidden =
        reach_levels &&
        distance_m > level_reaches_m[(*reach_levels)[get_quadrant(*point, target.point)]];
    unreached |= (static_cast<ColumnMask>(is_too_far) | static_cast<ColumnMask>(is_hidden))
                 << column;
  });
  return unreached;
}

}  // namespace ridgeline::core::gossip
