#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/types.hpp"
#include "zones/zone_classifier.hpp"

namespace ridgeline {

/// Why a person is not certainly outside a danger zone, in ascending order of evidence.
enum class ZoneAlertCause : std::uint8_t { no_position, silent, near, inside };
inline constexpr std::array<std::string_view, 4> zone_alert_cause_names = {"no_position", "silent",
                                                                           "near", "inside"};

struct ZoneAlert {
  RadioId subject = 0;
  ZoneAlertCause cause = ZoneAlertCause::no_position;
  /// The uptime of the view that raised it.
  LocalTimeUs raise_time_us = 0;
  /// The uptime of the last view in which the subject was not certainly outside.
  LocalTimeUs last_exposure_us = 0;
  /// True if that is the newest view.
  bool is_active = true;
};

/// The newest alert of each person for one danger zone.
class ZoneAlerts {
 public:
  /// A radius shrinks with each report, so a person near an edge alternates between outside and
  /// possibly inside. Only this long outside makes the next exposure a new alert.
  static constexpr LocalTimeUs rearm_duration_us = 60'000'000;
  /// An alert stays listed for this long after the exposure, for a page that was closed or asleep.
  static constexpr LocalTimeUs retention_us = 600'000'000;

  /// Applies each view's entry of `subject`. Returns true if that raises an alert.
  bool apply_entry(RadioId subject, EntryStatus status, ZoneRelation relation,
                   LocalTimeUs uptime_us);
  [[nodiscard]] std::vector<ZoneAlert> list_alerts() const;

 private:
  /// By subject.
  std::vector<std::optional<ZoneAlert>> alerts_;
};

}  // namespace ridgeline
