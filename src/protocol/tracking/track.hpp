#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/platform/settings.hpp"
#include "protocol/provisioning.hpp"
#include "protocol/reach.hpp"
#include "protocol/state/notice.hpp"
#include "protocol/tracking/lattice.hpp"

namespace ridgeline::core {

/// 0 is on foot; 1 to `airborne_motion - 1` are aboard with rising speed ceilings.
using MotionClass = std::uint8_t;
inline constexpr MotionClass foot_motion = 0;
/// The class whose ceiling is the vehicle speed limit.
inline constexpr MotionClass speed_limit_motion = 11;
/// Claimed in an aircraft, and by a radio that has seen itself exceed the vehicle limits.
inline constexpr MotionClass airborne_motion = speed_limit_motion + 1;
inline constexpr std::uint32_t airborne_speed_cmps = 10'000;
/// Claimed by a radio that has seen itself exceed `airborne_speed_cmps`.
inline constexpr MotionClass fast_airborne_motion = airborne_motion + 1;
/// The largest speed that a sample can state along one axis.
inline constexpr std::uint32_t fast_airborne_speed_cmps = INT16_MAX;
inline constexpr MotionClass max_motion = fast_airborne_motion;
inline constexpr std::uint8_t slack_level_count = 16;
inline constexpr std::uint8_t gnss_level_count = 16;

inline constexpr IncidentTimeS no_time = -1;

/// True for the classes that allow more than the foot speed.
constexpr bool is_driving(MotionClass motion) { return motion > foot_motion + 1; }
/// True for the classes that also bound the speed from below. Under load, every vehicle claims
/// `speed_limit_motion`.
constexpr bool has_known_speed(MotionClass motion) {
  return is_driving(motion) && motion < speed_limit_motion;
}

/// The levels multiply the slack by 1, 1.5, 2, 3, 4, 6 and so on.
constexpr std::uint32_t scale_slack_cm(std::uint32_t slack_cm, std::uint8_t slack_level) {
  return ((slack_cm * (2U + slack_level % 2U)) << (slack_level / 2U)) / 2;
}

/// A track from storage or from before a clock step has at least this level, because another clock
/// than the current one has timed it.
inline constexpr std::uint8_t unchecked_time_level = 1;
inline constexpr std::uint8_t max_time_error_level = 15;
/// Returns by how much a report time of `time_s` is known to be possibly too late: 0, then from
/// level 2 on 5, 10, 20 s and so on, and at `max_time_error_level` all of `time_s`.
constexpr IncidentTimeS get_time_error_s(std::uint8_t level, IncidentTimeS time_s) {
  if (level <= unchecked_time_level) {
    return 0;
  }
  return level == max_time_error_level ? time_s : std::min<IncidentTimeS>(5 << (level - 2), time_s);
}
/// Returns the lowest level that covers `error_us`.
constexpr std::uint8_t find_time_error_level(std::int64_t error_us) {
  std::uint8_t level = 0;
  while (level < max_time_error_level &&
         get_time_error_s(level, INT32_MAX) * 1'000'000LL < error_us) {
    ++level;
  }
  return level;
}

/// The part of a radio's state that rarely changes.
struct Attributes {
  /// Widens the bound on the prediction error under load; see `TrackModel::get_slack_cm`.
  std::uint8_t slack_level : 4 = 0;
  /// The subject has issued `first_raise_notice`. This arrives with every entry.
  bool has_emergency : 1 = false;
  /// Widens the bound on the GNSS error beyond the provisioned one; see `get_gnss_excess_cm`.
  std::uint8_t gnss_level : 4 = 0;
  /// The track's times may be too late; see `get_time_error_s`. Its holders set this, never its
  /// subject.
  std::uint8_t time_error_level : 4 = 0;

