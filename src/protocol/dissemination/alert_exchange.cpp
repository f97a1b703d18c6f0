#include "protocol/dissemination/alert_exchange.hpp"

#include <algorithm>

#include "protocol/wire/marked_frame.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t alert_bytes = 6;
constexpr std::uint8_t interval_count = 3;
constexpr std::int64_t interval_us = 600'000;
/// A radio omits an alert after hearing this many copies in one interval.
constexpr std::uint8_t max_copy_count = 3;
/// News is forwarded after a random delay, in which neighbors can hear each other's copies.
constexpr int forwarding_window_us = 400'000;
/// Collisions hide those copies if many radios break the limits at once. So after a burst, each
/// frame postpones its sender's next one by this many airtimes per radio that may contend.
constexpr std::int64_t burst_airtime_us = 100'000;
constexpr int airtime_spacing = 6;
constexpr RadioId max_contender_count = 100;

std::uint64_t pack_alert(const LimitAlert& alert) {
  return alert.subject | std::uint64_t{alert.motion} << 16U |
         std::uint64_t{alert.gnss_level} << 20U | static_cast<std::uint64_t>(alert.time_s) << 24U;
}

LimitAlert unpack_alert(std::uint64_t bits) {
  return {static_cast<IncidentTimeS>(bits >> 24U), static_cast<RadioId>(bits),
          static_cast<MotionClass>(bits >> 16U & 0xfU),
          static_cast<std::uint8_t>(bits >> 20U & 0xfU)};
}

}  // namespace

bool AlertExchange::is_expired(LocalTimeUs now_us, const LimitAlert& alert) const {
  return clock_.get_time_us(now_us) / 1000 - alert.time_s * 1000LL >= stale_age_ms;
}

bool AlertExchange::merge_alert(LocalTimeUs now_us, const LimitAlert& alert) {
  // An expired alert still widens a stale entry, so it stays until its space is needed.
  const bool is_full = alerts_.size() == capacity;
  std::erase_if(alerts_, [&](const HeldAlert& held) {
    return is_superseded(held.alert) || (is_full && is_expired(now_us, held.alert));
  });
  if (is_superseded(alert) || is_expired(now_us, alert)) {
    return false;
  }
  for (HeldAlert& held : alerts_) {
    if (held.alert.subject != alert.subject) {
      continue;
    }
    const LimitAlert joined = join_alerts(held.alert, alert);
    if (joined == held.alert) {
      held.copy_count += joined == alert && held.copy_count < max_copy_count ? 1 : 0;
      return false;
    }
    held = {joined, interval_count, 1};
    return true;
  }
  if (alerts_.size() == capacity) {
    return false;
  }
  alerts_.push_back({alert, interval_count, 1});
  return true;
}

void AlertExchange::check_sample(LocalTimeUs now_us, const Track& own_track,
                                 const SampleFilter& filter, IncidentTimeS time_s) {
  LimitAlert pending{.subject = context_.get_own_id()};
  for (const HeldAlert& held : alerts_) {
    if (held.alert.subject == pending.subject &&
        held.alert.time_s > own_track.confirmed_time_s - own_track.sample_lag_s) {
      pending = held.alert;
    }
  }
  const std::optional<LimitAlert> alert =
      find_limit_alert(context_.model, own_track, pending, filter, time_s);
  if (alert && merge_alert(now_us, *alert)) {
    // The passengers of one vehicle measure its speed in the same second.
    send_us_ = std::min(send_us_, now_us + link_.draw_deferral_us());
  }
}

