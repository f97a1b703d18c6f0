#pragma once

#include <cstddef>

#include "protocol/dissemination/report_ledger.hpp"
#include "protocol/dissemination/token_walk.hpp"
#include "protocol/frame_link.hpp"

namespace ridgeline::core {

/// What a frame may carry, apart from the items that other radios have requested.
struct FramePlan {
  Cycle cycle = 0;
  std::size_t capacity_bytes = 0;
  /// Needs and anchors are added only up to this size.
  std::size_t quota_bytes = 0;
  Content content = Content::none;
  bool unused = false;
  bool has_needs = false;
  /// The frame answers a request to this radio, instead of the relays' needs.
  bool is_solicited = false;
};

struct BuildResult {
  /// False if even the header exceeds the capacity.
  bool is_valid = false;
  bool has_all_steps = false;
  bool has_all_items = false;
};

/// Fills a frame in order of priority: notices, steps, needs and anchors.
class FrameBuilder {
 public:
  FrameBuilder(const Context& context, const SubjectTable& table, const ReportLedger& ledger)
      : context_(context), table_(table), ledger_(ledger) {}

  /// Sets `digest` and `body`. The frame omits the items that are in flight.
  BuildResult build_frame(const FrameHeader& header, const FramePlan& plan, Digest& digest,
                          Body& body) const;

 private:
  /// Lists at most `item_limit` items. Returns which lists are complete.
  BuildResult list_items(const FrameHeader& header, const FramePlan& plan, std::size_t item_limit,
                         Digest& digest) const;
  [[nodiscard]] ItemMask select_items(const FrameHeader& header, const FramePlan& plan,
                                      RadioId subject) const;

  const Context& context_;
  const SubjectTable& table_;
  const ReportLedger& ledger_;
};

}  // namespace ridgeline::core
