#pragma once

#include <array>

#include "protocol/dissemination/anchor_exchange.hpp"

namespace ridgeline::core::gossip {

/// Floods the index of each report that exists in two variants. Only the radios between the holders
/// of both can detect that, but all must drop the report, and its subject must send a keyframe.
/// Otherwise its later steps would apply to a wrong base for good.
class ConflictForwarder {
 public:
  explicit ConflictForwarder(ReportWindow& window) : window_(window) {}

  void clear() { pending_ = {}; }
  /// Excludes the report, and queues it unless it was excluded before.
  void record_conflict(ReportIndex index);
  void record_received(const Digest& digest);
  void record_sent(const Digest& digest);

  void add_backlog(Backlog& backlog) const;
  void list_conflicts(Digest& digest) const;

 private:
  struct Pending {
    ReportIndex index = 0;
    /// The number of digests that are still to name it.
    int copy_count = 0;
  };

  [[nodiscard]] bool is_due(const Pending& pending) const {
    return pending.copy_count > 0 && window_.contains(pending.index);
  }

  ReportWindow& window_;
  /// With more conflicts at once, the oldest report is not forwarded.
  std::array<Pending, max_conflict_count> pending_{};
};

}  // namespace ridgeline::core::gossip
