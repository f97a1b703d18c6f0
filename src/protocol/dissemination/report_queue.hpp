#pragma once

#include <cstdint>
#include <vector>

#include "protocol/subject_table.hpp"
#include "protocol/wire/flood_message.hpp"

namespace ridgeline::core {

/// What is to be sent of one subject. In the masks, a step's bit is `ReportQueue::get_bit` of its
/// time, and `anchor_bit` is the track.
struct QueueEntry {
  /// The time of the newest report that a relay has been heard to carry.
  IncidentTimeS carried_time_s = no_time;
  /// The last radio that has sent a step, and so holds its base.
  RadioId source = 0;
  /// The root may lack them.
  ItemMask upward = 0;
  /// The children and listeners may lack them.
  ItemMask downward = 0;
  /// A neighbor has asked this radio for them.
  ItemMask replies = 0;
  /// The number of gather frames that have carried `upward` without an acknowledgment.
  std::uint8_t gather_count = 0;
};

/// How a frame's sender relates to the receiver's relay.
struct Route {
  /// The frame's reports are on their way to the root, or come from it.
  bool is_upward_done = false;
  /// The frame has reached the children and listeners.
  bool is_downward_done = false;
  /// The frame is the receiver's own, or that of another member of its team.
  bool is_own = false;
};

/// Merges received reports into the subject table, and queues them for forwarding.
class ReportQueue {
 public:
  ReportQueue(const Context& context, SubjectTable& table);

  /// A listener keeps only the reports that no relay has carried, in case it becomes one.
  void start_cycle(Cycle cycle, bool is_relay);
  void merge_uplink(RadioId sender, const FloodUplink& uplink);
  /// Call with each sent or received frame.
  void merge_frame(RadioId sender, FrameKind kind, const Digest& digest, const Route& route);
  void queue_block(int cycle_age);
  void queue_answer(const NeedEntry& need, ItemMask QueueEntry::*queue);

  const QueueEntry& operator[](RadioId subject) const { return entries_[subject]; }
  [[nodiscard]] ItemMask get_bit(IncidentTimeS time_s) const;
  /// Returns the items that a frame can carry. A step waits for its base, so that only the relay
  /// at a gap asks for the anchor.
  [[nodiscard]] ItemMask get_sendable_items(RadioId subject) const;

 private:
  void merge_step(RadioId subject, IncidentTimeS time_s, ItemMask bit, const Step& step);
  void merge_anchor(RadioId subject, const Track& track);

  const Context& context_;
  SubjectTable& table_;
  std::vector<QueueEntry> entries_;
  Cycle cycle_ = 0;
};

}  // namespace ridgeline::core
