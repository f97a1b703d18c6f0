#pragma once

#include <optional>

#include "protocol/state/own_emergency.hpp"

namespace ridgeline::core {

/// Decides which emergency notices the slotted frames carry, in `NoticeState::queued_count`.
class NoticeQueue {
 public:
  NoticeQueue(const Context& context, SubjectTable& table, OwnEmergency& own)
      : context_(context), table_(table), own_(own) {}

  void start_cycle(Cycle cycle, bool is_relay);
  void merge_notice(const NoticeEntry& entry, bool is_from_relay);
  /// Returns a notice that the relays may lack, for an uplink.
  [[nodiscard]] std::optional<NoticeEntry> find_uplink_notice() const;
  /// Appends at most `max_count` such notices to `digest`.
  void list_handovers(std::size_t max_count, Digest& digest) const;
  void record_sent(const NoticeEntry& entry);

 private:
  [[nodiscard]] bool needs_handover(RadioId subject) const;
  /// Starts with this radio's own notice.
  template <typename Visit>
  void visit_handovers(std::size_t max_count, Visit visit) const;

  const Context& context_;
  SubjectTable& table_;
  OwnEmergency& own_;
};

}  // namespace ridgeline::core
