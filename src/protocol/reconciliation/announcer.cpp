#include "protocol/reconciliation/announcer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {
namespace {

/// The interval between announcements doubles from the first value to the second.
constexpr LocalTimeUs min_interval_us = 3 * microseconds_per_second;
constexpr LocalTimeUs max_interval_us = 8 * microseconds_per_second;
/// An older clear replaces a provisional raise that is sent before its sync has ended. So its first
/// announcement waits this long, and a slower sync is polled at this interval for a second one.
constexpr LocalTimeUs sync_wait_us = 100'000;
constexpr std::size_t max_echo_count = 8;

/// Flag frames collide with slotted ones, so all that a radio hears or sends share a leaky bucket
/// that drains one frame in this many frame lengths. Its level is the *load*, in frames.
constexpr int drain_frame_count = 30;
constexpr int max_load = 20;
/// Above these loads, announcements are skipped, and echoes too.
constexpr int max_announcement_load = 6;
constexpr int max_echo_load = 12;
/// The own notice is announced at any load after this many skipped announcements.
constexpr int max_skipped_count = 8;

}  // namespace

Announcer::Announcer(RadioState& radio, const Throttle& throttle, AirtimeShare& airtime)
    : radio_(radio), own_(radio.emergency), throttle_(throttle), airtime_(airtime) {
  echoes_.reserve(max_echo_count);
}

void Announcer::announce_request(LocalTimeUs now_us) {
  // A request can leave the notice as it was, and still needs its own echo.
  announced_notice_ = {};
  track_own_notice();
  announcement_us_ = now_us + (own_.is_mark_pending() ? sync_wait_us : 0);
  sync_poll_us_ = no_timeout;
  skipped_count_ = radio_.link.has_slots(now_us) ? 0 : max_skipped_count;
}

void Announcer::update_announcement(LocalTimeUs now_us) {
  if (track_own_notice() && !radio_.link.has_slots(now_us)) {
    announcement_us_ =
        std::min(announcement_us_, now_us + draw_contention_delay_us(radio_.context));
  } else if (announcement_us_ == no_timeout && !own_.is_notice_echoed()) {
    schedule_repetition(now_us);
  }
}

bool Announcer::track_own_notice() {
  if (std::exchange(announced_notice_, own_.get_notice()) == own_.get_notice()) {
    return false;
  }
  challenge_ = radio_.context.draw_index(challenge_count);
  interval_us_ = min_interval_us;
  return true;
}

void Announcer::schedule_repetition(LocalTimeUs now_us) {
  announcement_us_ = now_us + radio_.context.draw_delay_us(interval_us_);
  interval_us_ = std::min(2 * interval_us_, max_interval_us);
}

LocalTimeUs Announcer::get_drain_time_us(int load) const {
  return load * drain_frame_count *
         get_airtime_us(radio_.context.provisioning.radio, flag_frame_bytes);
}

void Announcer::record_load(LocalTimeUs now_us) {
  drained_us_ = std::min(std::max(drained_us_, now_us) + get_drain_time_us(1),
                         now_us + get_drain_time_us(max_load));
}

void Announcer::receive_own_message(const FlagMessage& message) {
  const bool is_fresh = message.kind == FlagMessageKind::echo && message.challenge == challenge_;
  // The final time comes first, so that the echo of a provisional time acknowledges nothing: an
  // older notice with a later time may exist elsewhere. But a later boot could not follow a time
  // that it took before the request's sync had ended.
  if (is_fresh && message.verified_time_s > 0 && !own_.is_mark_pending()) {
    own_.handle_verified_time(message.verified_time_s);
  }
  own_.receive_notice(message.notice, is_fresh);
}

void Announcer::cancel_echo(const FlagMessage& echo) {
  std::erase_if(echoes_, [&](const Echo& queued) {
    return queued.subject == echo.subject && queued.challenge == echo.challenge;
  });
}

void Announcer::receive_message(LocalTimeUs now_us, const FlagMessage& message) {
  record_load(now_us);
  if (message.subject == radio_.context.get_own_id()) {
    receive_own_message(message);
    return;
  }
  radio_.table.merge_notice(message.subject, message.notice);
  if (message.kind == FlagMessageKind::announcement) {
    airtime_.record_sender(message.subject, TrafficClass::announcement);
    std::erase_if(echoes_, [&](const Echo& echo) { return echo.subject == message.subject; });
    if (echoes_.size() < max_echo_count &&
        throttle_.draw_participation(0, Throttle::Need::one_copy)) {
      echoes_.push_back({message.subject, message.challenge,
                         now_us + draw_contention_delay_us(radio_.context),
                         message.notice.get_version()});
    }
  } else if (message.notice == radio_.table.get_notice(message.subject).notice) {
    cancel_echo(message);
  }
}

LocalTimeUs Announcer::get_due_us() const {
  LocalTimeUs due_us = std::min(announcement_us_, sync_poll_us_);
  for (const Echo& echo : echoes_) {
    due_us = std::min(due_us, echo.due_us);
  }
  return due_us;
}

std::optional<FlagMessage> Announcer::find_announcement(LocalTimeUs now_us) {
  if (now_us >= sync_poll_us_ && own_.is_mark_pending()) {
    sync_poll_us_ = now_us + sync_wait_us;
  } else if (now_us >= sync_poll_us_) {
    announce_request(now_us);
  }
  if (now_us < announcement_us_) {
    return std::nullopt;
  }
  track_own_notice();
  if (own_.is_notice_echoed()) {
    announcement_us_ = no_timeout;
    return std::nullopt;
  }
  if ((is_load_above(now_us, max_announcement_load) ||
       !airtime_.has_airtime(TrafficClass::announcement)) &&
      skipped_count_ < max_skipped_count) {
    ++skipped_count_;
    schedule_repetition(now_us);
    return std::nullopt;
  }
  return FlagMessage{FlagMessageKind::announcement, radio_.context.get_own_id(), announced_notice_,
                     challenge_.value_or(0)};
}

std::optional<FlagMessage> Announcer::find_message(LocalTimeUs now_us,
                                                   std::optional<IncidentTimeS> now_s) {
  if (const std::optional<FlagMessage> announcement = find_announcement(now_us)) {
    return announcement;
  }
  if (is_load_above(now_us, max_echo_load)) {
    std::erase_if(echoes_, [&](const Echo& echo) { return now_us >= echo.due_us; });
  }
  const auto echo = std::ranges::min_element(echoes_, {}, &Echo::due_us);
  if (echo == echoes_.end() || now_us < echo->due_us) {
    return std::nullopt;
  }
  // An older raise needs its bound. The subject then supersedes it, and the next echo has the time.
  const Notice& held = radio_.table.get_notice(echo->subject).notice;
  const bool needs_bound = held.latest_time_s > 0 && held.get_version() != echo->announced_version;
  return FlagMessage{FlagMessageKind::echo, echo->subject, held, echo->challenge,
                     needs_bound ? 0 : now_s.value_or(0)};
}

void Announcer::record_sent(LocalTimeUs now_us, const FlagMessage& message) {
  record_load(now_us);
  if (message.kind == FlagMessageKind::echo) {
    cancel_echo(message);
  } else if (message.notice == own_.get_notice()) {
    own_.record_transmission();
    airtime_.record_frame(TrafficClass::announcement,
                          get_airtime_us(radio_.context.provisioning.radio, flag_frame_bytes));
    skipped_count_ = 0;
    sync_poll_us_ = own_.is_mark_pending() ? now_us + sync_wait_us : no_timeout;
    schedule_repetition(now_us);
  }
}

}  // namespace ridgeline::core
