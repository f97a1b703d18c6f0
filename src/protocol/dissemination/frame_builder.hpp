#pragma once

#include <cstddef>

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/frame_link.hpp"

namespace ridgeline::core {

/// Fills a frame from the queue, in order of priority.
class FrameBuilder {
 public:
  FrameBuilder(const Context& context, const SubjectTable& table, const ReportQueue& queue,
               const NeedTracker& needs)
      : context_(context), table_(table), queue_(queue), needs_(needs) {}

  /// True if what the sweep frames have left is worth a frame of its own.
  [[nodiscard]] bool has_backlog() const;
  /// Sets `digest` and `body`. Returns false if no frame with a purpose fits `capacity_bytes`.
  bool build_frame(Cycle cycle, const FloodHeader& header, std::size_t capacity_bytes,
                   Digest& digest, Body& body) const;

 private:
  /// Stops at `weight_limit`, which counts in steps, and then returns false.
  bool add_steps(Cycle cycle, RadioId subject, ItemMask items, std::size_t weight_limit,
                 Digest& digest) const;
  void list_items(Cycle cycle, const FloodHeader& header, std::size_t weight_limit,
                  Digest& digest) const;
  [[nodiscard]] ItemMask select_items(RadioId subject, FrameKind kind) const;

  const Context& context_;
  const SubjectTable& table_;
  const ReportQueue& queue_;
  const NeedTracker& needs_;
};

}  // namespace ridgeline::core
