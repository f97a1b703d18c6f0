#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "protocol/types.hpp"

namespace ridgeline::core {

/// Bound on `Notice::time_s`, about 34 years.
inline constexpr IncidentTimeS max_notice_time_s = (1 << 30) - 1;

/// A subject's emergency flag. `time_s` and `sequence` are a hybrid logical clock.
struct Notice {
  /// Returns the key by which all radios merge notices. A raise wins a tie.
  [[nodiscard]] std::tuple<IncidentTimeS, std::uint16_t, bool> get_order_key() const {
    return {time_s, sequence, is_raised};
  }
  /// Returns the value for `MapEntry::flag_version`.
  [[nodiscard]] std::uint64_t get_version() const {
    return static_cast<std::uint64_t>(time_s) << 17U | std::uint64_t{sequence} << 1U |
           (is_raised ? 1U : 0U);
  }
  [[nodiscard]] bool is_newer_than(const Notice& other) const {
    return get_order_key() > other.get_order_key();
  }
  /// Returns a notice without a lineage, with the least clock value after this one whose time is
  /// at least `min_time_s`.
  [[nodiscard]] Notice make_successor(bool has_flag, IncidentTimeS min_time_s = 1) const {
    const auto next_sequence = static_cast<std::uint16_t>(sequence + 1);
    const IncidentTimeS next_time_s =
        std::min(std::max<IncidentTimeS>({1, min_time_s, time_s + (next_sequence == 0 ? 1 : 0)}),
                 max_notice_time_s);
    return {next_time_s, has_flag, next_time_s == time_s ? next_sequence : std::uint16_t{0}};
  }

  /// The latest incident time that the subject knew when it issued the notice, so it does not lead
  /// a correct clock. 0 means that the flag was never set.
  IncidentTimeS time_s = 0;
  bool is_raised = false;
  /// Orders the notices with the same `time_s`.
  std::uint16_t sequence = 0;
  /// Identifies the subject's last raise without a verified clock, or is 0; see `OwnEmergency`.
  /// Only a clear needs it on air, and it is no part of a notice's identity.
  std::uint32_t lineage = 0;
  /// Random, and the same in all lineages that descend from one another. 0 without a lineage.
  std::uint16_t lineage_root = 0;
  /// The notice is a raise whose `time_s` is only a lower bound on the time of its request.
  bool is_provisional_raise = false;
  friend bool operator==(const Notice& left, const Notice& right) {
    return left.get_order_key() == right.get_order_key();
  }
};

}  // namespace ridgeline::core
