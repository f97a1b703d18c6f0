#include "protocol/node/slot_sender.hpp"

#include <algorithm>
#include <cassert>
#include <utility>

namespace ridgeline::core {
namespace {

/// A radio checks its demand at multiples of this time, so that a simulator needs few
/// synchronization points. A longer one would make all radios contend right after each check.
constexpr std::int64_t planning_interval_us = 250'000;
/// A radio at its budget waits for a body of this size, rather than send mostly framing.
constexpr std::size_t min_digest_budget_bytes = 80;

}  // namespace

SlotSender::SlotSender(RadioState& radio, const SampleHistory& history, Reconciler& reconciler)
    : radio_(radio),
      context_(radio.context),
      layout_(context_.layout),
      history_(history),
      disseminator_(context_, radio_.table, radio_.emergency),
      reconciler_(reconciler) {}

Task<> SlotSender::handle_clock_step(Slicer& slicer, LocalTimeUs now_us) {
  disseminator_.handle_discontinuity(get_time_us(now_us));
  radio_.link.forget_conditional_frame();
  decoding_us_ = no_timeout;
  used_period_ = -1;
  co_await plan_extra_frame(slicer, now_us);
  plan_report(now_us, 0);
  reconciler_.handle_discontinuity(now_us);
}

void SlotSender::update_report_time(LocalTimeUs now_us) {
  report_us_ =
      std::max(now_us, radio_.link.get_submit_time_us(layout_.get_report_slot(report_index_)));
}

Task<> SlotSender::handle_tick(Slicer& slicer, LocalTimeUs now_us) {
  if (reconciler_.take_has_merged_track()) {
    co_await disseminator_.refresh_tracks(slicer);
  }
  co_await disseminator_.handle_second(slicer, get_time_us(now_us),
                                       radio_.budget.get_energy().is_low());
  disseminator_.repeat_notices(reconciler_.take_lacked_ranges());
  reconciler_.set_catching_up(now_us, disseminator_.is_catching_up());
  if (disseminator_.has_backlog()) {
    reconciler_.record_backlog(now_us);
  }
  reconciler_.record_contention(disseminator_.get_contender_count());
  reconciler_.set_price(disseminator_.get_price());
  reconciler_.set_reception(disseminator_.get_neighbor_count(),
                            disseminator_.get_reception_share());
}

Task<> SlotSender::receive_frame(Slicer& slicer, LocalTimeUs now_us, const OpenedFrame& frame,
                                 float rssi_dbm) {
  const float margin_db =
      rssi_dbm - static_cast<float>(context_.provisioning.radio.sensitivity_dbm);
  owner_frame_us_ = frame.slot.kind == SlotKind::owned ? now_us : owner_frame_us_;
  std::uint32_t table_summary = 0;
  const bool is_valid = co_await disseminator_.handle_frame(slicer, get_time_us(now_us), frame,
                                                            margin_db, table_summary);
  co_await slicer.check_slice();
  if (!is_valid) {
    context_.platform.count_refusal(Refusal::malformed, 1);
  } else {
    reconciler_.receive_slot_summary(now_us, frame, rssi_dbm, table_summary);
  }
  decoding_us_ = disseminator_.has_pending_work() ? now_us : no_timeout;
}

Task<> SlotSender::run_due_actions(Slicer& slicer, LocalTimeUs now_us) {
  if (now_us >= report_us_) {
    co_await send_report(slicer, now_us);
    plan_report(now_us, report_index_ + context_.provisioning.radio_count);
  }
  if (now_us >= extra_us_ && !extra_slot_) {
    co_await slicer.check_slice();
    co_await plan_extra_frame(slicer, now_us);
  }
  if (now_us >= extra_us_ && !extra_body_) {
    co_await slicer.check_slice();
    co_await build_extra_frame(slicer, now_us);
  }
  if (now_us >= extra_us_ && extra_body_) {
    co_await send_extra_frame(slicer, now_us);
  }
  if (now_us >= decoding_us_) {
    co_await slicer.check_slice();
    disseminator_.run_slice();
    decoding_us_ = disseminator_.has_pending_work() ? now_us : no_timeout;
  }
}

void SlotSender::plan_report(LocalTimeUs now_us, ReportIndex index) {
  const ReportIndex radio_count = context_.provisioning.radio_count;
  const IncidentTimeUs time_us = get_time_us(now_us);
  const std::int64_t round =
      time_us / (context_.schedule.get_round_s() * microseconds_per_second) - 1;
  report_index_ =
      std::max(index, std::max<std::int64_t>(round, 0) * radio_count + context_.get_own_id());
  while (layout_.get_report_slot(report_index_).start_us < time_us) {
    report_index_ += radio_count;
  }
  update_report_time(now_us);
}

std::optional<Codeword> SlotSender::make_report() {
  const IncidentTimeS time_s = layout_.get_report_time_s(report_index_);
  const Observation observation = history_.find_observation(time_s);
  if (observation.lag_s > 0 && radio_.clock.has_shared_time()) {
    radio_.clock.record_use(time_s * microseconds_per_second);
  }
  const RadioId own_id = context_.get_own_id();
  const Track& track = radio_.table[own_id].track;
  if (observation.time_s != time_s || track.confirmed_time_s >= time_s) {
    return std::nullopt;
  }
  const ReportCode& code = disseminator_.get_code();
  ReportPolicy policy = disseminator_.get_report_policy(report_index_);
  policy.is_keyframe_required |= !radio_.table.has_base(own_id);
  const std::optional<Codeword> codeword = make_own_codeword(
      context_, code, track, observation, policy, radio_.emergency.is_first_raise());
  if (!codeword) {
    return std::nullopt;
  }
  if (const std::optional<Step> step = code.decode_step(*codeword, track)) {
    radio_.table.apply_step(own_id, *step);
  } else {
    radio_.table.merge_anchor(own_id, *code.decode_keyframe(*codeword, time_s));
  }
  assert(track.confirmed_time_s == time_s && "an own report applies to the own track");
  context_.platform.log_report(context_.model.get_fix(track), observation.get_sample_time_s());
  return codeword;
}

std::size_t SlotSender::get_digest_capacity(LocalTimeUs now_us, const Slot& slot) {
  const Provisioning& provisioning = context_.provisioning;
  const std::size_t min_bytes =
      std::min<std::size_t>({min_digest_budget_bytes, provisioning.radio.max_payload_bytes,
                             static_cast<std::size_t>(get_max_burst_s(provisioning.budget) *
                                                      provisioning.radio.bitrate_bps / 8 / 3)});
  const std::size_t allowed_bytes = radio_.budget.get_allowed_bytes(now_us, false);
  return allowed_bytes < std::max(min_bytes, sender_bytes + tag_bytes)
             ? 0
             : std::min(allowed_bytes - tag_bytes,
                        radio_.link.get_capacity(now_us, slot).value_or(0));
}

Task<> SlotSender::send_report(Slicer& slicer, LocalTimeUs now_us) {
  const Slot slot = layout_.get_report_slot(report_index_);
  used_period_ = layout_.get_period(slot);
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, slot);
  // A beacon may exceed a short slot by one byte.
  if (capacity >= salt_bytes - 1 && !radio_.clock.is_verified()) {
    radio_.link.send_beacon(slot);
  }
  // A report that cannot be sent still updates the radio's own entry.
  const std::optional<Codeword> codeword = make_report();
  // An earlier boot may have sent another report with this index.
  if (!codeword || radio_.clock.may_repeat_time()) {
    co_return;
  }
  disseminator_.handle_own_report(get_time_us(now_us), report_index_, *codeword);
  if (!capacity || !radio_.clock.is_verified()) {
    co_return;
  }
  Body body;
  const std::size_t digest_capacity = get_digest_capacity(now_us, slot);
  co_await slicer.check_slice();
  const std::uint32_t table_summary = reconciler_.make_slot_summary(now_us, slot);
  co_await disseminator_.build_report_frame(slicer, report_index_, *codeword, table_summary,
                                            *capacity, digest_capacity, body);
  co_await slicer.check_slice();
  if (body.size <= *capacity) {
    radio_.link.send(slot, body, 0);
    co_await slicer.check_slice();
    co_await disseminator_.handle_sent_frame(slicer, slot, body);
  }
}

