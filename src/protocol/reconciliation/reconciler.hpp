#pragma once

#include <array>
#include <optional>
#include <variant>

#include "protocol/platform/task.hpp"
#include "protocol/reconciliation/airtime_share.hpp"
#include "protocol/reconciliation/announcer.hpp"
#include "protocol/reconciliation/anti_entropy.hpp"
#include "protocol/reconciliation/frame_fitter.hpp"
#include "protocol/reconciliation/order_summary_timer.hpp"
#include "protocol/reconciliation/release_policy.hpp"
#include "protocol/reconciliation/summary_timer.hpp"
#include "protocol/reconciliation/track_fetcher.hpp"
#include "protocol/reconciliation/track_responder.hpp"
#include "protocol/reconciliation/track_volunteer.hpp"
#include "protocol/wire/scheduled_flag_codec.hpp"
#include "protocol/wire/unslotted_sender.hpp"

namespace ridgeline::core {

/// Keeps the `ReplicatedTable` equal to those of the neighbors, with or without GNSS time and
/// storage. It gives the channel to the announcer first, and then to each kind of entry in turn.
/// See journal/reconciler.md.
class Reconciler {
 public:
  explicit Reconciler(RadioState& radio);

  /// Sends the own notice at once. Call after a new request.
  void announce_request(LocalTimeUs now_us);
  /// Call at least once a second.
  Task<> update_timers(Slicer& slicer, LocalTimeUs now_us);
  /// Returns false unless `frame` is an authentic flag or exchange frame. It suspends only for
  /// those, and then reads no more of the payload.
  Task<bool> receive_frame(Slicer& slicer, LocalTimeUs now_us, const ReceivedFrame& frame);
  /// Call at or after `get_next_timeout`. `now_s` is the time of a verified clock.
  Task<> handle_timeout(Slicer& slicer, LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return timeout_us_; }
  /// Returns the least time from a frame or a tick to a frame that it causes.
  [[nodiscard]] static LocalTimeUs get_min_delay_us() { return min_reply_delay_us; }

  /// The clock has been set or has stepped, or a pause has ended.
  void handle_discontinuity(LocalTimeUs now_us);
  /// See `ReplicatedTable::take_has_merged_track`.
  bool take_has_merged_track() { return table_.take_has_merged_track(); }
  /// Returns the union of `AntiEntropy::find_lacked_ranges` since the last call.
  NoticeRangeMask take_lacked_ranges() { return std::exchange(lacked_ranges_, 0); }
  /// During a backlog of gossip, comparisons of tracks would find only late reports, and jam them.
  void record_backlog(LocalTimeUs now_us) { get_exchange(EntryKind::track).suspend(now_us); }
  /// See `AirtimeShare::record_contention`.
  void record_contention(float count) { airtime_.record_contention(count); }
  /// See `AntiEntropy::set_price`.
  void set_price(float price);
  /// See `TrackDemand::is_catching_up`.
  void set_catching_up(LocalTimeUs now_us, bool is_catching_up) {
    if (!std::exchange(demand_.is_catching_up, is_catching_up) && is_catching_up) {
      fetcher_.restart(now_us);
    }
  }
  /// See `Throttle::set_reception`.
  void set_reception(int neighbor_count, float reception_share) {
    throttle_.set_reception(neighbor_count, reception_share);
    release_.record_neighbor_count(neighbor_count);
    order_timer_.set_neighbor_count(neighbor_count);
  }
  /// Returns the summary for the frame in the own `slot`, or 0 if none is due.
  std::uint32_t make_slot_summary(LocalTimeUs now_us, const Slot& slot);
  /// Call for each slotted frame, before its reports are applied.
  void record_slotted_sender(LocalTimeUs now_us, RadioId sender) {
    order_timer_.record_sender(now_us, sender,
                               table_.get_cutoff_s() - table_.get_held_version(sender));
  }
  /// Call for each slotted frame, with its summary or 0.
  void receive_slot_summary(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm,
                            std::uint32_t summary);

 private:
  AntiEntropy& get_exchange(EntryKind kind) {
    return exchanges_.at(static_cast<std::size_t>(kind));
  }
  [[nodiscard]] std::uint32_t get_message_time(LocalTimeUs local_us) const;
  [[nodiscard]] bool is_acceptable(const ExchangeMessage& message, LocalTimeUs start_us) const;
  /// Returns true if the sender has stated other tracks.
  bool compare_slot_summary(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm,
                            std::uint32_t summary);
  /// Returns the part of the slot summary that states the orders, or 0.
  std::uint32_t make_order_summary(LocalTimeUs now_us, const Slot& slot);
  void compare_order_hash(LocalTimeUs now_us, const ExchangeMessage& summary,
                          AntiEntropy::Statement statement);
  Task<bool> receive_exchange_frame(Slicer& slicer, LocalTimeUs now_us, ReceivedFrame frame);
  /// Sets `message_` to the most urgent one that is due. Returns false if there is none.
  bool select_message(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s);
  /// True if this radio exchanges slotted frames with others.
  [[nodiscard]] bool is_in_mesh(LocalTimeUs now_us) const;
  [[nodiscard]] bool is_mass_resumption() const {
    return exchanges_.at(static_cast<std::size_t>(EntryKind::track)).is_mass_resumption();
  }
  [[nodiscard]] bool should_send_summary(LocalTimeUs now_us) const;
  void record_busy_channel(LocalTimeUs now_us);
  Task<> send_message(Slicer& slicer, LocalTimeUs now_us);
  void record_sent(LocalTimeUs now_us, std::size_t payload_bytes);
  void update_timeout();

  RadioState& radio_;
  const Context& context_;
  ScheduledFlagCodec flag_codec_;
  ExchangeCodec codec_;
  ReplicatedTable table_;
  Throttle throttle_;
  AirtimeShare airtime_{context_};
  Announcer announcer_;
  std::array<AntiEntropy, entry_kinds.size()> exchanges_;
  SummaryTimer summary_timer_;
  OrderSummaryTimer order_timer_{context_, radio_.table.get_orders()};
  TrackResponder responder_;
  TrackVolunteer volunteer_;
  TrackDemand demand_;
  TrackFetcher fetcher_;
  ReleasePolicy release_;

  bool has_heard_frame_ = false;
  NoticeRangeMask lacked_ranges_ = 0;
  /// The next time at which a frame that the throttle has delayed is considered.
  LocalTimeUs throttled_until_us_ = 0;
  /// Until these times, the own slot states the summaries, and a neighbor cannot receive it.
  LocalTimeUs slot_summary_expiry_us_ = 0;
  LocalTimeUs slotless_neighbor_expiry_us_ = 0;
  /// The own slot has a summary in each round until the first time, and again from the second.
  LocalTimeUs frequent_summary_end_us_ = 0;
  LocalTimeUs periodic_summary_us_ = 0;
  /// No neighbor has sent an equal summary without a slot for a while from this time on.
  LocalTimeUs unslotted_summary_us_ = 0;
  /// When a radio in the mesh last stated its notices without a slot.
  LocalTimeUs mesh_summary_us_ = 0;

  std::variant<FlagMessage, ExchangeMessage> message_;
  /// `message_` is from `volunteer_`.
  bool is_volunteered_ = false;
  FrameFitter fitter_{radio_, table_, codec_, flag_codec_};
  UnslottedSender sender_{radio_.link};
  LocalTimeUs timeout_us_ = no_timeout;
};

}  // namespace ridgeline::core
