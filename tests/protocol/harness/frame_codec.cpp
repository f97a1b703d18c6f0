#include "protocol/harness/frame_codec.hpp"

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/platform/byte_order.hpp"
#include "protocol/uplink_codec.hpp"
#include "protocol/wire/digest_codec.hpp"
#include "protocol/wire/frame_link.hpp"

namespace ridgeline::harness {

FrameCodec::FrameCodec(const Provisioning& provisioning, std::span<const SettingValue> settings)
    : settings_(core::resolve_settings(provisioning, settings)),
      schedule_(provisioning, settings_),
      cipher_(provisioning.key, core::hash_configuration(provisioning, settings_)) {}

std::optional<RelayFrame> FrameCodec::open_relay_frame(const AirFrame& frame) {
  return frame.is_relayed ? std::optional(open_digest(frame)) : std::nullopt;
}

RelayFrame FrameCodec::open_digest(const AirFrame& frame) {
  const std::span payload(frame.payload);
  const auto turn = static_cast<int>(core::load_little_endian(payload.first(core::sender_bytes)) /
                                     max_radio_count);
  const std::optional<core::Slot> slot = schedule_.find_slot(frame.start_us, turn);
  Bytes body(payload.size() - core::sender_bytes - core::tag_bytes);
  core::Digest digest(schedule_.get_radio_count());
  if (!slot ||
      !cipher_.open({frame.sender, slot->start_us}, payload.subspan(core::sender_bytes), body) ||
      !core::decode_digest(schedule_, slot->cycle, body, digest)) {
    throw std::logic_error(fmt::format("radio={} sent an invalid digest at start_us={}",
                                       frame.sender, frame.start_us));
  }
  return RelayFrame{
      frame.sender, *slot, digest.header, {digest.anchors.begin(), digest.anchors.end()}};
}

std::optional<core::Uplink> FrameCodec::open_uplink(const AirFrame& frame) {
  const std::optional<core::Slot> slot =
      schedule_.find_frame_slot(frame.start_us, 0, frame.payload.size());
  Bytes body(frame.payload.size() - core::tag_bytes);
  return slot && slot->kind == core::SlotKind::uplink &&
                 cipher_.open({frame.sender, slot->start_us}, frame.payload, body)
             ? core::decode_uplink(schedule_, slot->cycle, body)
             : std::nullopt;
}

Bytes FrameCodec::seal_frame(RadioId sender, const core::Slot& slot,
                             std::span<const std::uint8_t> body) {
  const std::size_t clear_bytes = slot.kind == core::SlotKind::uplink ? 0 : core::sender_bytes;
  Bytes payload(clear_bytes + body.size() + core::tag_bytes);
  core::store_little_endian(sender + slot.turn * max_radio_count,
                            std::span(payload).first(clear_bytes));
  cipher_.seal({sender, slot.start_us}, body, std::span(payload).subspan(clear_bytes));
  return payload;
}

}  // namespace ridgeline::harness
