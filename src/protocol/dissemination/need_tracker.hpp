#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/dissemination/report_queue.hpp"

namespace ridgeline::core {

/// Finds the reports that this radio lacks and a neighbor holds. It needs evidence for each: a
/// later step, or a relay that lacks fewer reports of the same cycle. A loss upstream so causes no
/// requests downstream.
class NeedTracker {
 public:
  NeedTracker(const Context& context, const SubjectTable& table, const ReportQueue& queue);

  void start_cycle(Cycle cycle);
  /// Call after merging a frame. Returns its sender's `AdjacentRelay::deficit`.
  int record_counts(const MissingCounts& counts);
  /// Call with each sent or received frame. Its needs are not listed again in this cycle.
  void record_needs(const Digest& digest);
  /// Compares this radio's counts with the relays'. Call before the methods that find needs.
  void update_evidence();

  [[nodiscard]] MissingCounts get_counts() const;
  [[nodiscard]] std::optional<NeedEntry> describe_need(RadioId subject) const;
  /// Like `describe_need`, unless a frame of this cycle has listed the subject.
  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject) const { return is_listed_[subject] ? std::nullopt : describe_need(subject); }
  /// Returns the ranges with a listener's most urgent needs, for a relay with the
  /// given `AdjacentRelay::deficit`.
  [[nodiscard]] RangeNeedList list_ranges(int relay_deficit) const;
  /// True if a relay has lately lacked more than this radio's last report.
  [[nodiscard]] bool is_own_base_missing() const;

 private:
  [[nodiscard]] int count_missing(int age, bool includes_queued) const;
  [[nodiscard]] std::optional<NeedEntry> find_listener_need(RadioId subject,
                                                            int relay_deficit) const;

  const Context& context_;
  const SubjectTable& table_;
  const ReportQueue& queue_;
  Cycle cycle_ = 0;
  Cycle own_need_cycle_ = never;
  std::vector<bool> is_listed_;
  /// By cycle age: the lowest count that a relay has stated, and whether this radio's is higher.
  std::array<int, max_shard_count + 1> least_counts_{};
  std::array<bool, max_shard_count + 1> is_behind_{};
};

}  // namespace ridgeline::core