Task<> SlotSender::plan_extra_frame(Slicer& slicer, LocalTimeUs now_us) {
  const IncidentTimeUs time_us = get_time_us(now_us);
  extra_body_.reset();
  // Its frames would keep the neighbors from correcting the time that it has taken from them.
  const bool has_lost_time_source =
      radio_.clock.get_source(now_us) == TimeSource::mesh &&
      now_us - owner_frame_us_ > context_.schedule.get_round_s() * microseconds_per_second;
  bool is_contending = radio_.clock.is_verified() && !has_lost_time_source;
  if (is_contending) {
    is_contending =
        co_await disseminator_.may_need_extra_frame(slicer, time_us, planning_interval_us);
  }
  if (!is_contending) {
    extra_slot_.reset();
    // The quarter keeps a clock correction from causing a second check at once.
    const std::int64_t phase_us = (time_us + planning_interval_us / 4) % planning_interval_us;
    extra_us_ = now_us + planning_interval_us + planning_interval_us / 4 - phase_us;
    co_return;
  }
  const std::int64_t lead_us =
      2 * context_.provisioning.transmit_lead_us + context_.schedule.get_turnaround_us();
  extra_slot_ = disseminator_.draw_extra_slot(time_us + lead_us);
  extra_us_ = std::max(now_us + 1, radio_.link.get_submit_time_us(*extra_slot_));
}

