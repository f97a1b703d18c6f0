#pragma once

#include <algorithm>

#include "protocol/types.hpp"
#include "scenario/roster.hpp"

namespace ridgeline {

/// Returns the kind that a host takes from the roster. The medium has a vehicle signal, which tells
/// no aircraft.
inline RadioKind select_host_kind(RadioKind roster_kind, bool has_gpsd) {
  return has_gpsd || roster_kind == RadioKind::aircraft ? roster_kind : RadioKind::unspecified;
}

/// A radio's current kind: the provisioned one, until a client states another.
class VehicleSignal {
 public:
  explicit VehicleSignal(RadioKind kind) : kind_(kind), previous_kind_(kind) {}

  void set_kind(LocalTimeUs now_us, RadioKind kind) {
    if (kind != kind_) {
      previous_kind_ = get_sample_kind(now_us);
      kind_ = kind;
      change_us_ = now_us;
    }
  }
  [[nodiscard]] RadioKind get_kind() const { return kind_; }
  /// Returns the fastest kind that a sample which arrives at `now_us` may have been taken in.
  [[nodiscard]] RadioKind get_sample_kind(LocalTimeUs now_us) const {
    const bool is_settled = now_us - change_us_ > max_sample_lag_s * microseconds_per_second;
    return is_settled ? kind_ : std::max(previous_kind_, kind_);
  }

 private:
  RadioKind kind_;
  RadioKind previous_kind_;
  LocalTimeUs change_us_ = 0;
};

}  // namespace ridgeline
