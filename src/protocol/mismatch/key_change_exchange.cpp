#include "protocol/mismatch/key_change_exchange.hpp"

#include <algorithm>

#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/marked_frame.hpp"

namespace ridgeline::core {
namespace {

constexpr LocalTimeUs first_interval_us = 10 * microseconds_per_second;
constexpr LocalTimeUs interval_us = 45 * microseconds_per_second;
/// A warning ends if no frame repeats it for this long, since a change can be cancelled. After the
/// change's time it lasts longer, because the radio is then cut off.
constexpr LocalTimeUs warning_timeout_us = 900 * microseconds_per_second;
constexpr LocalTimeUs cut_off_warning_timeout_us = 7200 * microseconds_per_second;
constexpr std::uint8_t check_value_domain = 0x85;
constexpr std::size_t time_bytes = 3;
constexpr std::size_t check_value_bytes = 4;
static_assert(max_incident_duration_s < 1 << (8 * time_bytes));

std::uint64_t derive_check_value(const IncidentKey& key) {
  const IncidentKey derived = derive_key(key, check_value_domain, 0);
  return load_little_endian(std::span(derived).first(check_value_bytes));
}

}  // namespace

void KeyChangeExchange::restart(LocalTimeUs now_us) {
  missing_time_s_.reset();
  send_us_ = radio_.link.get_keys().get_newest_index() > 0
                 ? now_us + radio_.context.draw_delay_us(first_interval_us)
                 : no_timeout;
}

void KeyChangeExchange::postpone_frame(LocalTimeUs now_us) {
  send_us_ = std::max(send_us_, now_us + radio_.context.draw_delay_us(interval_us));
}

bool KeyChangeExchange::receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload) {
  if (payload.size() != MarkedFrame::framing_bytes + time_bytes + check_value_bytes) {
    return false;
  }
  const KeyRing& keys = radio_.link.get_keys();
  const auto changes = radio_.context.provisioning.key_schedule.get_changes();
  for (std::size_t index = 0; index <= changes.size(); ++index) {
    const auto frame = radio_.link.open_marked(index, FrameMarker::key_change, payload);
    if (!frame) {
      continue;
    }
    const auto time_s = static_cast<IncidentTimeS>(frame->get_integer(0, time_bytes));
    if (index < changes.size() && time_s == changes[index].time_s &&
        frame->get_integer(time_bytes, check_value_bytes) ==
            derive_check_value(changes[index].key)) {
      postpone_frame(now_us);
    } else if (index >= keys.get_current_index()) {
      // Under an expired key, the frame may be forged.
      missing_time_s_ = time_s;
      heard_us_ = now_us;
      heard_key_index_ = index;
    }
    return true;
  }
  return false;
}

void KeyChangeExchange::handle_timeout(LocalTimeUs now_us) {
  FrameLink& link = radio_.link;
  if (!link.has_slots(now_us)) {
    send_us_ = now_us + radio_.context.draw_delay_us(first_interval_us);
    return;
  }
  if (const LocalTimeUs wait_us = link.draw_unslotted_wait_us(now_us); wait_us > 0) {
    send_us_ = now_us + wait_us;
    return;
  }
  // More than half of the frames are for the newest change, which the most radios lack.
  const auto changes = radio_.context.provisioning.key_schedule.get_changes();
  const auto index = std::min<std::size_t>(
      radio_.context.draw_index(2 * static_cast<int>(changes.size())), changes.size() - 1);
  MarkedFrame frame{FrameMarker::key_change, radio_.context.platform.get_random()};
  frame.append_integer(changes[index].time_s, time_bytes);
  frame.append_integer(derive_check_value(changes[index].key), check_value_bytes);
  MarkedFrame::Buffer buffer;
  if (link.send_unslotted(now_us, link.seal_marked(index, frame, buffer), true)) {
    postpone_frame(now_us);
  } else {
    send_us_ = now_us + link.draw_deferral_us();
  }
}

void KeyChangeExchange::update_status(LocalTimeUs now_us, NodeStatus& status) const {
  if (!missing_time_s_ || heard_key_index_ < radio_.link.get_keys().get_current_index()) {
    return;
  }
  const auto has_taken_effect = [&](LocalTimeUs time_us) {
    return radio_.clock.has_time() &&
           radio_.clock.get_time_us(time_us) >= *missing_time_s_ * microseconds_per_second;
  };
  if (now_us - heard_us_ >=
      (has_taken_effect(heard_us_) ? cut_off_warning_timeout_us : warning_timeout_us)) {
    return;
  }
  status.missing_key_time_s = missing_time_s_;
  if (has_taken_effect(now_us)) {
    status.emergency_delivery = std::min(status.emergency_delivery, EmergencyDelivery::sent);
  }
}

}  // namespace ridgeline::core
