#pragma once

#include <optional>

#include "protocol/dissemination/disseminator.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/reconciliation/reconciler.hpp"
#include "protocol/tracking/sample_history.hpp"

namespace ridgeline::core {

/// Runs the `Disseminator` in the slots. It has the duties that no dissemination may skip: a report
/// in each round, only beacons under an unverified clock, and the sealing and budget of each frame.
class SlotSender {
 public:
  SlotSender(RadioState& radio, const SampleHistory& history, Reconciler& reconciler);

  /// The clock has been set for the first time, or has stepped.
  Task<> handle_clock_step(Slicer& slicer, LocalTimeUs now_us);
  /// Follows each accepted GNSS time, which may have moved the slots on the local clock.
  void update_report_time(LocalTimeUs now_us);
  Task<> receive_frame(Slicer& slicer, LocalTimeUs now_us, const OpenedFrame& frame,
                       float rssi_dbm);
  Task<> run_due_actions(Slicer& slicer, LocalTimeUs now_us);
  Task<> handle_transmit_result(Slicer& slicer, LocalTimeUs start_us, bool is_sent);
  /// Call once a second while the clock has a time.
  Task<> handle_tick(Slicer& slicer, LocalTimeUs now_us);

  [[nodiscard]] LocalTimeUs get_next_timeout() const {
    return std::min({report_us_, extra_us_, decoding_us_});
  }
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const {
    return std::max(now_us, std::min(report_us_, extra_us_));
  }
  [[nodiscard]] bool is_number_duplicated(RadioId subject) const {
    return disseminator_.get_window().has_lasting_conflict(subject);
  }
  [[nodiscard]] bool is_relay() const { return disseminator_.is_relay(); }
  void prefetch_state(std::span<const RadioId> senders) const {
    disseminator_.prefetch_state(senders);
  }

 private:
  [[nodiscard]] IncidentTimeUs get_time_us(LocalTimeUs now_us) const {
    return radio_.clock.get_slot_time_us(now_us);
  }
  /// Selects the first own report from `index` on whose slot is not over.
  void plan_report(LocalTimeUs now_us, ReportIndex index);
  Task<> send_report(Slicer& slicer, LocalTimeUs now_us);
  /// Applies and logs the report `report_index_`. Returns `nullopt` without a usable sample.
  std::optional<Codeword> make_report();
  /// Returns the largest body for other radios' sake, or 0 while the budget allows only small ones.
  std::size_t get_digest_capacity(LocalTimeUs now_us, const Slot& slot);

  /// Selects a slot to contend for if an extra frame may become due, or else the next check.
  Task<> plan_extra_frame(Slicer& slicer, LocalTimeUs now_us);
  Task<> build_extra_frame(Slicer& slicer, LocalTimeUs now_us);
  Task<> send_extra_frame(Slicer& slicer, LocalTimeUs now_us);

  RadioState& radio_;
  const Context& context_;
  const SlotLayout& layout_;
  const SampleHistory& history_;
  gossip::Disseminator disseminator_;
  Reconciler& reconciler_;

  ReportIndex report_index_ = 0;
  LocalTimeUs report_us_ = no_timeout;
  /// At `extra_us_`, the radio submits the body, builds one for the slot, or plans a slot.
  std::optional<Slot> extra_slot_;
  std::optional<Body> extra_body_;
  LocalTimeUs extra_us_ = no_timeout;
  /// The last period with an own frame. A second one there would repeat its nonce.
  Period used_period_ = -1;
  /// When a frame last arrived in its owner's slot.
  LocalTimeUs owner_frame_us_ = 0;
  LocalTimeUs decoding_us_ = no_timeout;
};

}  // namespace ridgeline::core
