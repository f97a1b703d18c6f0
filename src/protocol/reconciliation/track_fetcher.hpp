#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/reconciliation/peer_table.hpp"
#include "protocol/reconciliation/query_pacer.hpp"
#include "protocol/reconciliation/replicated_table.hpp"

namespace ridgeline::core {

/// What `ReleasePolicy` needs of the `TrackFetcher`.
struct TrackDemand {
  bool is_recovering = false;
  /// A track lacks evidence.
  bool is_urgent = false;
  /// The number of withheld tracks that lack evidence, or without any, of the absent ones.
  int lacking_count = 0;
  /// A radio has stated a newer track, which has yet to arrive.
  bool has_dispute = false;
  LocalTimeUs deadline_us = no_timeout;
  /// By subject: its evidence would not suffice at the deadline, or a newer track has been stated.
  std::vector<bool> lacks_evidence;
};

/// Fetches the tracks that a restarted radio lacks from its neighbors.
///
/// In a *pass*, it states its versions of the subjects that are not live to a peer, whose
/// `TrackResponder` sends the newer tracks. It repeats the query, also to other peers, for the
/// ranges that no answer has covered. A *partial* pass has only the subjects that lack evidence.
class TrackFetcher {
 public:
  TrackFetcher(const RadioState& radio, const ReplicatedTable& table, const TrackDemand& demand);

  /// The clock has been set or has stepped, or a pause has ended.
  void restart(LocalTimeUs now_us);
  /// Call once a second.
  void update_timers(LocalTimeUs now_us);
  /// Call for each slotted frame. `is_different` means that it has another summary of the tracks.
  void record_slotted_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm,
                            bool is_different);
  /// Call after the merge of a message about tracks. `is_equal` compares its summary.
  void receive_message(LocalTimeUs now_us, const ExchangeMessage& message, float rssi_dbm,
                       bool is_equal, std::int64_t airtime_us);

  [[nodiscard]] const PeerTable& get_peers() const { return peers_; }
  /// True if the pass in progress awaits an answer about `subject`.
  [[nodiscard]] bool is_queried(RadioId subject) const { return pass_ && is_open_[subject]; }
  /// Returns the end of the first pass, or `no_timeout`.
  [[nodiscard]] LocalTimeUs get_first_pass_end_us() const { return first_pass_end_us_; }
  [[nodiscard]] bool has_completed_pass() const { return first_pass_end_us_ != no_timeout; }

  /// True once a pass that all neighbors may add to has ended.
  [[nodiscard]] bool has_completed_open_pass() const {
    return whole_pass_end_us_ > first_pass_end_us_;
  }
  /// See `QueryPacer::get_restarted_share`.
  [[nodiscard]] float get_restarted_share() const { return pacer_.get_restarted_share(); }
  /// True if a few tracks are still needed shortly before the deadline. Congestion would have left
  /// many, so their queries are exempt from the bounds against it.
  [[nodiscard]] bool is_exempt(LocalTimeUs now_us) const;

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false, and postpones `get_due_us`, if there is nothing to send now.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// `was_deferred` means that carrier sense has delayed the frame.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us,
                   bool was_deferred);

 private:
  struct Pass {
    bool is_partial = false;
    /// The holder of a newer track may be any neighbor.
    bool needs_full_power = false;
    /// See `ExchangeMessage::is_open_query`.
    bool is_open = false;
    /// The peer that has answered last. It is queried until it fails.
    std::optional<RadioId> responder{};
    bool has_several_responders = false;
  };
  struct Query {
    RadioId peer = 0;
    RadioId end_index = 0;
    bool is_awaiting_answer = false;
  };

  void update_live_subjects();
  [[nodiscard]] bool is_urgent() const;
  /// True if `subject_count` is a few, and the deadline is near.
  [[nodiscard]] bool is_final_remainder(LocalTimeUs now_us, int subject_count) const;
  [[nodiscard]] bool is_deadline_near(LocalTimeUs now_us) const;
  /// Sets `pass_` and `is_open_`, unless no pass is needed.
  void start_pass(LocalTimeUs now_us, const PeerTable::Peer& peer);
  void record_result(bool is_answered);
  /// Returns true if the sender alone has answered the whole pass.
  bool record_answer(LocalTimeUs now_us, const ExchangeMessage& answer);
  /// Returns false if no subject is open.
  bool fill_versions(ExchangeMessage& message);

  const RadioState& radio_;
  const ReplicatedTable& table_;
  const TrackDemand& demand_;
  PeerTable peers_;
  QueryPacer pacer_;

  /// By subject: it has been live since the boot, so nothing more is to be fetched.
  std::vector<bool> was_live_;
  int never_live_count_ = 0;
  std::optional<Pass> pass_;
  /// By subject: no answer of this pass has covered it.
  std::vector<bool> is_open_;
  /// Where the next query starts, so that frequent failures do not starve the last subjects.
  RadioId next_index_ = 0;
  Query query_;
  /// Rises with each query without an answer, and falls with each answer.
  int failure_level_ = 0;

  LocalTimeUs first_pass_end_us_ = no_timeout;
  /// The end of the last pass, and of the last one that was not partial.
  LocalTimeUs pass_end_us_ = -no_timeout;
  LocalTimeUs whole_pass_end_us_ = -no_timeout;
  /// The start of the last whole pass at full power.
  LocalTimeUs broadcast_us_ = -no_timeout;
  /// When a neighbor last stated another summary.
  LocalTimeUs difference_us_ = -no_timeout;
  LocalTimeUs due_us_ = no_timeout;
};

}  // namespace ridgeline::core
