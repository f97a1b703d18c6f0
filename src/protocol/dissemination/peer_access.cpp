#include "protocol/dissemination/peer_access.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// The turns after the relays' go to named peers, and the last ones to all other frames. Two
/// replies often wait for the same idle slot.
constexpr int answer_turn_count = 2;
constexpr int contention_turn_count = 3;
/// A request with this much less than full power disturbs only its sender's crew.
constexpr double local_attenuation_db = 20;
/// Windows and timeouts, in slots.
constexpr int min_window = 4;
constexpr int max_window = 16;
/// Each request doubles the window, and each reply divides it by this.
constexpr int success_divisor = 4;
constexpr int reply_timeout = 8;
constexpr int correction_window = 16;

int draw_answer_turn(const Context& context) {
  return relay_turn_count + context.draw_index(answer_turn_count);
}

int draw_contention_turn(const Context& context) {
  return relay_turn_count + answer_turn_count + context.draw_index(contention_turn_count);
}

/// Carrier sense cannot keep a strong frame from colliding with distant relays' frames.
bool needs_reserved_slot(const RadioParameters& radio, const PeerHeader& header) {
  return !header.is_reply && !header.range &&
         radio.tx_power_dbm[0] - radio.tx_power_dbm[header.power_index] < local_attenuation_db;
}

}  // namespace

void PeerAccess::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  requester_.start_cycle(cycle);
  responder_.start_cycle(cycle);
  reply_slot_ = responder_.is_frame_due() ? access_.find_turn(cycle, 0, draw_answer_turn(context_))
                                          : std::nullopt;
  const int window_count = requester_.is_frame_due()
                               ? std::min(get_window(), access_.get_slot_count())
                               : access_.get_slot_count();
  request_slot_ =
      access_.find_turn(cycle, context_.draw_index(window_count), draw_contention_turn(context_));
  update_timeout();
}

int PeerAccess::get_window() const { return std::clamp(window_, min_window, max_window); }

void PeerAccess::cancel_frames() {
  request_slot_ = reply_slot_ = std::nullopt;
  update_timeout();
}

void PeerAccess::update_timeout() {
  timeout_us_ = no_timeout;
  for (const std::optional<Slot>& slot : {request_slot_, reply_slot_}) {
    timeout_us_ = slot ? std::min(timeout_us_, link_.get_submit_time_us(*slot)) : timeout_us_;
  }
}

std::optional<Slot> PeerAccess::draw_slot(LocalTimeUs now_us, int skipped_count, int window_count,
                                          bool is_answer) const {
  const int turn = is_answer ? draw_answer_turn(context_) : draw_contention_turn(context_);
  const Slot first = context_.schedule.get_relay_slot(cycle_, 0, 1, turn);
  const int index = access_.count_slots(now_us + min_delay_us - link_.get_submit_time_us(first));
  return access_.find_turn(cycle_, index + skipped_count + context_.draw_index(window_count), turn);
}

void PeerAccess::plan_reply(LocalTimeUs now_us, int skipped_count) {
  reply_slot_ = responder_.is_correction()
                    ? draw_slot(now_us, skipped_count, correction_window, false)
                    : draw_slot(now_us, 0, 1, true);
}

void PeerAccess::record_received(LocalTimeUs now_us, RadioId sender, const PeerHeader& header) {
  const bool is_named = header.peer == context_.get_own_id();
  if (!header.is_reply) {
    responder_.record_request(sender, header, digest_);
    if (responder_.is_frame_due() && (is_named || !reply_slot_)) {
      plan_reply(now_us, reply_timeout);
    }
    if (header.range) {
      requester_.record_query(sender, *header.range, digest_);
    }
  } else {
    requester_.record_reply(sender, header);
  }
  if (header.is_reply && is_named) {
    window_ /= success_divisor;
    request_slot_ = draw_slot(now_us, 0, get_window() / min_window, false);
  }
  // Without GNSS, received frames move the planned slots on the local clock.
  const LocalTimeUs earliest_us = std::min(timeout_us_, now_us + min_delay_us);
  update_timeout();
  timeout_us_ = std::max(timeout_us_, earliest_us);
}

void PeerAccess::handle_timeout(LocalTimeUs now_us) {
  const bool is_reply =
      reply_slot_ && (!request_slot_ || reply_slot_->start_us <= request_slot_->start_us);
  const std::optional<Slot> slot = std::exchange(is_reply ? reply_slot_ : request_slot_, {});
  update_timeout();
  if (!slot || !(is_reply ? responder_.is_frame_due() : requester_.is_frame_due())) {
    return;
  }
  const bool allows_low_charge =
      is_reply ? responder_.is_answering_query() : requester_.is_query_due();
  const std::optional<std::size_t> capacity =
      link_.has_slots(now_us)
          ? link_.get_capacity(now_us, *slot, !is_reply && requester_.is_own_anchor_due(),
                               allows_low_charge)
          : std::nullopt;
  if (!capacity || link_.is_channel_busy()) {
    defer_frame(now_us, is_reply);
    return;
  }
  Body body;
  const std::optional<PeerHeader> header = is_reply
                                               ? responder_.build_frame(*capacity, digest_, body)
                                               : requester_.build_frame(*capacity, digest_, body);
  if (header && needs_reserved_slot(context_.provisioning.radio, *header) &&
      !access_.has_spare_time(*slot)) {
    request_slot_ = access_.draw_reserved_slot(cycle_, slot->turn);
    update_timeout();
  } else if (header) {
    sent_header_ = *header;
    for (const NoticeEntry& entry : digest_.notices) {
      notices_.record_sent(entry);
    }
    if (link_.send_if_idle(now_us, *slot, body, header->power_index)) {
      handle_result(now_us, true);
    }
  } else if (is_reply) {
    responder_.cancel_reply();
  } else {
    defer_frame(now_us, false);
  }
}

void PeerAccess::defer_frame(LocalTimeUs now_us, bool is_reply) {
  if (is_reply) {
    plan_reply(now_us, 0);
  } else {
    request_slot_ = draw_slot(now_us, 0, get_window(), false);
  }
  update_timeout();
}

void PeerAccess::handle_result(LocalTimeUs now_us, bool is_sent) {
  if (!is_sent) {
    defer_frame(now_us, sent_header_.is_reply);
  } else if (sent_header_.is_reply) {
    responder_.cancel_reply();
  } else {
    requester_.record_sent(sent_header_);
    window_ = 2 * get_window();
    request_slot_ = draw_slot(now_us, reply_timeout, get_window(), false);
    update_timeout();
  }
}

}  // namespace ridgeline::core
