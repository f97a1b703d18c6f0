#include "protocol/dissemination/flag_exchange.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

/// The interval between announcements doubles from the first value to the second.
constexpr LocalTimeUs min_announcement_interval_us = 3 * microseconds_per_second;
constexpr LocalTimeUs max_announcement_interval_us = 12 * microseconds_per_second;
/// Slots deliver most notices, and a flag frame may collide with one, so a radio with slots
/// announces this many times more rarely.
constexpr int slotted_interval_factor = 3;

/// An older clear replaces a provisional raise that is sent before its sync has ended. So its first
/// announcement waits this long, and a slower sync is polled at this interval for a second one.
constexpr LocalTimeUs sync_wait_us = 100'000;

constexpr LocalTimeUs echo_window_us = 1'500'000;
constexpr std::size_t max_echo_count = 8;

/// Flag frames collide with slotted ones, so all that a radio hears or sends share a leaky bucket
/// that drains one frame in this many frame lengths. Its level is the *load*, in frames.
constexpr int drain_frame_count = 30;
constexpr int max_load = 20;
/// Above these loads, repeated announcements are skipped, and echoes too.
constexpr int max_repeat_load = 6;
constexpr int max_echo_load = 12;
/// The own notice is announced at any load after this many skipped announcements.
constexpr int max_skipped_count = 8;

/// A frame waits for an idle channel this many times, and is then sent regardless.
constexpr int max_deferral_count = 12;

}  // namespace

FlagExchange::FlagExchange(const Context& context, FrameLink& link, SubjectTable& table,
                           OwnEmergency& own)
    : context_(context),
      link_(link),
      table_(table),
      own_(own),
      codec_(context.provisioning),
      reconciler_(context, link, table, own, codec_) {
  echoes_.reserve(max_echo_count);
}

void FlagExchange::announce_request(LocalTimeUs now_us) {
  // A request can leave the notice as it was, and still needs its own echo.
  announced_notice_ = {};
  track_own_notice();
  announcement_us_ = now_us + (own_.is_mark_pending() ? sync_wait_us : 0);
  sync_poll_us_ = no_timeout;
  skipped_count_ = max_skipped_count;
  update_next_timeout();
}

void FlagExchange::update_timers(LocalTimeUs now_us, bool is_relay) {
  reconciler_.update_timers(now_us, is_relay);
  update_announcement(now_us);
}

void FlagExchange::update_announcement(LocalTimeUs now_us) {
  if (track_own_notice()) {
    const LocalTimeUs delay_us = link_.has_slots(now_us) ? draw_announcement_delay_us(now_us)
                                                         : context_.draw_delay_us(min_delay_us);
    announcement_us_ = std::min(announcement_us_, now_us + delay_us);
  } else if (announcement_us_ == no_timeout && !own_.is_notice_echoed()) {
    announcement_us_ = now_us + draw_announcement_delay_us(now_us);
  }
  update_next_timeout();
}

bool FlagExchange::track_own_notice() {
  if (std::exchange(announced_notice_, own_.get_notice()) == own_.get_notice()) {
    return false;
  }
  challenge_ = context_.draw_index(challenge_count);
  announcement_interval_us_ = min_announcement_interval_us;
  return true;
}

LocalTimeUs FlagExchange::draw_announcement_delay_us(LocalTimeUs now_us) const {
  const int factor = link_.has_slots(now_us) ? slotted_interval_factor : 1;
  return context_.draw_delay_us(factor * announcement_interval_us_);
}

LocalTimeUs FlagExchange::get_drain_time_us(int load) const {
  return load * drain_frame_count * get_airtime_us(context_.provisioning.radio, flag_frame_bytes);
}

void FlagExchange::record_load(LocalTimeUs now_us) {
  drained_us_ = std::min(std::max(drained_us_, now_us) + get_drain_time_us(1),
                         now_us + get_drain_time_us(max_load));
}

bool FlagExchange::is_load_above(LocalTimeUs now_us, int load) const {
  return drained_us_ - now_us > get_drain_time_us(load);
}

void FlagExchange::update_next_timeout() {
  next_timeout_us_ = announcement_us_;
  for (const Echo& echo : echoes_) {
    next_timeout_us_ = std::min(next_timeout_us_, echo.due_us);
  }
  next_timeout_us_ = std::min({attempt_ ? attempt_->retry_us : next_timeout_us_, sync_poll_us_,
                               reconciler_.get_next_timeout()});
}

bool FlagExchange::receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame) {
  if (const std::optional<FlagMessage> message = codec_.open_message(frame.payload)) {
    record_load(now_us);
    if (message->subject == context_.get_own_id()) {
      receive_own_message(*message);
    } else {
      receive_other_message(now_us, *message);
    }
  } else if (!reconciler_.receive_frame(now_us, frame)) {
    return false;
  }
  update_announcement(now_us);
  return true;
}

void FlagExchange::receive_own_message(const FlagMessage& message) {
  const bool is_fresh = message.kind == FlagMessageKind::echo && message.challenge == challenge_;
  // The final time comes first, so that the echo of a provisional time acknowledges nothing: an
  // older notice with a later time may exist elsewhere.
  if (is_fresh && message.verified_time_s > 0) {
    own_.handle_verified_time(message.verified_time_s);
  }
  own_.receive_notice(message.notice, is_fresh);
  if (is_fresh && own_.is_notice_echoed()) {
    announcement_us_ = no_timeout;
  }
}

