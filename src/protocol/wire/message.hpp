#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/platform/bounded_list.hpp"
#include "protocol/platform/schedule.hpp"
#include "protocol/state/entries.hpp"

namespace ridgeline::core {

/// A notice is repeated in every cycle for this long.
inline constexpr IncidentTimeS urgent_notice_s = 15;

/// The approximate size of an anchor, in steps.
inline constexpr int anchor_weight = 7;

/// The content of a frame in the relay phase. It can be decoded without any receiver state.
struct Digest {
  explicit Digest(std::size_t radio_count)
      : steps(std::min<std::size_t>(radio_count * log_depth, 768)),
        anchors(std::min<std::size_t>(radio_count, 128)),
        needs(std::min<std::size_t>(radio_count, 2048)),
        notices(std::min<std::size_t>(radio_count, 192)) {}

  void clear() {
    steps.clear();
    anchors.clear();
    needs.clear();
    notices.clear();
  }

  [[nodiscard]] std::size_t count_items() const { return steps.size() + anchors.size(); }

  BoundedList<StepEntry> steps;
  BoundedList<AnchorEntry> anchors;
  BoundedList<NeedEntry> needs;
  BoundedList<NoticeEntry> notices;
  friend bool operator==(const Digest&, const Digest&) = default;
};

}  // namespace ridgeline::core
