#pragma once

#include <optional>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/platform/task.hpp"

namespace ridgeline::core::gossip {

/// Finds a subject of which two neighbors hold different tracks for the same time. Two devices with
/// one number cause that if their groups are out of contact. Their later steps can be equal, so the
/// checksum of the codewords would never reveal it.
class TrackComparator {
 public:
  TrackComparator(const GossipContext& context, const SubjectTable& table,
                  const ReportWindow& window)
      : context_(context), table_(table), window_(window) {}

  /// True if no digest in the neighborhood has had a checksum recently.
  [[nodiscard]] bool is_due() const;
  /// Returns the checksum of the tracks whose newest reports `digest` names as held. It is empty if
  /// there are none, or if one of those reports is not the last that was applied here.
  Task<std::optional<TrackChecksum>> make_checksum(Slicer& slicer, const Digest& digest) const;
  /// Call when the clock is set, and when a checksum is sent or received.
  void postpone_checksum() { checksum_cs_ = context_.now_cs; }
  /// Returns the report after which the sender's track differs, if exactly one does. Call after the
  /// digest's reports are stored.
  /// Requires a `digest` with a checksum.
  Task<std::optional<ReportIndex>> find_conflict(Slicer& slicer, const Digest& digest) const;

 private:
  [[nodiscard]] bool is_covered(const DigestEntry& entry) const {
    return entry.status == ReportStatus::held && entry.depth < context_.radio_count;
  }

  const GossipContext& context_;
  const SubjectTable& table_;
  const ReportWindow& window_;
  TimeCs checksum_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
