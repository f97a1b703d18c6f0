#pragma once

#include <array>
#include <cstdint>

#include "protocol/tracking/track.hpp"
#include "protocol/wire/report_ranking.hpp"

/// The constants of `ReportCode`. They are part of the wire format, and were fitted to recorded and
/// generated movement; see journal/report-codewords.md.
namespace ridgeline::core::report_costs {

/// `prefix_count` prefixes whose extensions have the same width.
struct WidthClass {
  std::uint32_t prefix_count = 0;
  int extension_width = 0;
};

inline constexpr int prefix_width = 5;
/// For an error bound that residuals on foot first exceed in ring 1 or 2.
inline constexpr auto narrow_step_classes = std::to_array<WidthClass>(
    {{12, 0}, {5, 2}, {2, 4}, {2, 5}, {1, 8}, {2, 10}, {2, 12}, {1, 14}, {1, 17}, {1, 20}});
inline constexpr auto wide_step_classes = std::to_array<WidthClass>(
    {{9, 2}, {4, 3}, {6, 4}, {2, 6}, {2, 8}, {1, 12}, {1, 14}, {1, 15}, {1, 18}, {2, 21}});
inline constexpr int near_keyframe_width = 26;
inline constexpr int medium_keyframe_width = 28;

/// The cell with both coordinates at -2^15 has the highest ring.
inline constexpr std::int64_t max_ring = 1 << 16;
/// Returns the number of cells in the rings below `ring`.
constexpr std::int64_t count_inner_cells(std::int64_t ring) {
  return ring == 0 ? 0 : 3 * ring * (ring - 1) + 1;
}

/// The number of values of each field but the cell.
inline constexpr std::array<std::int64_t, cell_field> value_counts = {
    turn_count, max_motion + 1, slack_level_count, gnss_level_count, 2, max_sample_lag_s + 1};
constexpr std::int64_t get_last_value(ReportField field) { return value_counts[field] - 1; }

// In a keyframe, a cell's value is its index, counted ring by ring.

inline constexpr auto zero_tiers = std::to_array<Tier>({{0, 0, 0}});
inline constexpr auto keyframe_motion_tiers =
    std::to_array<Tier>({{foot_motion, foot_motion, 0},
                         {speed_limit_motion, speed_limit_motion, 0},
                         {foot_motion + 1, speed_limit_motion - 1, 4},
                         {speed_limit_motion + 1, get_last_value(motion_field), 4}});
inline constexpr auto keyframe_slack_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, get_last_value(slack_field), 4}});
inline constexpr auto keyframe_gnss_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 7, 3}, {8, get_last_value(gnss_field), 4}});
inline constexpr auto keyframe_emergency_tiers = std::to_array<Tier>({{0, 0, 0}, {1, 1, 3}});
inline constexpr auto keyframe_lag_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 3}, {3, get_last_value(lag_field), 4}});
/// The first tiers reach 10 km, 19 km and 28 km from the origin.
inline constexpr auto keyframe_cell_tiers =
    std::to_array<Tier>({{0, (1 << 23) - 1, 0},
                         {1 << 23, (1 << 25) - 1, 1},
                         {1 << 25, (1 << 26) - 1, 2},
                         {1 << 26, count_inner_cells(max_ring + 1) - 1, 4}});
inline constexpr Ranking keyframe_ranking({zero_tiers, keyframe_motion_tiers, keyframe_slack_tiers,
                                           keyframe_gnss_tiers, keyframe_emergency_tiers,
                                           keyframe_lag_tiers, keyframe_cell_tiers});
static_assert(keyframe_ranking.count_ranks(4) <=
              (1 << near_keyframe_width) + (1 << medium_keyframe_width));

// In a step, the values 0, 1, 2, 3 and so on are the changes 0, -1, +1, -2 and so on from the base,
// modulo the field's value count. The cell's value is 0 in a confirmation. Otherwise it counts
// outward from 1, and inward from -1, starting at the ring in which residuals are likeliest.

/// A subject reports only even levels.
inline constexpr auto slack_tiers = std::to_array<Tier>({{0, 0, 0},
                                                         {3, 4, 7},
                                                         {7, 8, 8},
                                                         {11, 12, 8},
                                                         {15, 15, 8},
                                                         {1, 2, 16},
                                                         {5, 6, 16},
                                                         {9, 10, 16},
                                                         {13, 14, 16}});
