#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/state/notice.hpp"

namespace ridgeline::core {

/// The lineages of the last few raises that are known to be cleared, and that the held notice does
/// not state. A notice has only one lineage, so a restored copy of a provisional raise wins against
/// a clear with another one. A radio that has seen the raise end knows that this is wrong, and
/// reissues the clear.
class ClearedLineages {
 public:
  /// Returns the notice that is to replace `held`, given the result of its merge with another one.
  Notice resolve_merge(RadioId subject, const Notice& held, Notice merged) {
    if (merged == held || (held.is_raised && !is_superseded(held, merged))) {
      return merged;
    }
    // All raises of the last generation have one lineage.
    const Entry held_entry{held.get_generation() == last_generation ? 0 : held.lineage,
                           held.lineage_root, subject};
    const auto is_clear_of_merged = [&](const Entry& entry) {
      const Notice clear{.lineage = entry.lineage, .lineage_root = entry.lineage_root};
      return entry.subject == subject && clear.is_descendant_of(merged);
    };
    if (merged.is_provisional_raise &&
        (is_clear_of_merged(held_entry) || std::ranges::any_of(entries_, is_clear_of_merged))) {
      const Notice raise = merged;
      merged = raise.make_successor(false);
      merged.lineage = raise.lineage;
      merged.lineage_root = raise.lineage_root;
    }
    if (held_entry.lineage != 0 && (held.is_raised || !merged.is_descendant_of(held))) {
      entries_.at(next_index_) = held_entry;
      next_index_ = (next_index_ + 1) % entries_.size();
    }
    return merged;
  }

 private:
  /// True if `merged` is the provisional raise `held` with its verified time, or a clear after its
  /// bound. Any clear that follows `merged` then ends all copies of `held`.
  static bool is_superseded(const Notice& held, const Notice& merged) {
    return held.is_provisional_raise && !merged.is_provisional_raise &&
           (merged.is_raised ? merged.is_descendant_of(held)
                             : held.latest_time_s > 0 && merged.time_s > held.latest_time_s);
  }

  struct Entry {
    std::uint32_t lineage = 0;
    std::uint16_t lineage_root = 0;
    RadioId subject = 0;
  };
  std::array<Entry, 32> entries_{};
  std::size_t next_index_ = 0;
};

}  // namespace ridgeline::core
