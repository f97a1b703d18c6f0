#include "protocol/dissemination/time_exchange.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace ridgeline::core {
namespace {

/// A drift of 20 ppm adds under 1 ms between two readings, which the slots tolerate.
constexpr std::int64_t refresh_interval_us = 30 * microseconds_per_second;
/// The wait for a reply. It doubles after every third request without one, up to eight times this.
constexpr std::int64_t retry_interval_us = 4 * microseconds_per_second;
constexpr int max_unanswered_count = 9;
/// Bounds the rate of requests in a neighborhood, and that of one radio's replies to recordings.
constexpr std::int64_t min_spacing_us = 500'000;
/// A reply follows after a random delay, unless another radio's comes first.
constexpr int reply_window_us = 600'000;
constexpr std::int64_t max_reply_delay_us = 10 * microseconds_per_second;
/// A reading is refused if its two bounds differ by more, beyond the clocks' drift.
constexpr std::int64_t max_path_delay_us = 2000;

/// A reply has the time of its own start, the time since the request's start, and the error bound.
constexpr std::size_t time_bytes = 6;
constexpr std::size_t duration_bytes = 3;

}  // namespace

void TimeExchange::postpone_request(LocalTimeUs now_us) {
  // Without a time, a radio would hear no other radio's flag until its newest key takes effect.
  const bool needs_time =
      context_.provisioning.uses_mesh_time || link_.get_keys().is_key_uncertain();
  request_us_ = needs_time
                    ? now_us + refresh_interval_us + context_.draw_index(microseconds_per_second)
                    : no_timeout;
  own_request_.reset();
  update_us_ = no_timeout;
  unanswered_count_ = 0;
}

bool TimeExchange::can_reply(LocalTimeUs now_us) const {
  // A time from the mesh is not passed on, so errors never add up or circulate.
  return clock_.get_source(now_us) == TimeSource::gnss && clock_.is_verified() &&
         clock_.has_update_since(now_us - (max_sample_lag_s + 1) * microseconds_per_second) &&
         !clock_.is_contradicted() && !clock_.is_abandoned(now_us);
}

bool TimeExchange::receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame,
                                 LocalTimeUs min_delay_us) {
  // A radio without a time uses its newest key, which may not be in effect yet.
  const KeyRing& keys = link_.get_keys();
  std::optional<MarkedFrame> reply;
  for (auto index = keys.get_current_index(); index <= keys.get_newest_index() && !reply; ++index) {
    if (const auto request = link_.open_marked(index, FrameMarker::time_request, frame.payload)) {
      receive_request(now_us, {request->nonce, frame.start_us, index}, min_delay_us);
      return true;
    }
    reply = link_.open_marked(index, FrameMarker::time_reply, frame.payload);
  }
  if (reply && reply->body_bytes == time_bytes + 2 * duration_bytes) {
    receive_reply(now_us, frame.start_us, *reply, min_delay_us);
  }
  return reply.has_value();
}

void TimeExchange::receive_request(LocalTimeUs now_us, const Request& request,
                                   LocalTimeUs min_delay_us) {
  if (request_us_ < now_us + min_spacing_us) {
    request_us_ = now_us + context_.draw_delay_us(min_spacing_us);
  }
  if (reply_us_ == no_timeout && now_us >= next_reply_us_ && can_reply(now_us)) {
    heard_request_ = request;
    reply_us_ = now_us + min_delay_us + context_.draw_index(reply_window_us);
  }
}

