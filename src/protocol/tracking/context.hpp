#pragma once

#include <cstdint>

#include "protocol/node.hpp"
#include "protocol/platform/schedule.hpp"
#include "protocol/platform/settings.hpp"
#include "protocol/provisioning.hpp"
#include "protocol/tracking/track.hpp"

namespace ridgeline::core {

/// What all components of one node share, and none of them changes.
struct Context {
  Context(const Provisioning& radio_provisioning, const Settings& resolved_settings, Platform& host)
      : provisioning(radio_provisioning),
        settings(resolved_settings),
        schedule(provisioning, settings),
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
  /// Returns true with the given probability.
  [[nodiscard]] bool draw_event(float probability) const { return draw_share() < probability; }

  Provisioning provisioning;
  Settings settings;
  Schedule schedule;
  TrackModel model;
  Platform& platform;
};

}  // namespace ridgeline::core
