#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "protocol/tracking/context.hpp"
#include "protocol/wire/gossip_message.hpp"
#include "protocol/wire/report_code.hpp"

/// Coded gossip. docs/protocol.md explains it, and journal/coded-gossip.md has the measurements
/// behind its rules and constants.
namespace ridgeline::core::gossip {

/// Incident time in hundredths of a second, in which the longest incident fits 32 bits.
using TimeCs = std::int32_t;
inline constexpr TimeCs long_ago_cs = -1'000'000;
constexpr TimeCs to_centiseconds(float duration_s) { return static_cast<TimeCs>(duration_s * 100); }
constexpr float to_seconds(TimeCs duration_cs) { return static_cast<float>(duration_cs) * 0.01F; }

/// The weights and times of the rules hold for this roster and round, and scale from there.
inline constexpr float reference_radio_count = 400;
inline constexpr float reference_round_s = 15;

/// Selects columns of the `SiteTable`: the radios that may lack something.
using ColumnMask = std::uint64_t;
template <typename Visitor>
void visit_columns(ColumnMask mask, Visitor visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(static_cast<std::size_t>(std::countr_zero(mask)));
  }
}

/// What the components of coded gossip share. Only the `Disseminator` changes it.
struct GossipContext {
  explicit GossipContext(const Context& node_context)
      : node(node_context),
        layout(node.layout),
        code(node.settings),
        radio_count(node.schedule.get_radio_count()),
        round_s(node.schedule.get_round_s()),
        own_id(node.get_own_id()),
        time_scale(static_cast<float>(round_s) / reference_round_s),
        roster_scale(static_cast<float>(radio_count) / reference_radio_count),
        large_roster_share(std::clamp(
            static_cast<float>(radio_count) / max_unbatched_radio_count - 1, 0.0F, 1.0F)),
        active_scale(roster_scale),
        wait_scale(time_scale) {}

  [[nodiscard]] float get_elapsed_s(TimeCs since_cs) const { return to_seconds(now_cs - since_cs); }
  /// Returns the share of the roster that reports.
  [[nodiscard]] float get_active_share() const { return active_scale / roster_scale; }
  /// Returns `large_roster_share` for the radios that report. It blends in access by utility; see
  /// `DemandScanner::get_access_weight`.
  [[nodiscard]] float get_utility_share() const {
    return std::clamp(active_scale * reference_radio_count / max_unbatched_radio_count - 1, 0.0F,
                      large_roster_share);
  }
  [[nodiscard]] int get_width(Codeword codeword) const {
    return code.get_layer_widths().get_total_width(codeword);
  }

  const Context& node;
  const SlotLayout& layout;
  ReportCode code;
  int radio_count;
  int round_s;
  RadioId own_id;
  float time_scale;
  float roster_scale;
  /// Rises from 0 to 1 between `max_unbatched_radio_count` and twice that.
  float large_roster_share;
  /// `roster_scale` for the radios that report, whose traffic sets the price of a frame. With few
  /// of them, a long round leaves less time until an entry is stale, and is no reason to wait
  /// longer.
  float active_scale;
  float wait_scale;
  /// See `LoadControl::get_backlog_share`. If it is positive, digests can be batches, and it blends
  /// in the constants that suit those.
  float backlog_share = 0;
  bool is_battery_low = false;
  /// Until then, a strong neighbor with more charge forwards in place of this radio.
  TimeCs substitute_end_cs = long_ago_cs;
  TimeCs now_cs = 0;
  /// When the clock was set or last stepped.
  TimeCs start_cs = 0;
};

}  // namespace ridgeline::core::gossip