Task<> SlotSender::build_extra_frame(Slicer& slicer, LocalTimeUs now_us) {
  // A frame in the slot before the own one would leave that nothing to send.
  const Period period = layout_.get_period(*extra_slot_);
  const Period report_period = layout_.get_period(layout_.get_report_slot(report_index_));
  const bool is_blocked =
      period <= used_period_ || report_period == period || report_period == period + 1;
  const std::size_t capacity = is_blocked || radio_.link.is_awaiting_result(now_us)
                                   ? 0
                                   : get_digest_capacity(now_us, *extra_slot_);
  std::optional<Slot> slot;
  if (capacity > 0) {
    slot = co_await disseminator_.build_extra_frame(slicer, get_time_us(now_us), *extra_slot_,
                                                    capacity, extra_body_.emplace());
  }
  co_await slicer.check_slice();
  if (slot) {
    used_period_ = period;
    extra_slot_ = slot;
    extra_us_ = radio_.link.get_submit_time_us(*extra_slot_);
  } else {
    co_await plan_extra_frame(slicer, now_us);
  }
}

Task<> SlotSender::send_extra_frame(Slicer& slicer, LocalTimeUs now_us) {
  const Body& body = *extra_body_;
  if (radio_.link.get_capacity(now_us, *extra_slot_) >= body.size &&
      !radio_.link.is_channel_busy() && radio_.link.send_if_idle(now_us, *extra_slot_, body, 0)) {
    co_await slicer.check_slice();
    co_await disseminator_.handle_sent_frame(slicer, *extra_slot_, body);
  }
  co_await slicer.check_slice();
  co_await plan_extra_frame(slicer, now_us);
}

Task<> SlotSender::handle_transmit_result(Slicer& slicer, LocalTimeUs start_us, bool is_sent) {
  const auto frame = radio_.link.take_result(start_us, is_sent);
  if (frame && is_sent) {
    co_await disseminator_.handle_sent_frame(slicer, frame->slot, frame->body);
  }
}

}  // namespace ridgeline::core
