#include "protocol/dissemination/correction_exchange.hpp"

#include <array>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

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
  if (send_us_ == no_timeout && clock_.get_shared_error_us() > 0) {
    restart_timer(now_us);
  }
}

void CorrectionExchange::handle_timeout(LocalTimeUs now_us) {
  if (const LocalTimeUs wait_us = link_.draw_unslotted_wait_us(now_us, true); wait_us > 0) {
    send_us_ = now_us + wait_us;
    return;
  }
  std::array<std::uint8_t, body_bytes> body{};
  store_little_endian(round_up_to_seconds(clock_.get_shared_error_us()), body);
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

bool CorrectionExchange::receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload) {
  std::array<std::uint8_t, body_bytes> body{};
  if (payload.size() != frame_bytes ||
      !link_.get_cipher().open(make_frame_context(load_little_endian(payload.first(nonce_bytes))),
                               payload.subspan(nonce_bytes), body)) {
    return false;
  }
  const std::int64_t error_us =
      static_cast<std::int64_t>(load_little_endian(body)) * microseconds_per_second;
  clock_.record_neighbor_error(error_us);
  if (send_us_ != no_timeout && error_us >= clock_.get_shared_error_us()) {
    restart_timer(now_us);
  }
  return true;
}

}  // namespace ridgeline::core
