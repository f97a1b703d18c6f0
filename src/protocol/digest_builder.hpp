#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/gossip_queue.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/wire/frame_link.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// The number of items that wait in a queue.
struct QueueLength {
  QueueLength() = default;
  explicit QueueLength(const Digest& digest)
      : steps(static_cast<int>(digest.steps.size() + digest.renewals.size())),
        anchors(static_cast<int>(digest.anchors.size())) {}
  /// Returns the approximate size, in steps.
  [[nodiscard]] int get_weight() const { return steps + anchor_weight * anchors; }

  int steps = 0;
  int anchors = 0;
};

/// Fills a digest from the table's queues, in order of priority, up to a size limit.
class DigestBuilder {
 public:
  DigestBuilder(const Context& context, SubjectTable& table, const GossipQueue& gossip_queue,
                Digest& digest);

  /// Adds the items of `queues` to the header, claims, notices and needs that the caller has put
  /// into the digest, and encodes it. Returns false if not even the header fits into `capacity`.
  /// A gossip frame takes the listed updates of the gossip queue instead.
  /// Omitted urgent items set `DigestHeader::has_backlog`, except for a few in a relay frame.
  bool build(Cycle cycle, std::span<const Queue> queues, std::size_t capacity, Body& body);
  /// Removes the items of the digest that was just built from the queues. Those of a gather frame
  /// are sent again in the spread frame, except for older ones while the relays are busy.
  void mark_sent(Cycle cycle, bool is_busy);
  /// Returns the weight of the urgent items that the last digest had no room for.
  [[nodiscard]] int get_omitted_weight() const { return omitted_weight_; }
  /// From this many needs on, a gossip frame lists them all: its sender lacks more than it can
  /// offer.
  [[nodiscard]] std::size_t get_dominant_need_count() const { return table_.get_size() / 10U + 1; }
  [[nodiscard]] QueueLength measure_queues(std::span<const Queue> queues, Cycle cycle) const;
  /// The same for `Queue::near_reply` or `Queue::far_reply`, without a scan of the roster.
  [[nodiscard]] QueueLength measure_reply_queue(Queue queue, Cycle cycle);

 private:
  /// Returns the sendable items in `queue` that are in none of `earlier_queues`.
  [[nodiscard]] ItemMask get_items(const Subject& subject, Queue queue,
                                   std::span<const Queue> earlier_queues, Cycle cycle) const;
  [[nodiscard]] ItemMask get_urgent_steps(const Subject& subject, Queue first_queue, Cycle cycle,
                                          bool is_current_shard) const;
  /// Encodes the digest with at most `item_limit` steps and anchors.
  void encode_items(Cycle cycle, std::span<const Queue> queues, std::size_t item_limit, Body& body);
  /// Returns the number of needs that have priority over the reports.
  [[nodiscard]] std::size_t count_reserved_needs() const;
  void attach_notices();
  void collect_items(Cycle cycle, std::span<const Queue> queues, std::size_t item_limit);
  /// These return false if `item_limit` or a list's capacity left items out.
  bool collect_steps(Cycle cycle, std::span<const Queue> queues, bool is_urgent,
                     std::size_t item_limit);
  bool collect_anchors(Cycle cycle, std::span<const Queue> queues, std::size_t item_limit);

  const Context& context_;
  SubjectTable& table_;
  const GossipQueue& gossip_queue_;
  Digest& digest_;
  /// The notices that the caller has put into the digest.
  BoundedList<NoticeEntry> chosen_notices_;
  /// The subject at which the scan for anchors starts, so that no subject is always last.
  RadioId first_subject_ = 0;
  int omitted_weight_ = 0;

  std::vector<RadioId> candidates_;
};

}  // namespace ridgeline::core
