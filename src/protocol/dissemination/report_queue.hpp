#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"

namespace ridgeline::core {

inline constexpr int anchor_item = log_depth;
inline constexpr int notice_item = log_depth + 1;
inline constexpr int item_count = log_depth + 2;
using ItemSet = std::uint8_t;
constexpr ItemSet get_item_bit(int item) { return static_cast<ItemSet>(1U << static_cast<unsigned>(item)); }

struct QueueEntry {
  std::array<SiteSet, item_count> lacking_sites{};
  ItemSet queued = 0;
  ItemSet sent = 0;
  ItemSet fresh = 0;
  bool is_listed = false;
  ItemSet late = 0;
  std::uint8_t carrier_mask = 0;
  RadioId source = 0;
};

class ReportQueue {
 public:
  ReportQueue(const Context& context, SubjectTable& table, const NeighborTable& neighbors);

  void start_cycle(Cycle cycle);
  void merge_uplink(RadioId sender, const FloodUplink& uplink);
  /// Returns the number of new reports.
  int merge_frame(const Digest& digest, SiteSet covered_sites, std::uint64_t needed_ages);
  void queue_block(int cycle_age, SiteSet sites, bool is_fresh);
  void queue_answer(const NeedEntry& need, SiteSet sites, bool is_fresh);
  void queue_item(RadioId subject, int item, SiteSet sites, bool is_fresh);
  void dequeue_item(RadioId subject, int item, SiteSet sites);
  void record_sent(const Digest& digest, SiteSet covered_sites, SiteSet unreliable_sites);
  void record_acknowledgment(SiteSet sites);
  void clear_fresh();
  void record_block(const Digest& digest, bool is_spreading);
  void record_source(RadioId subject, RadioId source) { entries_[subject].source = source; }

  const QueueEntry& operator[](RadioId subject) const { return entries_[subject]; }
  [[nodiscard]] std::span<const RadioId> get_subjects() const { return subjects_; }
  [[nodiscard]] int get_item(IncidentTimeS time_s) const { return time_s / context_.schedule.get_round_s() % log_depth; }
  [[nodiscard]] ItemSet get_sendable_items(RadioId subject) const;
  [[nodiscard]] IncidentTimeS get_own_carried_time_s() const { return own_carried_time_s_; }
  [[nodiscard]] SiteSet get_requesting_sites() const { return requesting_sites_; }

 private:
  bool merge_step(RadioId subject, IncidentTimeS time_s, const Step& step, SiteSet sites, bool is_fresh);
  bool merge_anchor(RadioId subject, const Track& track, bool is_fresh);
  [[nodiscard]] SiteSet find_lacking_sites(RadioId subject, IncidentTimeS time_s) const;

  const Context& context_;
  SubjectTable& table_;
  const NeighborTable& neighbors_;
  std::vector<QueueEntry> entries_;
  std::vector<RadioId> subjects_;
  Cycle cycle_ = 0;
  InlineList<int, 8> block_counts_;
  IncidentTimeS own_carried_time_s_ = no_time;
  SiteSet requesting_sites_ = 0;
};

}  // namespace ridgeline::core
