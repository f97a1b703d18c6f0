#pragma once

#include "protocol/dissemination/need_tracker.hpp"
#include "protocol/dissemination/notice_queue.hpp"
#include "protocol/dissemination/witness_table.hpp"
#include "protocol/state/map_view.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Builds the frames in which any radio asks one neighbor, its *peer*: requests for the bases of
/// steps that it holds, and queries to its witnesses.
class PeerRequester {
 public:
  PeerRequester(const Context& context, const SubjectTable& table, const MapView& view,
                const NeighborTable& neighbors, const ReportQueue& queue, const NeedTracker& needs,
                WitnessTable& witnesses, NoticeQueue& notices)
      : context_(context),
        table_(table),
        view_(view),
        neighbors_(neighbors),
        queue_(queue),
        needs_(needs),
        witnesses_(witnesses),
        notices_(notices) {}

  void start_cycle(Cycle cycle);
  [[nodiscard]] bool is_frame_due() const;
  [[nodiscard]] bool is_query_due() const { return find_witness().has_value(); }
  /// Sets `digest` and `body`. Returns `nullopt` if there is nothing to ask, or no need fits.
  std::optional<PeerHeader> build_frame(std::size_t capacity_bytes, Digest& digest, Body& body);
  void record_sent(const PeerHeader& header);
  /// An overheard query states its sender's versions, and so stands in for an answer. If none
  /// is newer than this radio's, so does the reply to it.
  void record_query(RadioId sender, SubjectRange range, Digest& digest);
  /// The next frame is to carry the notices that the relays may lack.
  void queue_handover() { is_handover_due_ = true; }
  /// Adds the radio's own anchor, which has not fit its uplink, to a handover.
  void queue_own_anchor() { is_own_anchor_due_ = true; }
  [[nodiscard]] bool is_own_anchor_due() const { return is_own_anchor_due_; }
  void record_reply(RadioId sender, const PeerHeader& header);

 private:
  [[nodiscard]] std::optional<NeedEntry> find_gap(RadioId subject) const;
  /// Returns the version that a query states, if the subject is silent.
  [[nodiscard]] std::optional<NeedEntry> find_version(RadioId subject) const;
  void list_needs(std::size_t weight_limit, PeerHeader& header, Digest& digest) const;
  [[nodiscard]] std::optional<RadioId> find_witness() const;
  [[nodiscard]] bool is_request_due() const;
  [[nodiscard]] RadioId select_peer() const;
  /// Returns the least power that leaves `peer` the usual margin plus `reserve_db`.
  [[nodiscard]] std::uint8_t select_power(RadioId peer, float reserve_db = 0) const;
  [[nodiscard]] float get_query_reserve_db(RadioId witness) const;

  const Context& context_;
  const SubjectTable& table_;
  const MapView& view_;
  const NeighborTable& neighbors_;
  const ReportQueue& queue_;
  const NeedTracker& needs_;
  WitnessTable& witnesses_;
  NoticeQueue& notices_;
  Cycle cycle_ = 0;
  /// The sender of the last query that was overheard in this cycle, if it stated no newer version.
  std::optional<RadioId> covering_querier_;
  SubjectRange covered_range_;
  bool is_handover_due_ = false;
  bool is_own_anchor_due_ = false;
  /// The number of requests since the last reply.
  int unanswered_count_ = 0;
  /// The numbers of requests and of queries in this cycle that have had no reply.
  int failed_request_count_ = 0;
  int failed_query_count_ = 0;
};

}  // namespace ridgeline::core
