#pragma once

#include <cstddef>

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Decides whether a relay's queue is worth a frame, and fills the frame in order of priority.
class FrameBuilder {
 public:
  FrameBuilder(const Context& context, const SubjectTable& table, const ReportQueue& queue,
               const NeedTracker& needs)
      : context_(context), table_(table), queue_(queue), needs_(needs) {}

  /// `relay_labels` are those of the adjacent relays.
  [[nodiscard]] bool is_frame_due(Cycle cycle, LabelSet relay_labels) const;
  /// Sets `digest` and `body`. Returns false if even `header` exceeds `capacity_bytes`.
  bool build_frame(Cycle cycle, FloodHeader& header, std::size_t capacity_bytes,
                   Digest& digest, Body& body) const;

 private:
  enum class Priority : std::uint8_t {
    new_steps,
    new_anchors,
    requested_steps,
    requested_anchors,
    repeats
  };

  /// Returns false if it has stopped at `weight_limit`; see `get_weight`.
  bool add_items(Cycle cycle, RadioId subject, Priority priority, std::size_t weight_limit,
                 Digest& digest) const;
  /// Returns false if it has left out new reports.
  bool list_items(Cycle cycle, std::size_t weight_limit, Digest& digest) const;

  const Context& context_;
  const SubjectTable& table_;
  const ReportQueue& queue_;
  const NeedTracker& needs_;
};

}  // namespace ridgeline::core
