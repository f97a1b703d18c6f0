#pragma once

#include <optional>

#include "protocol/dissemination/digest_builder.hpp"
#include "protocol/dissemination/frame_receiver.hpp"
#include "protocol/dissemination/medium_access.hpp"
#include "protocol/platform/prefetch.hpp"
#include "protocol/tracking/codeword_reporter.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core::gossip {

/// Coded gossip, as its node sees it. It decides what frames contain and when an extra frame is
/// due. The node keeps the timers, makes the own reports, and seals, budgets and sends the frames.
/// All times are slot times.
class Disseminator {
 public:
  Disseminator(const Context& context, SubjectTable& table, OwnEmergency& own);

  /// The clock has been set or has stepped. Must precede all other calls.
  void handle_discontinuity(IncidentTimeUs time_us);
  /// Applies the held reports to the tracks that the table has got from elsewhere.
  Task<> refresh_tracks(Slicer& slicer);
  /// See `NoticeForwarder::repeat_notices`.
  void repeat_notices(NoticeRangeMask ranges) { state_.notices.repeat_notices(ranges); }
  /// Call once a second. A radio whose battery is low leaves forwarding to others.
  Task<> handle_second(Slicer& slicer, IncidentTimeUs time_us, bool is_battery_low);
  /// Returns false for a malformed frame. Sets `table_summary` if the frame has one.
  Task<bool> handle_frame(Slicer& slicer, IncidentTimeUs time_us, const OpenedFrame& frame,
                          float margin_db, std::uint32_t& table_summary);
  [[nodiscard]] bool has_pending_work() const { return receiver_.has_pending_work(); }
  void run_slice() { receiver_.run_slice(); }

  [[nodiscard]] const ReportCode& get_code() const { return state_.context.code; }
  [[nodiscard]] ReportPolicy get_report_policy(ReportIndex index) const;
  /// The own track now has this report. It is forwarded like any other until it is sent.
  void handle_own_report(IncidentTimeUs time_us, ReportIndex index, Codeword codeword);
  /// Builds the frame for that report's slot. It has a digest of up to `digest_capacity_bytes`, the
  /// report included, if that is worth its bytes. A bare report has `table_summary` only if both
  /// fit `capacity_bytes`.
  Task<> build_report_frame(Slicer& slicer, ReportIndex index, Codeword codeword,
                            std::uint32_t table_summary, std::size_t capacity_bytes,
                            std::size_t digest_capacity_bytes, Body& body);

  /// True if an extra frame may become due within `horizon_us`, and the radio is to contend for it.
  /// Otherwise, call it again after that time.
  Task<bool> may_need_extra_frame(Slicer& slicer, IncidentTimeUs time_us, std::int64_t horizon_us);
  /// Returns the next slot in which to call `build_extra_frame`, with its backoff.
  [[nodiscard]] Slot draw_extra_slot(IncidentTimeUs time_us) const {
    return access_.extend_slot(access_.draw_backoff(access_.draw_slot(time_us)));
  }
  /// If an extra frame is due, builds it and returns `slot` with the frame's delay.
  Task<std::optional<Slot>> build_extra_frame(Slicer& slicer, IncidentTimeUs time_us,
                                              const Slot& slot, std::size_t capacity_bytes,
                                              Body& body);
  Task<> handle_sent_frame(Slicer& slicer, const Slot& slot, const Body& body);
  [[nodiscard]] const ReportWindow& get_window() const { return state_.window; }
  /// True if reports are so late that each radio finds other subjects silent.
  [[nodiscard]] bool has_backlog() const;
  /// True if the `TrackFetcher` is to fetch the live tracks; see `MergeDetector`.
  [[nodiscard]] bool is_catching_up() const { return state_.merges.get_supply() == Supply::near; }
  [[nodiscard]] float get_price() const { return state_.load.get_price(); }
  [[nodiscard]] int get_neighbor_count() const { return state_.sites.get_neighbor_count(); }
  [[nodiscard]] float get_contender_count() const {
    return state_.contention.get_contender_count();
  }
  [[nodiscard]] float get_reception_share() const {
    return state_.contention.get_reception_share();
  }
  [[nodiscard]] bool is_relay() const { return access_.is_active(); }
  /// See `Node::prefetch_state`.
  void prefetch_state(std::span<const RadioId> senders) const {
    prefetch_values(std::span(&state_, 1));
    for (const RadioId sender : senders) {
      state_.table.prefetch(sender);
      state_.sites.prefetch_neighbor(sender);
    }
    if (!senders.empty()) {
      state_.window.prefetch_recent_reports();
    }
  }

 private:
  /// Continues from `start_index` as after a boot; see `MergeDetector`.
  void restart_reports(ReportIndex start_index);
  /// Adapts the rules to the number of radios that report.
  void update_active_count();
  /// Advances the window to `time_us`, and at least to the end of `period`.
  void advance_time(IncidentTimeUs time_us, Period period = 0);
  /// Returns the digest of a frame in `period`, or null if it is malformed. Overwrites `digest_`.
  Task<const Digest*> decode_digest(Slicer& slicer, Period period, RadioId sender,
                                    std::span<const std::uint8_t> bytes,
                                    std::optional<Codeword>& own_codeword);
  /// Returns `DemandScanner::scan_demand`, with the newest notices.
  Task<float> get_urgency(Slicer& slicer, TimeCs time_cs);
  [[nodiscard]] ReportIndex get_report_index(const Slot& slot, RadioId owner) const {
    return ReportIndex{slot.round} * state_.context.radio_count + owner;
  }

  GossipState state_;
  /// The one digest that is being decoded or built.
  Digest digest_;
  DemandScanner scanner_;
  DigestBuilder builder_;
  FrameReceiver receiver_;
  MediumAccess access_;
  /// The last own report that was sent, and the last one that a received frame closely followed.
  ReportIndex sent_index_ = -1;
  ReportIndex audible_index_ = -1;
  /// The last own report, while it has had neither a frame nor a site to be in demand at.
  ReportIndex unsent_index_ = -1;
  TimeCs sent_cs_ = long_ago_cs;
  /// The received bitmaps that have covered `sent_index_`.
  int feedback_count_ = 0;
};

}  // namespace ridgeline::core::gossip
