#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/types.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

enum class FaultKind : std::uint8_t {
  crash,
  pause,
  partition,
  loss,
  gnss_outage,
  /// Breaks the `[gnss]` limits: `offset_m` is added to each sample during the fault.
  gnss_jump,
  /// Breaks the `[motion]` limits: the vehicle signal reads off during the fault.
  stuck_aboard,
  /// Breaks the `[motion]` limits: see `get_lift_state`.
  helicopter_lift,
  /// Raises the emergency flag at `at_s` and clears it after `duration_s`.
  emergency,
  /// The receiver loses `attenuation_db`. The radio still sends.
  deaf,
  /// The radio emits a carrier at its highest power, and neither sends nor receives frames.
  stuck_transmitter,
  /// Another user of the band, at the position `offset_m`. It always selects all radios.
  foreign_carrier,
  /// A copy of each selected radio, displaced by `offset_m`, sends that radio's frames `delay_s`
  /// later under another key.
  second_incident,
  /// The antenna is `altitude_m` higher.
  airborne
};
inline constexpr std::array<std::string_view, 14> fault_kind_names = {
    "crash",           "pause",     "partition",         "loss",
    "gnss_outage",     "gnss_jump", "stuck_aboard",      "helicopter_lift",
    "emergency",       "deaf",      "stuck_transmitter", "foreign_carrier",
    "second_incident", "airborne"};

enum class CrashStorage : std::uint8_t { kept, empty, old };
inline constexpr std::array<std::string_view, 3> crash_storage_names = {"kept", "empty", "old"};

enum class RadioSelection : std::uint8_t { listed, all, busiest, random };

/// One `[[fault]]` table.
struct Fault {
  double at_s = 0;
  /// Infinite if the fault lasts until the end. Finite for `helicopter_lift`.
  double duration_s = std::numeric_limits<double>::infinity();
  FaultKind kind = FaultKind::crash;
  RadioSelection selection = RadioSelection::listed;
  /// Sorted and unique. For `listed` only.
  std::vector<RadioId> radios;
  /// For `busiest` and `random` only. At most the radio count.
  std::uint32_t selection_count = 0;
  /// For `crash` only.
  CrashStorage storage = CrashStorage::kept;
  /// For `crash` with `empty` storage only: until the boot, the device runs with this radio number.
  std::optional<RadioId> duplicate_number;
  /// For `loss` only.
  double loss = 0;
  /// The keys `east_m` and `north_m`.
  Vector2 offset_m;
  /// For `deaf` only.
  double attenuation_db = std::numeric_limits<double>::infinity();
  /// For `foreign_carrier` only: it is on for `duty` of the time, in bursts of mean length
  /// `burst_s`.
  double power_dbm = 30;
  double duty = 1;
  double burst_s = 0.4;
  /// For `second_incident` only. At least 1.
  double delay_s = 7;
  /// For `airborne` and `foreign_carrier` only: the height above a handheld radio's antenna.
  double altitude_m = 0;
  /// For `crash` only: the radio draws no power during the fault, and ends it with a full battery.
  bool changes_battery = false;

  friend bool operator==(const Fault&, const Fault&) = default;
};

/// True for the kinds that break the `[motion]` or `[gnss]` limits on purpose.
constexpr bool breaks_limits(FaultKind kind) {
  return kind == FaultKind::gnss_jump || kind == FaultKind::stuck_aboard ||
         kind == FaultKind::helicopter_lift;
}

/// What a helicopter lift adds to a radio's true position and velocity.
struct LiftState {
  Vector2 displacement_m;
  Vector2 velocity_mps;
};

/// The displacement grows linearly to `offset_m` during the fault, and remains afterwards.
LiftState get_lift_state(const Fault& fault, double time_s);

}  // namespace ridgeline
