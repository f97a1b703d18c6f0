#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "daemon/roster_feed.hpp"
#include "protocol/provisioning.hpp"
#include "scenario/feature_protocol.hpp"
#include "scenario/geodesy.hpp"
#include "scenario/roster.hpp"
#include "scenario/terrain.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline {

/// The context in which a radio renders its views. It excludes the key.
struct IncidentInfo {
  RadioId observer = 0;
  std::string protocol_name;
  std::int64_t start_unix_s = 0;
  IncidentTimeS duration_s = 0;
  GeodeticPosition origin;
  MotionLimits motion;
  /// One entry per radio.
  Roster roster;
  /// Null without terrain.
  std::shared_ptr<const ElevationGrid> terrain;
  std::optional<RadioId> command_post{};
  std::vector<Feature> landmarks{};
  bool has_history = false;
  /// These are empty unless the radio runs from a bundle. See also `RosterUpdate`.
  std::string fingerprint{};
  std::string roster_id{};
  std::string roster_error{};
  std::shared_ptr<RosterFeed> roster_feed{};

  /// Takes the newest roster of `roster_feed`. Each thread calls it on its own copy.
  void refresh_roster();
  /// True for a spare number of which `entry` has neither a position nor an emergency.
  [[nodiscard]] bool is_unused_spare(std::size_t radio_id, const MapEntry& entry) const;
  /// True if the radio's silence would matter: it is on shift, has an emergency, or is a spare that
  /// has transmitted.
  [[nodiscard]] bool is_expected(std::size_t radio_id, const MapEntry& entry) const;
  /// Returns the roster name, or `Radio N` if that is empty.
  [[nodiscard]] std::string get_name(std::size_t radio_id) const;
  [[nodiscard]] GeodeticPosition to_geodetic(Position position) const;
};

}  // namespace ridgeline
