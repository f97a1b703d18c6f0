#pragma once

#include <optional>

#include "protocol/state/own_emergency.hpp"
#include "protocol/wire/message.hpp"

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
  void record_sent(const NoticeEntry& entry);

 private:
  /// True if no frame has stated a raised flag for so long that it may have been cleared unheard.
  [[nodiscard]] bool is_unconfirmed(RadioId subject) const;

  const Context& context_;
  SubjectTable& table_;
  OwnEmergency& own_;
  Cycle cycle_ = 0;
};

}  // namespace ridgeline::core
