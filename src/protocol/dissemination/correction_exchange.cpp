#include "protocol/dissemination/correction_exchange.hpp"

#include <array>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t nonce_bytes = 8;
constexpr std::size_t body_bytes = 8;
constexpr std::size_t frame_bytes = nonce_bytes + body_bytes + tag_bytes;
/// A radio hears about five frames between its first fix and the end of its catch-up.
constexpr int min_interval_ms = 12'000;
constexpr int interval_range_ms = 8000;
constexpr std::int64_t retry_delay_us = 300'000;

/// No radio has this sender number, so no slotted frame has the nonce.
FrameContext make_frame_context(std::uint64_t nonce) {
  return {UINT16_MAX, static_cast<IncidentTimeUs>(nonce >> 32U), nonce & UINT32_MAX};
}

}  // namespace

void CorrectionExchange::restart_timer(LocalTimeUs now_us) {
  send_us_ = now_us + (min_interval_ms + context_.draw_index(interval_range_ms)) * 1000LL;
}

void CorrectionExchange::update_timer(LocalTimeUs now_us) {
  if (send_us_ == no_timeout && clock_.get_shared_step().size_us > 0) {
    restart_timer(now_us);
  }
}

void CorrectionExchange::handle_timeout(LocalTimeUs now_us) {
  if (const LocalTimeUs wait_us = link_.draw_unslotted_wait_us(now_us, true); wait_us > 0) {
    send_us_ = now_us + wait_us;
    return;
  }
  const BackwardStep step = clock_.get_shared_step();
  std::array<std::uint8_t, body_bytes> body{};
  store_little_endian(step.time_s, std::span(body).first(4));
  store_little_endian(round_up_to_seconds(step.size_us), std::span(body).last(4));
  std::array<std::uint8_t, frame_bytes> payload{};
  const std::uint64_t nonce = context_.platform.get_random();
  store_little_endian(nonce, std::span(payload).first(nonce_bytes));
  link_.get_cipher().seal(make_frame_context(nonce), body, std::span(payload).subspan(nonce_bytes));
  if (link_.send_unslotted(now_us, payload, true)) {
    restart_timer(now_us);
  } else {
    send_us_ = now_us + retry_delay_us;
  }
}

std::optional<BackwardStep> CorrectionExchange::receive_frame(
    LocalTimeUs now_us, std::span<const std::uint8_t> payload) {
  std::array<std::uint8_t, body_bytes> body{};
  if (payload.size() != frame_bytes ||
      !link_.get_cipher().open(make_frame_context(load_little_endian(payload.first(nonce_bytes))),
                               payload.subspan(nonce_bytes), body)) {
    return std::nullopt;
  }
  const std::uint64_t time_s = load_little_endian(std::span(body).first(4));
  const std::uint64_t size_s = load_little_endian(std::span(body).last(4));
  if (std::max(time_s, size_s) >
      static_cast<std::uint64_t>(context_.provisioning.incident_duration_s)) {
    return std::nullopt;
  }
  const BackwardStep step{static_cast<IncidentTimeS>(time_s),
                          static_cast<std::int64_t>(size_s) * microseconds_per_second};
  const BackwardStep own_step = clock_.get_shared_step();
  if (send_us_ != no_timeout && step.time_s >= own_step.time_s &&
      step.size_us >= own_step.size_us) {
    restart_timer(now_us);
  }
  return step;
}

}  // namespace ridgeline::core
