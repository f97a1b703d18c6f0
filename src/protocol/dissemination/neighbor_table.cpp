#include "protocol/dissemination/neighbor_table.hpp"

#include <algorithm>

#include "protocol/hash.hpp"

namespace ridgeline::core {
namespace {

constexpr int neighbor_timeout_rounds = 3;
constexpr float site_radius_m = 150;
constexpr int own_site_margin_db = 18;
constexpr int unlocated_own_site_margin_db = 30;
constexpr int covered_margin_db = 3;
constexpr int adjacent_margin_db = 9;
constexpr float member_radius_m = 250;
constexpr int lease_rounds = 3;
constexpr int distant_margin_db = 9;
constexpr int leader_term_cycles = 24;
constexpr float cover_factor = 0.85F;
constexpr float unheard_weight = 4;
constexpr float link_factor = 1.1F;
constexpr float need_share_gain = 0.18F;
constexpr int max_distant_count = 12;
constexpr float min_radius_m = 100;
constexpr float radius_levels_per_octave = 7;

}  // namespace

std::optional<Point> NeighborTable::find_point(RadioId radio) const {
  const Track& track = table_[radio].track;
  const IncidentTimeS oldest_s = context_.schedule.get_report_time_s(cycle_) - log_depth * context_.schedule.get_round_s();
  return track.confirmed_time_s >= std::max(0, oldest_s) ? std::optional(get_point(track.cell)) : std::nullopt;
}

float NeighborTable::find_cover_radius_m() const {
  const Point own = sites_[own_site].center;
  std::array<float, radius_level_count + 1> scores{};
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (const std::optional<Point> point = find_point(radio)) {
      const float level = radius_levels_per_octave / 2 * std::log2(std::max(1.0F, get_squared_distance(own, *point) / (min_radius_m * min_radius_m)));
      scores[std::min<int>(level, radius_level_count)] += neighbors_[radio].heard_cycle != never ? 1 : -unheard_weight;
    }
  }
  float sum = 0, best = 0;
  int best_level = 0;
  for (int level = 0; level < radius_level_count; ++level) {
    if ((sum += scores[level]) > best) { best = sum; best_level = level; }
  }
  return cover_factor * min_radius_m * std::exp2((best_level + 1) / radius_levels_per_octave);
}

void NeighborTable::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  const RadioId own_id = context_.get_own_id();
  const auto get_priority = [&](RadioId radio) { return mix_bits(std::uint64_t(cycle / leader_term_cycles) * max_radio_count + radio); };
  std::array<Point, max_site_count> sums{};
  for (Site& site : sites_) site.member_count = 0;
  SiteSet uncarried = 0, carried = 0;
  active_sites_ = 0;
  rank_ = 0;
  leader_ = own_id;
  local_margin_db_ = 127;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    NeighborEntry& neighbor = neighbors_[radio];
    if (neighbor.heard_cycle < cycle - neighbor_timeout_rounds * context_.schedule.get_shard_count()) {
      neighbor = {};
      continue;
    }
    Site& site = sites_[neighbor.site];
    if (context_.schedule.get_shard(radio) == (cycle - 1) % context_.schedule.get_shard_count() && neighbor.heard_cycle == cycle - 1) (neighbor.is_uncarried ? uncarried : carried) |= get_site_of(radio);
    if (site.member_count++ == 0 || neighbor.margin_db > site.margin_db) {
      site.margin_db = neighbor.margin_db;
      site.best_member = radio;
    }
    const Point point = get_point(table_[radio].track.cell);
    sums[neighbor.site].east_m += point.east_m;
    sums[neighbor.site].north_m += point.north_m;
    active_sites_ |= get_site_bit(neighbor.site);
    if (neighbor.site == own_site) {
      rank_ += get_priority(radio) > get_priority(own_id) ? 1 : 0;
      leader_ = get_priority(radio) > get_priority(leader_) ? radio : leader_;
      local_margin_db_ = std::min<int>(local_margin_db_, neighbor.margin_db);
    }
  }
  visit_sites(active_sites_, [&](int site) {
    sites_[site].center = {sums[site].east_m / sites_[site].member_count, sums[site].north_m / sites_[site].member_count};
  });
  visit_sites(uncarried | carried, [&](int site) {
    record_evidence(site, sites_[site].absence_share, (carried & get_site_bit(site)) == 0);
    record_evidence(site, sites_[site].need_share, (served_sites_ & get_site_bit(site)) == 0);
  });
  served_sites_ = 0;
  const Point own = sites_[own_site].center = get_point(table_[own_id].track.cell);
  cover_radius_m_ = find_cover_radius_m();
  dependent_sites_ = select_sites([&](const Site& site) { return site.lease_end_cycle >= cycle; });
  strong_sites_ = select_sites([&](const Site& site) { return site.margin_db >= adjacent_margin_db; });
  const float link_m = link_factor * cover_radius_m_;
  adjacent_sites_ = (active_sites_ & 3U) | select_sites([&](const Site& site) {
    const float d = get_squared_distance(own, site.center);
    return site.margin_db >= adjacent_margin_db && select_sites([&](const Site& other) {
      return get_squared_distance(own, other.center) < d && get_squared_distance(other.center, site.center) < std::min(d, link_m * link_m) && other.margin_db >= std::min(site.margin_db, covered_margin_db);
    }) == 0;
  });
}

