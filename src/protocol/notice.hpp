#pragma once

#include <cstdint>
#include <tuple>

#include "protocol/types.hpp"

namespace ridgeline::core {

/// Bound on `Notice::time_s`, about 34 years.
inline constexpr IncidentTimeS max_notice_time_s = (1 << 30) - 1;

/// A subject's emergency flag.
struct Notice {
  /// The order in which all radios merge notices. A raise wins a tie.
  [[nodiscard]] bool is_newer_than(const Notice& other) const {
    return std::tie(time_s, is_raised) > std::tie(other.time_s, other.is_raised);
  }

  /// A hybrid logical clock: at least the time of the request, if its subject knew the time, and
  /// greater than that of each notice that the subject knew. It may lead incident time. 0 means
  /// that the flag was never set.
  IncidentTimeS time_s = 0;
  bool is_raised = false;
  /// Identifies the subject's last raise without a verified clock, or is 0; see `OwnEmergency`.
  /// Only a clear needs it on air, and it is no part of a notice's identity.
  std::uint16_t lineage = 0;
  friend bool operator==(const Notice& left, const Notice& right) {
    return left.time_s == right.time_s && left.is_raised == right.is_raised;
  }
};

}  // namespace ridgeline::core