  friend bool operator==(const Attributes&, const Attributes&) = default;
};

/// A subject's complete state after one of its reports. Sent whole, it is an *anchor*.
struct Track {
  IncidentTimeS fix_time_s = no_time;
  IncidentTimeS confirmed_time_s = no_time;
  Cell cell{};
  /// The predicted movement per drift period after the fix; see `Settings::drift_cycle_s`.
  Cell drift{};
  MotionClass motion = foot_motion;
  /// The last report was this anchor, so no step leads to it.
  bool is_chain_start : 1 = false;
  /// The two times are report times. The samples of the fix and of each of its confirmations are
  /// this much older.
  std::uint8_t sample_lag_s : 3 = 0;
  Attributes attributes{};
  friend bool operator==(const Track&, const Track&) = default;
};

/// Returns a lower bound on the true time of the track's last report.
constexpr IncidentTimeS get_earliest_time_s(const Track& track) {
  return track.confirmed_time_s -
         get_time_error_s(track.attributes.time_error_level, track.confirmed_time_s);
}

/// One report, relative to the subject's track of exactly one round earlier: a delta or a
/// confirmation. It has the same value wherever it is relayed.
struct Step {
  /// For a delta, the new cell minus `TrackModel::get_expected_cell`.
  Cell residual{};
  Attributes attributes{};
  /// In a confirmation, `foot_motion` keeps the class of the base, so that the usual step is also
  /// the shortest for a radio aboard. Leaving a vehicle therefore takes a delta.
  MotionClass motion : 4 = foot_motion;
  /// For a delta with `has_known_speed`, the angle from the movement since the last fix to the
  /// heading, as `rotate_cell` counts it. Otherwise 0.
  std::uint8_t turn : 4 = 0;
  bool is_delta : 1 = false;
  bool has_attributes : 1 = false;
  /// For a delta, the new `Track::sample_lag_s`. Above 0, it requires `has_attributes`.
  std::uint8_t sample_lag_s : 3 = 0;
  friend bool operator==(const Step&, const Step&) = default;
};

/// Returns the motion class of the track that `step` leads to.
constexpr MotionClass get_motion_after(const Track& base, const Step& step) {
  return step.is_delta || step.motion != foot_motion ? step.motion : base.motion;
}

/// Gives tracks and steps their meaning. All radios compute the same values, in integers.
class TrackModel {
 public:
  TrackModel(const Provisioning& provisioning, const Settings& settings);

  /// Returns the fix with the time of its sample.
  [[nodiscard]] Fix get_fix(const Track& track) const;
  /// Returns the cell that a delta on `base` is relative to.
  [[nodiscard]] Cell get_expected_cell(const Track& base) const;
  /// Returns the track one round after `base`.
  [[nodiscard]] Track apply_step(const Track& base, const Step& step) const;
  /// Returns `track`, which `previous` gives its meaning, with the same fix and with a slack that
  /// covers the same area at its last report. The result depends on no state of this radio.
  [[nodiscard]] Track convert_track(const TrackModel& previous, const Track& track) const;

  /// Returns the bound on the distance between the true and predicted positions at the last report.
  [[nodiscard]] std::uint32_t get_slack_cm(const Track& track) const;
  /// Returns the largest distance between a sample and the prediction that it confirms.
  [[nodiscard]] std::uint32_t get_prediction_bound_cm(std::uint8_t slack_level) const;
  /// Returns the lowest GNSS level that covers `accuracy_cm`, if there is one.
  [[nodiscard]] std::optional<std::uint8_t> find_gnss_level(std::uint32_t accuracy_cm) const;
  /// Returns the accuracy that `gnss_level` covers.
  [[nodiscard]] std::uint32_t get_accuracy_cm(std::uint8_t gnss_level) const {
    return accuracy_cm_ + get_gnss_excess_cm(gnss_level);
  }
  [[nodiscard]] MotionState get_motion_state(MotionClass motion) const {
    return motion == foot_motion ? reach_.get_foot_state()
                                 : ReachModel::get_aboard_state(get_ceiling_cmps(motion));
  }
  /// Returns the lowest aboard class whose ceiling is at least `speed_cmps` or the vehicle limit.
  [[nodiscard]] MotionClass get_aboard_class(std::uint32_t speed_cmps) const;
  [[nodiscard]] const ReachModel& get_reach_model() const { return reach_; }

 private:
  /// Returns what `gnss_level` adds to the provisioned GNSS accuracy.
  [[nodiscard]] std::uint32_t get_gnss_excess_cm(std::uint8_t gnss_level) const;
  [[nodiscard]] bool is_delayed(std::uint8_t slack_level) const;
  [[nodiscard]] Cell derive_drift(const Track& base, const Track& track) const;
  [[nodiscard]] std::uint32_t get_ceiling_cmps(MotionClass motion) const;

  ReachModel reach_;
  std::int32_t round_s_;
  std::int32_t drift_period_s_;
  std::uint32_t accuracy_cm_;
  std::uint32_t error_bound_cm_;
  std::uint32_t foot_speed_cmps_;
  std::uint32_t speed_step_cmps_;
  std::int32_t velocity_percent_;
  bool has_velocity_delay_;
};

}  // namespace ridgeline::core