int NeighborTable::assign_site(RadioId radio) {
  const std::optional<Point> point = find_point(radio);
  const int margin_db = neighbors_[radio].margin_db;
  if (!point) {
    return margin_db >= unlocated_own_site_margin_db ? own_site : unlocated_site;
  }
  const auto is_near = [&](const Site& site) { return get_squared_distance(site.center, *point) < site_radius_m * site_radius_m; };
  const bool is_own_known = find_point(context_.get_own_id()) && !is_driving(table_[radio].track.motion);
  if (margin_db >= (is_near(sites_[own_site]) ? own_site_margin_db : unlocated_own_site_margin_db)) {
    return own_site;
  }
  if (const SiteSet near = select_sites(is_near); near != 0) {
    return std::countr_zero(near);
  }
  const int free_site = std::countr_one(active_sites_ | 3U);
  const int old_site = neighbors_[radio].site;
  if (old_site > unlocated_site && sites_[old_site].member_count == 1) {
    sites_[old_site].center = *point;
    return old_site;
  }
  if (free_site < max_site_count) {
    sites_[free_site] = {*point, 1, radio, margin_db};
    adjacent_sites_ |= (adjacent_sites_ & ~3U) == 0 || cover_radius_m_ == 0 ? get_site_bit(free_site) : 0;
    return free_site;
  }
  return static_cast<int>(std::ranges::min_element(sites_.begin() + 2, sites_.end(), {}, [&](const Site& site) { return get_squared_distance(site.center, *point); }) - sites_.begin());
}

void NeighborTable::record_sender(RadioId sender, float margin_db) {
  NeighborEntry& neighbor = neighbors_[sender];
  const float smoothed_db = neighbor.heard_cycle == never ? margin_db : (margin_db + neighbor.margin_db) / 2;
  neighbor.margin_db = static_cast<std::int8_t>(std::lround(std::clamp(smoothed_db, -100.0F, 100.0F)));
  neighbor.heard_cycle = cycle_;
  neighbor.site = static_cast<std::uint8_t>(assign_site(sender));
  active_sites_ |= get_site_bit(neighbor.site);
  adjacent_sites_ |= active_sites_ & 3U;
}

void NeighborTable::record_block_needs(RadioId sender, bool has_needs, bool is_answerable) {
  Site& site = sites_[neighbors_[sender].site];
  site.complete_cycle = has_needs ? site.complete_cycle : cycle_;
  neighbors_[sender].is_uncarried = true;
  served_sites_ |= is_answerable ? 0 : get_site_of(sender);
}

void NeighborTable::record_evidence(int site, float& share, bool is_positive) {
  if (is_positive || sites_[site].lease_end_cycle < cycle_) share += ((is_positive ? 1.0F : 0.0F) - share) * need_share_gain;
  if (is_positive && share > 0.5F) {
    share = 0.3F;
    sites_[site].lease_end_cycle = cycle_ + lease_rounds * context_.schedule.get_shard_count();
    dependent_sites_ |= get_site_bit(site);
  }
}

SiteSet NeighborTable::find_complete_sites(Cycle cycle) const {
  return select_sites([&](const Site& site) { return site.complete_cycle > cycle; });
}

SiteSet NeighborTable::find_covered_sites(RadioId sender, const Coverage& coverage) const {
  SiteSet covered = get_site_bit(own_site);
  const auto add_sites = [&](RadioId radio, float radius_m) {
    covered |= neighbors_[radio].heard_cycle != never ? get_site_of(radio) : 0;
    if (const std::optional<Point> point = find_point(radio)) {
      covered |= select_sites([&](const Site& site) { return get_squared_distance(site.center, *point) < radius_m * radius_m; });
    }
  };
  add_sites(sender, min_radius_m * std::exp2(coverage.radius_level / radius_levels_per_octave));
  for (const RadioId radio : coverage.distant_radios) {
    add_sites(radio, member_radius_m);
  }
  return covered;
}

Coverage NeighborTable::get_coverage() const {
  Coverage coverage;
  coverage.radius_level = static_cast<std::uint8_t>(std::min<float>(radius_levels_per_octave * std::log2(std::max(1.0F, cover_radius_m_ / min_radius_m)), radius_level_count - 1));
  const float radius_m = min_radius_m * std::exp2(coverage.radius_level / radius_levels_per_octave);
  SiteSet distant = select_sites([&](const Site& site) { return get_squared_distance(site.center, sites_[own_site].center) >= radius_m * radius_m; }) | (sites_[unlocated_site].member_count > 0 ? 2 : 0);
  for (const SiteSet sites : {distant & get_adjacent_sites(), distant & ~get_adjacent_sites() & select_sites([](const Site& site) { return site.margin_db >= distant_margin_db; })}) {
    visit_sites(sites, [&](int site) { if (int(coverage.distant_radios.size()) < max_distant_count) coverage.distant_radios.append(sites_[site].best_member); });
  }
  return coverage;
}

std::uint8_t NeighborTable::get_local_power_index() const {
  const RadioParameters& radio = context_.provisioning.radio;
  std::uint8_t index = 0;
  while (index + 1U < radio.power_level_count && local_margin_db_ - (radio.tx_power_dbm[0] - radio.tx_power_dbm[index + 1]) >= 6) {
    ++index;
  }
  return index;
}

}  // namespace ridgeline::core
