#pragma once

#include <cmath>
#include <cstdint>

#include "protocol/node.hpp"
#include "protocol/platform/schedule.hpp"
#include "protocol/platform/settings.hpp"
#include "protocol/platform/slot_layout.hpp"
#include "protocol/provisioning.hpp"
#include "protocol/tracking/track.hpp"

namespace ridgeline::core {

/// What all components of one node share, and none of them changes. Only the host replaces
/// `provisioning.key_schedule`.
struct Context {
  Context(const Provisioning& radio_provisioning, const Settings& resolved_settings, Platform& host)
      : provisioning(radio_provisioning),
        settings(resolved_settings),
        schedule(provisioning, settings),
        layout(provisioning, schedule),
        model(provisioning, settings),
        platform(host) {}

  [[nodiscard]] RadioId get_own_id() const { return provisioning.radio_id; }
  /// Returns a uniform random integer in `[0, count)`.
  [[nodiscard]] int draw_index(int count) const {
    return static_cast<int>(platform.get_random() % static_cast<std::uint64_t>(count));
  }
  /// Returns a uniform random number in `(0, 1)`.
  [[nodiscard]] float draw_share() const {
    constexpr int resolution = 1 << 20;
    return (static_cast<float>(draw_index(resolution)) + 0.5F) / resolution;
  }
  /// Returns a random share of a response window. Small values are exponentially rarer, so about
  /// one radio is first by a margin, among two or among hundreds.
  [[nodiscard]] float draw_response_share() const {
    const auto radio_count = static_cast<float>(provisioning.radio_count);
    return std::log1p(draw_share() * radio_count) / std::log1p(radio_count);
  }
  /// Returns a uniform random time from `interval_us` to 1.5 times that.
  [[nodiscard]] LocalTimeUs draw_delay_us(LocalTimeUs interval_us) const {
    return interval_us + draw_index(static_cast<int>(interval_us / 2));
  }

  /// See `is_large_roster`.
  [[nodiscard]] bool is_large() const { return schedule.is_large(); }

  Provisioning provisioning;
  Settings settings;
  Schedule schedule;
  SlotLayout layout;
  TrackModel model;
  Platform& platform;
};

}  // namespace ridgeline::core