void FlagExchange::receive_other_message(LocalTimeUs now_us, const FlagMessage& message) {
  NoticeState& held = table_.get_notice(message.subject);
  const Notice previous = held.notice;
  const bool has_changed = table_.merge_notice(message.subject, message.notice);
  if ((has_changed || message.kind != FlagMessageKind::announcement) &&
      previous != message.notice) {
    held.handover_count = max_handover_count;
    if (!link_.has_slots(now_us)) {
      reconciler_.forward_notice(now_us, message.subject);
    }
  }
  if (message.kind == FlagMessageKind::announcement) {
    queue_echo(now_us, message);
  } else if (message.notice == held.notice) {
    const auto is_answered = [&](const auto& echo) {
      return echo.subject == message.subject && echo.challenge == message.challenge;
    };
    std::erase_if(echoes_, is_answered);
    if (attempt_ && is_answered(attempt_->message)) {
      attempt_->is_cancelled = true;
    }
  }
}

void FlagExchange::queue_echo(LocalTimeUs now_us, const FlagMessage& announcement) {
  std::erase_if(echoes_, [&](const Echo& echo) { return echo.subject == announcement.subject; });
  if (echoes_.size() < max_echo_count) {
    const float share = context_.draw_response_share();
    echoes_.push_back({announcement.subject, announcement.challenge,
                       now_us + min_delay_us + static_cast<LocalTimeUs>(share * echo_window_us),
                       announcement.notice.get_version()});
  }
}

std::optional<FlagMessage> FlagExchange::take_announcement(LocalTimeUs now_us) {
  if (now_us < announcement_us_) {
    return std::nullopt;
  }
  track_own_notice();
  if (own_.is_notice_echoed()) {
    announcement_us_ = no_timeout;
    return std::nullopt;
  }
  announcement_us_ = now_us + draw_announcement_delay_us(now_us);
  announcement_interval_us_ = std::min(2 * announcement_interval_us_, max_announcement_interval_us);
  if (is_load_above(now_us, max_repeat_load) && skipped_count_++ < max_skipped_count) {
    return std::nullopt;
  }
  skipped_count_ = 0;
  sync_poll_us_ = own_.is_mark_pending() ? now_us + sync_wait_us : no_timeout;
  return FlagMessage{FlagMessageKind::announcement, context_.get_own_id(), announced_notice_,
                     challenge_.value_or(0)};
}

std::optional<FlagMessage> FlagExchange::take_echo(LocalTimeUs now_us,
                                                   std::optional<IncidentTimeS> now_s) {
  const auto echo = std::ranges::min_element(echoes_, {}, &Echo::due_us);
  if (echo == echoes_.end() || now_us < echo->due_us) {
    return std::nullopt;
  }
  // An older raise needs its bound. The subject then supersedes it, and the next echo has the time.
  const Notice& held = table_.get_notice(echo->subject).notice;
  const bool needs_bound = held.latest_time_s > 0 && held.get_version() != echo->announced_version;
  const FlagMessage message{FlagMessageKind::echo, echo->subject, held, echo->challenge,
                            needs_bound ? 0 : now_s.value_or(0)};
  echoes_.erase(echo);
  return is_load_above(now_us, max_echo_load) ? std::nullopt : std::optional(message);
}

void FlagExchange::handle_timeout(LocalTimeUs now_us, std::optional<IncidentTimeS> now_s) {
  if (now_us >= sync_poll_us_ && own_.is_mark_pending()) {
    sync_poll_us_ = now_us + sync_wait_us;
  } else if (now_us >= sync_poll_us_) {
    announce_request(now_us);
  }
  if (!attempt_) {
    std::optional<FlagMessage> message = take_announcement(now_us);
    message = message ? message : take_echo(now_us, now_s);
    if (message) {
      attempt_ = {*message, now_us};
      record_load(now_us);
    }
  }
  if (attempt_ && now_us >= attempt_->retry_us) {
    run_attempt(now_us, *attempt_);
  }
  reconciler_.handle_timeout(now_us);
  update_next_timeout();
}

void FlagExchange::run_attempt(LocalTimeUs now_us, Attempt& attempt) {
  const bool is_own = attempt.message.kind == FlagMessageKind::announcement;
  if (attempt.is_cancelled ||
      (is_own && attempt.message.notice.get_version() != own_.get_notice().get_version())) {
    attempt_.reset();
    return;
  }
  const std::optional<UnslottedFrame> frame = link_.send_unslotted(
      now_us, codec_.seal_message(attempt.message, context_.platform.get_random()),
      attempt.deferral_count < max_deferral_count);
  if (frame && !frame->is_conditional) {
    finish_attempt(attempt.message);
    return;
  }
  attempt.start_us = frame ? std::optional(frame->start_us) : std::nullopt;
  attempt.deferral_count = std::min(attempt.deferral_count + 1, max_deferral_count);
  attempt.retry_us = attempt.start_us.value_or(now_us) + link_.draw_deferral_us();
}

void FlagExchange::handle_transmit_result(LocalTimeUs start_us, bool is_sent) {
  reconciler_.handle_transmit_result(start_us, is_sent);
  if (attempt_ && attempt_->start_us == start_us) {
    attempt_->start_us.reset();
    if (is_sent) {
      finish_attempt(attempt_->message);
    } else {
      link_.refund_unslotted(flag_frame_bytes);
    }
  }
  update_next_timeout();
}

void FlagExchange::finish_attempt(const FlagMessage& message) {
  if (message.kind == FlagMessageKind::announcement &&
      message.notice.get_version() == own_.get_notice().get_version()) {
    own_.record_transmission();
  }
  attempt_.reset();
}

}  // namespace ridgeline::core
