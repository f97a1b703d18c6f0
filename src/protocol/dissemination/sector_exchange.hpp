#pragma once

#include <array>
#include <span>

#include "protocol/dissemination/anchor_exchange.hpp"
#include "protocol/dissemination/contention_estimator.hpp"
#include "protocol/platform/task.hpp"
#include "protocol/wire/sector_table.hpp"

namespace ridgeline::core::gossip {

/// Publishes and fetches the sector table. A radio that hears of a newer table asks for its chunks.
/// While a request is heard, its neighbors send them, and code their bitmaps without a table.
class SectorExchange {
 public:
  SectorExchange(const GossipContext& context, const SubjectTable& table,
                 const ReportWindow& window, const ContentionEstimator& contention)
      : context_(context),
        table_(table),
        window_(window),
        contention_(contention),
        tables_{SectorTable(context.radio_count), SectorTable(context.radio_count)} {}

  void clear();
  /// Call once a second. In an epoch of its own, a radio whose map is `is_settled` publishes a
  /// table if the present one is from an earlier cycle, or fits the map much worse than a new one.
  Task<> update_table(Slicer& slicer, bool is_settled);
  void record_received(const Digest& digest);
  void record_sent(const Digest& digest);

  [[nodiscard]] std::span<const SectorTable> get_tables() const { return tables_; }
  void add_backlog(TimeCs time_cs, Backlog& backlog) const;
  /// Sets the request, the table of the bitmap, and as many chunks as `capacity_bits` hold.
  void fill_digest(Digest& digest, float capacity_bits) const;

 private:
  [[nodiscard]] const SectorTable& get_current() const { return tables_[0]; }
  /// Returns the table that is being fetched, or else the previous one.
  SectorTable& get_spare() { return tables_[1]; }
  [[nodiscard]] const SectorTable& get_spare() const { return tables_[1]; }
  [[nodiscard]] bool has_valid_table() const;
  [[nodiscard]] bool is_fetching() const;
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool is_in_fallback() const;
  /// Returns the table that requests and chunks refer to, which may be incomplete.
  [[nodiscard]] const SectorTable& get_newest() const;
  /// Returns the held chunks that are in demand.
  [[nodiscard]] ChunkMask get_demand() const;
  /// A neighbor holds the table `id`. Its hash is 0 if the digest did not state it.
  void record_offer(SectorTableId id);
  void receive_chunks(const Digest& digest);
  void add_demand(ChunkMask chunks);
  void remove_demand(const ChunkEntry& entry);

  const GossipContext& context_;
  const SubjectTable& table_;
  const ReportWindow& window_;
  const ContentionEstimator& contention_;
  std::array<SectorTable, 2> tables_;
  /// At the last update.
  Epoch epoch_ = -1;
  /// The chunks of the newest table that neighbors have asked for, and since when.
  ChunkMask demand_ = 0;
  TimeCs demand_cs_ = long_ago_cs;
  /// The index of the last chunk that was sent or heard.
  std::uint8_t last_chunk_ = 0;
  /// When a neighbor last lacked the table.
  TimeCs fallback_cs_ = long_ago_cs;
  /// When a neighbor last held the table that is being fetched, and when the request is due.
  TimeCs offer_cs_ = long_ago_cs;
  TimeCs request_cs_ = long_ago_cs;
};

}  // namespace ridgeline::core::gossip
