#pragma once

#include <array>
#include <vector>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/dissemination/contention_estimator.hpp"
#include "protocol/state/own_emergency.hpp"

namespace ridgeline::core::gossip {

/// Floods each new emergency notice in the digests, ahead of all reports, until a few frames have
/// probably reached each site. Reconciliation repairs what this misses.
class NoticeForwarder {
 public:
  NoticeForwarder(const GossipContext& context, SubjectTable& table, OwnEmergency& own,
                  const SiteTable& sites, const ContentionEstimator& contention);

  /// Treats the table's notices as known to all neighbors.
  void clear();
  /// Queues the notices that have changed in the table, by whatever path they came.
  void queue_changes();
  /// The frame has reached all sites but `unreached`.
  void record_received(const Digest& digest, ColumnMask unreached);
  void record_sent(const Digest& digest);
  /// A neighbor has other notices in `ranges`. If the table has many, or the channel is congested,
  /// each digest repeats one of them for a while, but no frame is sent for that. A comparison takes
  /// several exchange frames, most of which a congested channel destroys. Call once a second.
  void repeat_notices(NoticeRangeMask ranges);

  [[nodiscard]] bool has_demand() const { return pending_count_ > 0; }
  void add_backlog(TimeCs time_cs, Backlog& backlog) const;
  /// Lists the raises in demand, and then the clears. Without demand, lists a repeated range.
  void list_notices(Digest& digest) const;

 private:
  /// At 15% loss, three copies miss one listener in 300.
  static constexpr std::size_t copy_count = 3;
  struct State {
    /// Entry `k` has the sites that more than `k` further frames are to reach.
    std::array<std::uint32_t, copy_count> demands{};
    /// Of `SubjectTable::hash_notice`.
    std::uint32_t hash = 0;
  };

  /// Returns the number of copies that one frame stands for.
  [[nodiscard]] std::size_t get_copy_weight() const;
  [[nodiscard]] bool draw_forwarding() const;
  void list_repeated_range(Digest& digest) const;
  void record_copy(RadioId subject, ColumnMask unreached);

  /// While reports spread most raises, comparisons are rare. So this floods the few notices that no
  /// report states.
  void queue_unreported_notices();
  void add_demand(RadioId subject);

  const GossipContext& context_;
  SubjectTable& table_;
  OwnEmergency& own_;
  const SiteTable& sites_;
  const ContentionEstimator& contention_;
  /// Indexed by subject.
  std::vector<State> states_;
  std::uint64_t table_hash_ = 0;
  int pending_count_ = 0;
  /// The last time at which a frame carried a notice in demand, or the demand began.
  TimeCs since_cs_ = 0;
  int next_subject_ = 0;
  NoticeRangeMask repeated_ranges_ = 0;
  /// When `queue_unreported_notices` is due.
  TimeCs unreported_cs_ = 0;
  TimeCs repetition_end_cs_ = 0;
};

}  // namespace ridgeline::core::gossip