void TimeExchange::receive_reply(LocalTimeUs now_us, LocalTimeUs start_us, const MarkedFrame& reply,
                                 LocalTimeUs min_delay_us) {
  if (reply.nonce == heard_request_.nonce) {
    reply_us_ = no_timeout;
  }
  if (!own_request_ || reply.nonce != own_request_->nonce) {
    return;
  }
  const auto sent_time_us = static_cast<IncidentTimeUs>(reply.get_integer(0, time_bytes));
  const auto delay_us = static_cast<std::int64_t>(reply.get_integer(time_bytes, duration_bytes));
  const auto error_us =
      static_cast<std::int64_t>(reply.get_integer(time_bytes + duration_bytes, duration_bytes));
  const GnssLimits& limits = context_.provisioning.gnss;
  const std::int64_t round_trip_us = start_us - own_request_->start_us;
  const std::int64_t drift_us =
      std::llround(static_cast<double>(std::abs(round_trip_us)) * 2 * limits.drift_ppm / 1e6) + 2;
  const std::int64_t path_delay_us = round_trip_us - delay_us;
  if (std::abs(path_delay_us) > max_path_delay_us + drift_us) {
    return;
  }
  // The reply began here between `sent_time_us` and one `path_delay_us` later.
  const IncidentTimeUs time_us = sent_time_us + path_delay_us / 2;
  time_ = {{.unix_time_s =
                context_.provisioning.incident_start_unix_s + time_us / microseconds_per_second,
            .local_time_us = start_us - time_us % microseconds_per_second,
            .position = {},
            .velocity = {}},
           std::max<std::int64_t>(0, error_us + std::abs(path_delay_us) / 2 + drift_us -
                                         static_cast<std::int64_t>(limits.time_error_us))};
  own_request_.reset();
  unanswered_count_ = 0;
  update_us_ = now_us + min_delay_us;
  request_us_ = now_us + retry_interval_us;
}

std::optional<LocalTimeUs> TimeExchange::send_frame(LocalTimeUs now_us, const MarkedFrame& frame,
                                                    std::size_t key_index, LocalTimeUs& retry_us) {
  if (const LocalTimeUs wait_us = link_.draw_unslotted_wait_us(now_us); wait_us > 0) {
    retry_us = now_us + wait_us;
    return std::nullopt;
  }
  MarkedFrame::Buffer buffer;
  if (const std::optional<UnslottedFrame> sent =
          link_.send_unslotted(now_us, link_.seal_marked(key_index, frame, buffer), true)) {
    return sent->start_us;
  }
  retry_us = now_us + link_.draw_deferral_us();
  return std::nullopt;
}

void TimeExchange::send_request(LocalTimeUs now_us) {
  const MarkedFrame request{FrameMarker::time_request, context_.platform.get_random()};
  if (const std::optional<LocalTimeUs> start_us =
          send_frame(now_us, request, link_.get_keys().get_current_index(), request_us_)) {
    own_request_ = {request.nonce, *start_us};
    request_us_ = now_us + context_.draw_delay_us(retry_interval_us << (unanswered_count_ / 3));
    unanswered_count_ = std::min(unanswered_count_ + 1, max_unanswered_count);
  }
}

void TimeExchange::send_reply(LocalTimeUs now_us) {
  reply_us_ = no_timeout;
  const LocalTimeUs start_us = link_.get_unslotted_start_us(now_us);
  const std::int64_t delay_us = start_us - heard_request_.start_us;
  const KeyRing& keys = link_.get_keys();
  if (!can_reply(now_us) || delay_us > max_reply_delay_us ||
      heard_request_.key_index < keys.get_current_index() ||
      heard_request_.key_index > keys.get_newest_index()) {
    return;
  }
  MarkedFrame reply{FrameMarker::time_reply, heard_request_.nonce};
  reply.append_integer(clock_.get_time_us(start_us), time_bytes);
  reply.append_integer(delay_us, duration_bytes);
  reply.append_integer(clock_.get_age_margin_us(start_us), duration_bytes);
  if (send_frame(now_us, reply, heard_request_.key_index, reply_us_)) {
    next_reply_us_ = now_us + min_spacing_us;
  }
}

std::optional<MeshTime> TimeExchange::handle_timeout(LocalTimeUs now_us) {
  if (now_us >= reply_us_) {
    send_reply(now_us);
  }
  if (now_us >= request_us_) {
    send_request(now_us);
  }
  if (now_us < update_us_) {
    return std::nullopt;
  }
  update_us_ = no_timeout;
  return time_;
}

}  // namespace ridgeline::core
