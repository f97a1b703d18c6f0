#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>

#include "protocol/types.hpp"

namespace ridgeline::core {

/// Bound on `Notice::time_s`, about 34 years.
inline constexpr IncidentTimeS max_notice_time_s = (1 << 30) - 1;
/// Bound on `Notice::latest_time_s`, 48 days.
inline constexpr IncidentTimeS max_verified_time_s = (1 << 22) - 1;
/// A lineage is `series * generation_count + generation`. The generation counts the provisional
/// raises with one `lineage_root`, and saturates. Each boot starts a series, which is
/// `random * generation_count + first_generation`. It follows all lower generations.
inline constexpr std::uint32_t generation_count = 256;
inline constexpr std::uint32_t last_generation = generation_count - 1;
/// Set in the `lineage_root` of a raise that also stands for a concurrent one, and inherited.
inline constexpr std::uint16_t merged_root_bit = 0x8000;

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
  /// Returns the `time_s` of the notice with `version`.
  static IncidentTimeS get_version_time_s(std::uint64_t version) {
    return static_cast<IncidentTimeS>(version >> 17U);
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
  /// True if the roots are the same, or only this one has `merged_root_bit`.
  [[nodiscard]] bool has_root_of(const Notice& other) const {
    return lineage_root == other.lineage_root ||
           lineage_root == (other.lineage_root | merged_root_bit);
  }
  /// True if the lineages prove that this notice follows the last provisional raise of `other`.
  [[nodiscard]] bool is_descendant_of(const Notice& other) const {
    return other.lineage != 0 && has_root_of(other) && get_series() == other.get_series() &&
           lineage >= other.lineage;
  }
  /// True if `other` is a provisional raise, and neither the lineages nor the times show that it
  /// precedes this notice. Their clock values then do not order the two requests.
  [[nodiscard]] bool is_concurrent_with(const Notice& other) const {
    const std::uint32_t first_generation =
        std::min(get_series() % generation_count, get_generation());
    const bool may_be_descendant =
        has_root_of(other) &&
        (lineage == other.lineage || is_descendant_of(other) ||
         first_generation > other.get_generation() || first_generation == last_generation);
    const bool is_later = other.latest_time_s > 0 && time_s > other.latest_time_s;
    return other.is_provisional_raise && !may_be_descendant && !is_later;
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
  /// The notice is a raise, and no earlier request is known. `first_raise_notice` may then stand
  /// for it. Holders can differ in this, so comparisons and hashes omit it.
  bool is_first_raise = false;
  /// For a provisional raise, an upper bound on that time: a verified time at which a radio held
  /// it. 0 if there is none yet. Holders have different bounds, so comparisons and hashes omit it.
  IncidentTimeS latest_time_s = 0;
  friend bool operator==(const Notice& first, const Notice& second) {
    return first.get_order_key() == second.get_order_key();
  }
};

/// Selects from `notice_range_count` equal ranges of subjects.
using NoticeRangeMask = std::uint16_t;
inline constexpr unsigned notice_range_count = 16;

struct NoticeEntry {
  RadioId subject = 0;
  Notice notice;
  friend bool operator==(const NoticeEntry&, const NoticeEntry&) = default;
};

/// The least version of a subject's first raise, which its reports state with one bit.
/// The full notice of that raise and those of all later requests are newer.
inline constexpr Notice first_raise_notice{.time_s = 1, .is_raised = true, .is_first_raise = true};
/// A clear by a subject that knows neither the time nor an earlier notice. Every raise is newer.
inline constexpr Notice unordered_clear_notice{1, false};

/// Returns the least upper bound of two notices of one subject: the newer one, with what both know
/// about it. It is commutative, associative and idempotent.
inline Notice join_notices(const Notice& first, const Notice& second) {
  Notice joined = second.is_newer_than(first) ? second : first;
  // Any other notice shows that the subject has lost earlier requests.
  joined.is_first_raise = (first.is_first_raise || first.time_s == 0) &&
                          (second.is_first_raise || second.time_s == 0) && joined.time_s > 0;
  if (first == second) {
    const auto [low_s, high_s] = std::minmax(first.latest_time_s, second.latest_time_s);
    // Two bounds of a merged raise may be those of different requests.
    joined.latest_time_s =
        low_s == 0 || (joined.lineage_root & merged_root_bit) != 0 ? high_s : low_s;
  }
  return joined;
}

/// If the older notice is a provisional raise, and they are concurrent, either request can be the
/// later one. The radio that sees both then issues a raise, in the subject's place, that is at
/// least as new as both: the older one with the newer clock value, or of two provisional raises the
/// newer with `merged_root_bit`, so that only a clear made with knowledge of both ends it.
///
/// This is an update, like a request. No join of a bounded state can do the same; see
/// journal/reconciler.md.
inline std::optional<Notice> reissue_concurrent_raise(const Notice& first, const Notice& second) {
  const bool is_second_newer = second.is_newer_than(first);
  const Notice& newer = is_second_newer ? second : first;
  const Notice& older = is_second_newer ? first : second;
  if (!newer.is_concurrent_with(older)) {
    return std::nullopt;
  }
  Notice raise = newer.is_provisional_raise ? newer : older;
  raise.time_s = newer.time_s;
  raise.sequence = newer.sequence;
  raise.is_first_raise = false;
  raise.lineage_root |= newer.is_raised ? merged_root_bit : 0;
  if (newer.is_provisional_raise) {
    const auto [low_s, high_s] = std::minmax(newer.latest_time_s, older.latest_time_s);
    raise.latest_time_s = low_s > 0 ? high_s : 0;
  }
  return raise;
}

/// Returns what a radio that holds one of the notices holds after it has received the other.
inline Notice merge_notices(const Notice& first, const Notice& second) {
  return reissue_concurrent_raise(first, second).value_or(join_notices(first, second));
}

}  // namespace ridgeline::core