bool AlertExchange::receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload,
                                  LocalTimeUs min_delay_us) {
  const std::optional<MarkedFrame> frame =
      open_marked_frame(link_.get_cipher(), FrameMarker::limit_alert, payload);
  if (!frame || !clock_.has_time()) {
    return frame.has_value();
  }
  for (std::size_t offset = 0; offset + alert_bytes <= frame->body_bytes; offset += alert_bytes) {
    const LimitAlert alert = unpack_alert(frame->get_integer(offset, alert_bytes));
    if (alert.subject < context_.provisioning.radio_count && alert.motion <= max_motion &&
        alert.time_s <= round_up_to_seconds(clock_.get_time_us(now_us)) &&
        merge_alert(now_us, alert)) {
      send_us_ =
          std::min(send_us_, now_us + min_delay_us + context_.draw_index(forwarding_window_us));
    }
  }
  return true;
}

LocalTimeUs AlertExchange::get_repayment_us(std::int64_t airtime_us) const {
  return airtime_us * airtime_spacing *
         std::min<RadioId>(context_.provisioning.radio_count, max_contender_count);
}

void AlertExchange::handle_timeout(LocalTimeUs now_us) {
  if (const LocalTimeUs earliest_us = repaid_us_ - get_repayment_us(burst_airtime_us);
      now_us < earliest_us) {
    send_us_ = earliest_us + context_.draw_index(forwarding_window_us);
    return;
  }
  if (const LocalTimeUs wait_us = link_.draw_unslotted_wait_us(now_us); wait_us > 0) {
    send_us_ = now_us + wait_us;
    return;
  }
  const std::size_t max_body_bytes =
      std::min<std::size_t>(MarkedFrame::max_body_bytes,
                            std::max<std::size_t>(context_.provisioning.radio.max_payload_bytes,
                                                  MarkedFrame::framing_bytes + alert_bytes) -
                                MarkedFrame::framing_bytes);
  MarkedFrame frame{.marker = FrameMarker::limit_alert};
  auto end = alerts_.begin();
  for (; end != alerts_.end() && frame.body_bytes + alert_bytes <= max_body_bytes; ++end) {
    // A time that no other radio shares means nothing to them.
    if (!clock_.has_shared_time() || is_superseded(end->alert) || is_expired(now_us, end->alert)) {
      end->remaining_count = 0;
    }
    if (end->remaining_count > 0 && end->copy_count < max_copy_count) {
      frame.append_integer(pack_alert(end->alert), alert_bytes);
    }
  }
  if (frame.body_bytes > 0) {
    frame.nonce = context_.platform.get_random();
    MarkedFrame::Buffer buffer;
    const auto payload = seal_marked_frame(link_.get_cipher(), frame, buffer);
    if (!link_.send_unslotted(now_us, payload, true)) {
      send_us_ = now_us + link_.draw_deferral_us();
      return;
    }
    repaid_us_ = std::max(repaid_us_, now_us) +
                 get_repayment_us(get_airtime_us(context_.provisioning.radio, payload.size()));
  }
  std::for_each(alerts_.begin(), end, [](HeldAlert& held) {
    held.remaining_count -= held.remaining_count > 0 ? 1 : 0;
    held.copy_count = 0;
  });
  // The alerts that did not fit come first in the next frame.
  std::rotate(alerts_.begin(), end, alerts_.end());
  const bool has_more =
      std::ranges::any_of(alerts_, [](const HeldAlert& held) { return held.remaining_count > 0; });
  send_us_ = has_more ? now_us + context_.draw_delay_us(interval_us) : no_timeout;
}

void AlertExchange::widen_entries(std::span<MapEntry> entries, RadioId first_subject) const {
  for (const HeldAlert& held : alerts_) {
    const auto index = static_cast<std::size_t>(held.alert.subject - first_subject);
    if (index < entries.size() && entries[index].status != EntryStatus::unknown &&
        !is_superseded(held.alert)) {
      widen_entry(context_.model, held.alert, entries[index]);
    }
  }
}

void AlertExchange::update_view_keys(std::span<ViewKey> keys) const {
  for (const HeldAlert& held : alerts_) {
    if (!is_superseded(held.alert)) {
      keys[held.alert.subject] = hash_observer(context_.get_own_id());
    }
  }
}

}  // namespace ridgeline::core
