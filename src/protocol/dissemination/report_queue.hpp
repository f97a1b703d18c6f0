#pragma once

#include <cstdint>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// What is to be forwarded of one subject. In the masks, a step's bit is `ReportQueue::get_bit` of
/// its time, and `anchor_bit` is the track.
struct QueueEntry {
  [[nodiscard]] ItemMask get_items() const { return news | repeats | requests; }

  /// The time of the newest report in a relay's frame.
  IncidentTimeS carried_time_s = no_time;
  /// The relays that have sent the newest report, or hear one that has.
  LabelSet reached_labels = 0;
  /// The last radio that has sent a step, and so holds its base.
  RadioId source = 0;
  /// Not sent yet.
  ItemMask news = 0;
  /// Sent once. A second copy costs little in the next frame, and saves most requests.
  ItemMask repeats = 0;
  /// A neighbor lacks them.
  ItemMask requests = 0;
  /// The number of received frames that have carried the newest report.
  std::uint8_t copy_count = 0;
  /// The number of consecutive uplinks that have reached only relays that this radio does not hear.
  std::uint8_t absence_count = 0;
  /// The newest step has been in another listener's uplink.
  bool is_forwarded = false;
};

/// True if `track` is too old for steps to continue it.
inline bool is_silent(const Schedule& schedule, Cycle cycle, const Track& track) {
  return track.confirmed_time_s < schedule.get_report_time_s(cycle) - request_depth * schedule.get_round_s();
}

/// Merges received reports into the subject table, and queues them for forwarding.
class ReportQueue {
 public:
  ReportQueue(const Context& context, SubjectTable& table);

  /// A listener keeps only the reports that no relay has carried, in case it becomes one.
  void start_cycle(Cycle cycle, bool is_relay, const Audience& audience);
  void merge_uplink(RadioId sender, const FloodUplink& uplink);
  /// `reached_labels` are those of the frame's sender, and of the relays that it hears.
  void merge_frame(RadioId sender, const Digest& digest, LabelSet reached_labels);
  /// A peer's frame has not reached the relays, so it counts as no copy.
  void merge_reply(const Digest& digest);
  void queue_answer(const NeedEntry& need);
  void queue_answer(const RangeNeed& need);
  void record_sent(const Digest& digest);

  /// See `FloodUplink::has_last_known_news`.
  [[nodiscard]] bool has_last_known_news() const { return last_known_cycle_ >= cycle_ - context_.schedule.get_shard_count(); }
  const QueueEntry& operator[](RadioId subject) const { return entries_[subject]; }
  [[nodiscard]] ItemMask get_bit(IncidentTimeS time_s) const;
  /// Returns the items that a frame can carry. A step waits for its base, so that only the relay
  /// at a gap asks for the anchor.
  [[nodiscard]] ItemMask get_sendable_items(RadioId subject) const;
  /// Measures the subject's uplinks that this radio hears and its relays do not. One counts 1, and
  /// consecutive ones up to 16, since loss rarely explains them.
  [[nodiscard]] int get_absence_score(RadioId subject) const;

 private:
  void merge_step(RadioId subject, IncidentTimeS time_s, const Step& step);
  void merge_anchor(RadioId subject, const Track& track);
  void record_copy(RadioId subject, IncidentTimeS time_s, ItemMask item, LabelSet reached_labels);
  [[nodiscard]] bool has_reached_relays(const QueueEntry& entry) const {
    return (audience_.relay_labels & ~entry.reached_labels) == 0;
  }
  [[nodiscard]] bool needs_repeat(const QueueEntry& entry) const;

  const Context& context_;
  SubjectTable& table_;
  std::vector<QueueEntry> entries_;
  Cycle cycle_ = 0;
  Cycle last_known_cycle_ = never;
  Audience audience_;
};

}  // namespace ridgeline::core