inline constexpr auto gnss_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 6}, {3, get_last_value(gnss_field), 9}});
inline constexpr auto emergency_tiers = std::to_array<Tier>({{0, 0, 0}, {1, 1, 12}});
inline constexpr auto lag_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 8}, {3, get_last_value(lag_field), 10}});

constexpr Ranking make_step_ranking(std::span<const Tier> turn_tiers,
                                    std::span<const Tier> motion_tiers,
                                    std::span<const Tier> cell_tiers) {
  return Ranking(
      {turn_tiers, motion_tiers, slack_tiers, gnss_tiers, emergency_tiers, lag_tiers, cell_tiers});
}

inline constexpr auto foot_turn_tiers = std::to_array<Tier>({{0, 0, 0}, {1, turn_count - 1, 8}});
inline constexpr auto foot_motion_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 4, 7}, {5, get_last_value(motion_field), 10}});
inline constexpr auto foot_cell_tiers = std::to_array<Tier>({{0, 0, 0},
                                                             {1, 64, 4},
                                                             {-32, -1, 7},
                                                             {65, 128, 7},
                                                             {129, 256, 8},
                                                             {257, 512, 10},
                                                             {513, 2048, 12},
                                                             {-512, -33, 12},
                                                             {2049, 16384, 15},
                                                             {-16384, -513, 18},
                                                             {16385, 1 << 19, 20}});
inline constexpr Ranking foot_ranking =
    make_step_ranking(foot_turn_tiers, foot_motion_tiers, foot_cell_tiers);

inline constexpr auto parked_turn_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 4}, {3, turn_count - 1, 7}});
inline constexpr auto parked_motion_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 1}, {3, 10, 2}, {11, get_last_value(motion_field), 5}});
inline constexpr auto parked_cell_tiers = std::to_array<Tier>({{0, 0, 0},
                                                               {1, 37, 5},
                                                               {38, 128, 8},
                                                               {129, 512, 10},
                                                               {513, 2048, 11},
                                                               {2049, 8192, 13},
                                                               {8193, 32768, 16},
                                                               {32769, 1 << 19, 20}});
inline constexpr Ranking parked_ranking =
    make_step_ranking(parked_turn_tiers, parked_motion_tiers, parked_cell_tiers);

inline constexpr auto driving_turn_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 2}, {3, 4, 4}, {5, turn_count - 1, 6}});
inline constexpr auto driving_motion_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, 2, 1}, {3, 6, 3}, {7, get_last_value(motion_field), 6}});
inline constexpr auto driving_cell_tiers = std::to_array<Tier>({{0, 0, 0},
                                                                {1, 256, 5},
                                                                {257, 512, 6},
                                                                {513, 1024, 7},
                                                                {1025, 2048, 8},
                                                                {2049, 4096, 9},
                                                                {4097, 8192, 11},
                                                                {8193, 32768, 13},
                                                                {32769, 1 << 19, 18}});
inline constexpr Ranking driving_ranking =
    make_step_ranking(driving_turn_tiers, driving_motion_tiers, driving_cell_tiers);

/// For a base at the speed limit with a slack level above 0, whose deltas have no speed or turn.
inline constexpr auto widened_motion_tiers =
    std::to_array<Tier>({{0, 0, 0}, {1, get_last_value(motion_field), 5}});
inline constexpr auto widened_cell_tiers = std::to_array<Tier>({{0, 0, 0},
                                                                {1, 512, 8},
                                                                {-512, -1, 9},
                                                                {513, 2048, 9},
                                                                {2049, 8192, 11},
                                                                {-8192, -513, 12},
                                                                {8193, 32768, 13},
                                                                {32769, 1 << 19, 17},
                                                                {-(1 << 19), -8193, 17}});
inline constexpr Ranking widened_ranking =
    make_step_ranking(zero_tiers, widened_motion_tiers, widened_cell_tiers);

/// For a base at the speed limit with slack level 0, which is nearly always a keyframe. The next
/// step states the exact class, or under load the level.
inline constexpr auto first_slack_tiers = std::to_array<Tier>({{0, 0, 0},
                                                               {3, 4, 3},
                                                               {7, 8, 3},
                                                               {11, 12, 3},
                                                               {15, 15, 3},
                                                               {1, 2, 16},
                                                               {5, 6, 16},
                                                               {9, 10, 16},
                                                               {13, 14, 16}});
inline constexpr Ranking first_step_ranking({driving_turn_tiers, widened_motion_tiers,
                                             first_slack_tiers, gnss_tiers, emergency_tiers,
                                             lag_tiers, driving_cell_tiers});

}  // namespace ridgeline::core::report_costs
