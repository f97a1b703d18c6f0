#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/state/own_emergency.hpp"
#include "protocol/wire/flag_frame.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Only a request schedules a flag or table frame sooner than this, so a simulator keeps its
/// lookahead from one GNSS sample to the next.
inline constexpr LocalTimeUs min_flag_delay_us = 1'100'000;

/// Anti-entropy for the notices, in table frames. For as long as it runs, a radio sends a
/// *summary*: a hash of all its notices. A neighbor with another hash starts a *repair*: it sends
/// hashes of buckets of subjects, and the radios that hear them send their notices of each bucket
/// that differs. None of this depends on GNSS time, on relays or on the subject.
class NoticeReconciler {
 public:
  NoticeReconciler(const Context& context, FrameLink& link, SubjectTable& table, OwnEmergency& own,
                   FlagFrameCodec& codec);

  /// Call when the table has been loaded from storage.
  void handle_boot() { has_stored_notices_ = table_.has_notices(); }
  /// Call at least once a second.
  void update_timers(LocalTimeUs now_us, bool is_relay);
  /// Passes on a notice that the neighbors probably lack.
  void forward_notice(LocalTimeUs now_us, RadioId subject);
  /// Returns false unless `frame` is an authentic table frame.
  bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame);
  void handle_timeout(LocalTimeUs now_us);
  void handle_transmit_result(LocalTimeUs start_us, bool is_sent);
  [[nodiscard]] LocalTimeUs get_next_timeout() const {
    return std::max(retry_us_, std::min({summary_us_, near_.due_us, far_.due_us}));
  }

 private:
  /// The repair with the neighbors that one transmit power reaches.
  struct Repair {
    [[nodiscard]] bool has_unsent_notice() const {
      return std::find(is_unsent.begin(), is_unsent.end(), true) != is_unsent.end();
    }

    void set_unsent(RadioId subject, bool value) {
      is_unsent[subject] = is_recently_unsent[subject] = value;
    }
    /// Removes the unsent notices that no frame has asked for since the last call.
    void drop_old_requests();

    std::uint8_t power_index = 0;
    /// Indexed by subject: a neighbor may lack the notice, and no frame has carried it since.
    std::vector<bool> is_unsent;
    /// Indexed by subject: `is_unsent` was set since the last `drop_old_requests`.
    std::vector<bool> is_recently_unsent;
    RadioId next_subject = 0;
    int remaining_attempt_count = 0;
    LocalTimeUs due_us = no_timeout;
    /// The end of the idle time that the last frames at this power require.
    LocalTimeUs quiet_until_us = 0;
    /// `due_us` is the earlier time of a frame with notices, not that of a comparison.
    bool is_notice_scheduled = false;
    /// The nonce and `table_hash` of the last frame that differed from this radio's table.
    std::optional<std::pair<std::uint64_t, TableHash>> mismatch = std::nullopt;
  };
  struct SentFrame {
    LocalTimeUs start_us = 0;
    std::size_t payload_bytes = 0;
    std::size_t notice_count = 0;
    /// Null for a summary.
    Repair* repair = nullptr;
  };

  /// `repair` is null for a summary, which has full power.
  static std::uint8_t get_power_index(const Repair* repair) {
    return repair != nullptr ? repair->power_index : 0;
  }
  /// Returns true if another radio's flag has changed.
  bool merge_notice(const NoticeEntry& entry);
  /// True if `message` differs from the table, and that is to be repaired now.
  bool check_mismatch(LocalTimeUs now_us, const TableMessage& message);
  void record_mismatch(LocalTimeUs now_us, const TableMessage& message, Repair& repair);
  void record_match(LocalTimeUs now_us, const TableMessage& message, Repair& repair) const;
  /// True if the radio sends all its notices after any mismatch.
  [[nodiscard]] bool is_table_small() const { return !table_.has_many_notices(); }
  /// True if the low power reaches the sender of a frame at full power with `rssi_dbm`.
  [[nodiscard]] bool is_sender_near(float rssi_dbm) const;
  /// Marks the notices of the buckets that differ from those of `message` as unsent.
  void compare_buckets(const TableMessage& message, Repair& repair) const;
  /// Computes as many bucket hashes as `message` has.
  void fill_hashes(TableMessage& message) const;
  [[nodiscard]] TableHash hash_table(std::uint64_t nonce) const;
  [[nodiscard]] bool has_mismatch(const Repair& repair) const;
  /// True if the neighbor shows other flags, and not only other versions of them.
  [[nodiscard]] bool has_flag_mismatch(const Repair& repair) const;
  void postpone_repair(LocalTimeUs now_us, std::size_t payload_bytes, bool is_near,
                       Repair& repair) const;
  void start_repair(LocalTimeUs now_us, int attempt_count, Repair& repair) const;
  void schedule_repair(LocalTimeUs now_us, Repair& repair) const;
  void schedule_summary(LocalTimeUs now_us);
  /// Returns a frame without `start_us`.
  SentFrame build_frame(LocalTimeUs now_us, Repair* repair, std::span<std::uint8_t> buffer);
  void record_sent(const SentFrame& frame);

  const Context& context_;
  FrameLink& link_;
  SubjectTable& table_;
  OwnEmergency& own_;
  FlagFrameCodec& codec_;

  LocalTimeUs summary_us_ = no_timeout;
  /// Bound on `summary_us_`, however many summaries the radio hears.
  LocalTimeUs latest_summary_us_ = no_timeout;
  /// The first frame, other than a table frame, that the radio has heard since it last had slots.
  std::optional<LocalTimeUs> outage_start_us_;
  /// The radio is a relay or has no slots, so it may be the only link between its neighbors.
  bool may_be_bridge_ = true;
  /// It may be a bridge, or has no near peer and so depends on frames at full power.
  bool has_repair_priority_ = true;
  LocalTimeUs near_peer_expiry_us_ = 0;
  /// The last time with slots, or the boot.
  LocalTimeUs last_slots_us_ = 0;
  /// Until then, a distant neighbor that no relay serves is known to show other flags.
  LocalTimeUs slotless_mismatch_expiry_us_ = 0;
  LocalTimeUs request_expiry_us_ = 0;
  bool has_heard_mismatch_ = false;
  bool has_stored_notices_ = false;

  /// Most differences are local, and all crews can use a low power at once. If the radio has no
  /// such power, `near_` is not used.
  Repair near_;
  Repair far_;
  /// Before this time, a large table is not repaired if only versions differ.
  LocalTimeUs version_repair_us_ = 0;
  std::uint64_t previous_notices_hash_ = 0;

  LocalTimeUs retry_us_ = 0;
  int deferral_count_ = 0;
  /// The time by which the allowed mean power has paid for all sent frames.
  LocalTimeUs energy_repaid_us_ = 0;
  /// A conditional frame whose result the host has yet to report.
  std::optional<SentFrame> submitted_;
};

}  // namespace ridgeline::core
