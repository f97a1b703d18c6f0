#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "protocol/types.hpp"

namespace ridgeline::core {

/// Bound on `Notice::time_s`, about 34 years.
inline constexpr IncidentTimeS max_notice_time_s = (1 << 30) - 1;
/// A lineage is `series * generation_count + generation`. The series is random in each boot. The
/// generation counts the provisional raises with one `lineage_root`, and saturates.
inline constexpr std::uint32_t generation_count = 256;
/// Also marks a lineage that follows a storage loss, and so may follow raises of any other root.
inline constexpr std::uint32_t last_generation = generation_count - 1;

/// A subject's emergency flag. `time_s` and `sequence` are a hybrid logical clock.
struct Notice {
  /// Returns the key by which all radios merge notices. A raise wins a tie.
  [[nodiscard]] auto get_order_key() const {
    return std::tuple(time_s, sequence, is_raised, is_provisional_raise, lineage_root, lineage);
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

  [[nodiscard]] std::uint32_t get_series() const { return lineage / generation_count; }
  [[nodiscard]] std::uint32_t get_generation() const { return lineage % generation_count; }
  /// True if the lineages prove that this notice follows the last provisional raise of `other`.
  [[nodiscard]] bool is_descendant_of(const Notice& other) const {
    return other.lineage != 0 && get_series() == other.get_series() && lineage >= other.lineage;
  }
  /// True if `other` is a provisional raise of which the subject knew nothing when it issued this
  /// notice. Their clock values then do not order the two requests.
  [[nodiscard]] bool is_concurrent_with(const Notice& other) const {
    const bool may_be_descendant =
        get_generation() == last_generation ||
        (lineage_root == other.lineage_root &&
         (lineage == other.lineage || get_generation() > other.get_generation()));
    return other.is_provisional_raise && !may_be_descendant;
  }

  /// The latest incident time that the subject knew when it issued the notice, so it does not lead
  /// a correct clock. 0 means that the flag was never set.
  IncidentTimeS time_s = 0;
  bool is_raised = false;
  /// Orders the notices with the same `time_s`.
  std::uint16_t sequence = 0;
  /// Identifies the subject's last raise without a verified clock, or is 0.
  std::uint32_t lineage = 0;
  /// Random, and the same in all lineages that descend from one another. 0 without a lineage.
  std::uint16_t lineage_root = 0;
  /// The notice is a raise whose `time_s` is only a lower bound on the time of its request.
  bool is_provisional_raise = false;
  friend bool operator==(const Notice&, const Notice&) = default;
};

/// The least version of a subject's first raise, which its reports state with one bit. The full
/// notice of that raise and those of all later requests are newer.
inline constexpr Notice first_raise_notice{1, true};

/// Returns the newer of two notices of one subject. If only the other is a provisional raise, and
/// they are concurrent, either request can be the later one. That raise then takes the newer clock
/// value, and wins the tie.
inline Notice join_notices(const Notice& first, const Notice& second) {
  const bool is_first_newer = first.is_newer_than(second);
  const Notice& newer = is_first_newer ? first : second;
  Notice older = is_first_newer ? second : first;
  if (newer.is_provisional_raise || !newer.is_concurrent_with(older)) {
    return newer;
  }
  older.time_s = newer.time_s;
  older.sequence = newer.sequence;
  return older;
}

}  // namespace ridgeline::core
