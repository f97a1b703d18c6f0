#include "protocol/dissemination/conflict_forwarder.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr int copy_count = 3;
/// A conflict justifies a digest in the own slot, but no extra frame by itself.
constexpr float conflict_due_share = 0.5;

}  // namespace

void ConflictForwarder::record_conflict(ReportIndex index) {
  if (window_.exclude_report(index)) {
    *std::ranges::min_element(pending_, {}, [this](const Pending& pending) {
      return is_due(pending) ? pending.index : -1;
    }) = {index, copy_count};
  }
}

void ConflictForwarder::record_received(const Digest& digest) {
  for (const std::uint16_t depth : digest.conflict_depths) {
    record_conflict(digest.end_index - 1 - depth);
  }
}

void ConflictForwarder::record_sent(const Digest& digest) {
  for (Pending& pending : pending_) {
    pending.copy_count -= static_cast<int>(
        std::ranges::count(digest.conflict_depths, digest.end_index - 1 - pending.index));
  }
}

void ConflictForwarder::add_backlog(Backlog& backlog) const {
  if (std::ranges::any_of(pending_, [this](const Pending& pending) { return is_due(pending); })) {
    backlog.due_share += conflict_due_share;
  }
}

void ConflictForwarder::list_conflicts(Digest& digest) const {
  for (const Pending& pending : pending_) {
    if (is_due(pending)) {
      digest.conflict_depths.append(
          static_cast<std::uint16_t>(digest.end_index - 1 - pending.index));
    }
  }
}

}  // namespace ridgeline::core::gossip
