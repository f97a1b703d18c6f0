#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/reconciliation/airtime_share.hpp"
#include "protocol/reconciliation/peer_table.hpp"
#include "protocol/reconciliation/query_pacer.hpp"
#include "protocol/reconciliation/replicated_table.hpp"
#include "protocol/reconciliation/throttle.hpp"

namespace ridgeline::core {

/// What `ReleasePolicy` needs of the `TrackFetcher`.
struct TrackDemand {
  bool is_recovering = false;
  /// The radio has rejoined the mesh, and hundreds of its tracks are stale.
  bool is_catching_up = false;
  /// A radio has stated a newer track, which has yet to arrive.
  bool has_dispute = false;
  /// The last neighbor that has stated such a track over a strong link.
  std::optional<RadioId> holder;
  LocalTimeUs deadline_us = no_timeout;
  /// By subject: each query is to state it, since it lacks evidence or a newer track.
  std::vector<bool> is_lacking;
  int lacking_count = 0;
  /// The subjects without any track.
  int absent_count = 0;
};

/// Fetches the tracks that a restarted radio lacks from its neighbors.
///
/// A query states the radio's versions in a range of subjects, and a neighbor's `TrackResponder`
/// sends the newer tracks. A *pass* makes each subject that is not live due, until an answer has
/// covered it. The queries cycle through the due and the lacking subjects, whether or not they are
/// answered, so that no range waits for another one.
class TrackFetcher {
 public:
  TrackFetcher(const RadioState& radio, const ReplicatedTable& table, const Throttle& throttle,
               const AirtimeShare& airtime, const TrackDemand& demand);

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
  /// True if the last query of the subject's range has stated it.
  [[nodiscard]] bool is_queried(RadioId subject) const { return is_queried_[subject]; }
  /// Returns the number of queries since the last answer.
  [[nodiscard]] int get_unanswered_count() const { return unanswered_count_; }
  /// True once a pass that all neighbors may add to has ended.
  [[nodiscard]] bool has_completed_open_pass() const { return completed_pass_count_ > 1; }
  [[nodiscard]] bool has_completed_pass() const { return completed_pass_count_ > 0; }
  /// Returns the longest time for which the `AirtimeShare` may delay the next query.
  [[nodiscard]] std::optional<float> find_max_wait_s(LocalTimeUs now_us) const;
  /// True if so many neighbors have restarted too that few have anything better.
  [[nodiscard]] bool is_common_restart() const;
  [[nodiscard]] float get_restarted_share() const { return pacer_.get_restarted_share(); }

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  /// Returns false, and postpones `get_due_us`, if there is nothing to send now. It obeys the
  /// throttle.
  bool fill_message(LocalTimeUs now_us, ExchangeMessage& message);
  /// `was_deferred` means that carrier sense has delayed the frame.
  void record_sent(LocalTimeUs now_us, const ExchangeMessage& message, std::int64_t airtime_us,
                   bool was_deferred);

 private:
  struct Pass {
    LocalTimeUs start_us = -no_timeout;
    /// `no_timeout` while a subject is due.
    LocalTimeUs end_us = -no_timeout;
    /// It is at full power, since any neighbor may hold a newer track.
    bool is_broadcast = false;
    /// The peer that has answered last. It is queried until it fails.
    std::optional<RadioId> responder{};
    bool has_several_responders = false;
    /// The last answer is from a radio whose storage may be old.
    bool may_be_outdated = false;
  };
  struct Query {
    RadioId peer = 0;
    RadioId end_index = 0;
    bool is_awaiting_answer = false;
    bool is_short = false;
    std::uint8_t power_index = 0;
  };

  /// Updates `was_live_`, and `is_due_` and `due_count_` with it.
  void update_due_subjects(LocalTimeUs now_us);
  [[nodiscard]] bool is_urgent() const;
  [[nodiscard]] bool is_deadline_near(LocalTimeUs now_us) const;
  /// A neighbor may have got an absent subject's track since its last answer.
  [[nodiscard]] bool is_last_check_due(LocalTimeUs now_us) const;
  /// True if `subject_count` is a few, and the deadline is near. Congestion would have left many,
  /// so their queries are exempt from the bounds against it.
  [[nodiscard]] bool is_final_remainder(LocalTimeUs now_us, int subject_count) const;
  [[nodiscard]] bool has_final_remainder(LocalTimeUs now_us) const;
  void start_pass_if_due(LocalTimeUs now_us, const PeerTable::Peer& peer);
  void record_result(bool is_answered);
  /// Returns true if the sender alone has answered the whole pass.
  bool record_answer(LocalTimeUs now_us, const ExchangeMessage& answer);
  const PeerTable::Peer* select_peer(LocalTimeUs now_us);
  [[nodiscard]] std::uint8_t find_query_power_index(const PeerTable::Peer& peer,
                                                    bool includes_due) const;
  void fill_versions(bool includes_due, ExchangeMessage& message) const;

  const RadioState& radio_;
  const ReplicatedTable& table_;
  const Throttle& throttle_;
  const AirtimeShare& airtime_;
  const TrackDemand& demand_;
  PeerTable peers_;
  QueryPacer pacer_;

  /// By subject: it has been live since the boot, so nothing more is to be fetched.
  std::vector<bool> was_live_;
  std::vector<bool> is_due_;
  std::vector<bool> is_queried_;
  int due_count_ = 0;
  Pass pass_;
  int completed_pass_count_ = 0;
  /// Where the next query starts.
  RadioId next_index_ = 0;
  Query query_;
  int unanswered_count_ = 0;
  /// Rises with each query without an answer, and falls with each answer.
  int failure_level_ = 0;

  /// The start of the last pass at full power.
  LocalTimeUs broadcast_us_ = -no_timeout;
  /// When a neighbor last stated another summary.
  LocalTimeUs difference_us_ = -no_timeout;
  LocalTimeUs due_us_ = no_timeout;
};

}  // namespace ridgeline::core
